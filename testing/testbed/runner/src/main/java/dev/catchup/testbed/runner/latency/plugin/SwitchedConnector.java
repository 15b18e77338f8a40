package dev.catchup.testbed.runner.latency.plugin;

import static java.util.Objects.requireNonNull;

import dev.catchup.spi.Options;
import dev.catchup.spi.source.CurrentRecordLookup;
import dev.catchup.spi.source.Source;
import dev.catchup.spi.source.SourceConnector;
import dev.catchup.spi.source.SourceReader;
import dev.catchup.spi.source.SourceTraits;
import java.lang.reflect.Method;
import java.util.List;
import java.util.ServiceLoader;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A plugin that replaces the product's source connector of the same name, by following it on the
 * class path. It gives the agent that connector's readers, each behind a {@link SwitchedReader}.
 */
public final class SwitchedConnector implements SourceConnector {
  /** The system property that names the connector. */
  public static final String PROPERTY = "catchup.testbed.switched_connector";

  private final SwitchDirectory directory = SwitchDirectory.readProperty();
  private final SourceConnector connector =
      ServiceLoader.load(SourceConnector.class).stream()
          .filter(provider -> provider.type() != SwitchedConnector.class)
          .map(ServiceLoader.Provider::get)
          .filter(candidate -> candidate.getName().equals(System.getProperty(PROPERTY)))
          .findFirst()
          .orElseThrow();

  @Override
  public String getName() {
    return connector.getName();
  }

  @Override
  public SourceTraits getTraits(Options options) {
    return connector.getTraits(options);
  }

  @Override
  public Set<String> listAccessOptionNames() {
    return connector.listAccessOptionNames();
  }

  @Override
  public Source configure(Options options, int shardCount) {
    return wrapSource(connector.configure(options, shardCount));
  }

  private Source wrapSource(Source source) {
    return Proxies.createProxy(
        Source.class, source, (_, method, arguments) -> callSource(source, method, arguments));
  }

  private @Nullable Object callSource(Source source, Method method, Object @Nullable [] arguments)
      throws Throwable {
    // The agent calls this on a thread of its own, also when no reader is polled.
    while (method.getName().equals("maintainDurableReader")
        && directory.readCommand().mode() == SwitchDirectory.Mode.OFF) {
      Thread.sleep(SwitchedReader.OFF_INTERVAL);
    }
    return switch (Proxies.callMethod(source, method, arguments)) {
      case Source derivedSource -> wrapSource(derivedSource);
      case SourceReader reader ->
          Proxies.createProxy(
              SourceReader.class,
              reader,
              new SwitchedReader(source, (String) requireNonNull(arguments)[0], reader, directory));
      case CurrentRecordLookup.Reader lookups ->
          Proxies.createProxy(
              CurrentRecordLookup.Reader.class,
              lookups,
              (_, lookupMethod, lookupArguments) ->
                  callLookups(lookups, lookupMethod, lookupArguments));
      case null -> null;
      case Object result -> result;
    };
  }

  /**
   * A lookup for the damage of one window must not reach the source in a window without readers.
   */
  private @Nullable Object callLookups(
      CurrentRecordLookup.Reader lookups, Method method, Object @Nullable [] arguments)
      throws Throwable {
    if (method.getName().equals("readRecords")) {
      if (!directory.readCommand().mode().isFollowing()) {
        return List.of();
      }
      directory.recordLookup();
    }
    return Proxies.callMethod(lookups, method, arguments);
  }
}
