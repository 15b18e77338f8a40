package dev.catchup.cli.server;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.pattern.CompositeConverter;
import dev.catchup.spi.Secrets;

/** Removes secrets from log output, including that of client libraries. See logback.xml. */
public final class RedactingConverter extends CompositeConverter<ILoggingEvent> {
  @Override
  protected String transform(ILoggingEvent event, String text) {
    return Secrets.redactSecrets(text);
  }
}
