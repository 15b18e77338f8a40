package dev.catchup.config;

import dev.catchup.config.SecretResolver.UnavailableSecretException;
import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyConnector;
import dev.catchup.spi.Field;
import dev.catchup.spi.Options;
import dev.catchup.spi.Source;
import dev.catchup.spi.SourceConnector;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Turns the {@code connector} and {@code options} keys of a mapping into a configured store. Where
 * {@code requiresSecrets} is false, an unavailable secret yields an {@link UnavailableStore}.
 */
final class StoreParser {
  record ConfiguredStore<T>(String connector, T store, String signature) {}

  private final Map<String, SourceConnector> sourceConnectors =
      loadConnectors(SourceConnector.class, SourceConnector::getName);
  private final Map<String, CopyConnector> copyConnectors =
      loadConnectors(CopyConnector.class, CopyConnector::getName);

  ConfiguredStore<Source> parseSource(YamlMapping mapping, boolean requiresSecrets) {
    return parseStore(
        mapping,
        sourceConnectors,
        SourceConnector::configure,
        requiresSecrets,
        UnavailableStore::new);
  }

  ConfiguredStore<Copy> parseCopy(
      YamlMapping mapping, List<Field> fields, boolean requiresSecrets) {
    return parseStore(
        mapping,
        copyConnectors,
        (connector, options) -> connector.configure(options, fields),
        requiresSecrets,
        UnavailableStore::new);
  }

  private static <C, T> ConfiguredStore<T> parseStore(
      YamlMapping mapping,
      Map<String, C> connectors,
      BiFunction<C, Options, T> storeFactory,
      boolean requiresSecrets,
      Function<String, T> unavailableStoreFactory) {
    String name = mapping.getValue("connector").parseScalar(Scalars::normalizeText);
    C connector = connectors.get(name);
    if (connector == null) {
      throw mapping.createError(
          "connector", Suggestions.describeUnknownName("connector", name, connectors.keySet()));
    }
    YamlOptions options = new YamlOptions(mapping.getMappingOrEmpty("options"));
    try {
      T store = options.configureConnector(values -> storeFactory.apply(connector, values));
      return new ConfiguredStore<>(name, store, options.computeSignature(name));
    } catch (UnavailableSecretException e) {
      if (requiresSecrets) {
        throw e;
      }
      T store = unavailableStoreFactory.apply(String.valueOf(e.getMessage()));
      return new ConfiguredStore<>(name, store, UnavailableStore.SIGNATURE);
    }
  }

  private static <C> Map<String, C> loadConnectors(Class<C> type, Function<C, String> nameGetter) {
    Map<String, C> connectors = new TreeMap<>();
    ServiceLoader.load(type)
        .forEach(connector -> connectors.put(nameGetter.apply(connector), connector));
    return connectors;
  }
}
