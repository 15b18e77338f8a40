package dev.catchup.cli.server;

import org.slf4j.bridge.SLF4JBridgeHandler;

/** Routes java.util.logging through logback.xml, which sets its levels and removes secrets. */
public final class LibraryLogging {
  private LibraryLogging() {}

  /** Must precede the loading of a configuration, since a driver may log the options it rejects. */
  public static void installBridge() {
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
  }
}
