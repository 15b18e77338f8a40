package dev.catchup.config.store;

import dev.catchup.config.CopyConfig;
import dev.catchup.config.Scalars;
import dev.catchup.config.ShardSet;
import dev.catchup.config.SourceConfig;
import dev.catchup.config.store.SecretResolver.UnavailableSecretException;
import dev.catchup.config.yaml.ShardSetParser;
import dev.catchup.config.yaml.Suggestions;
import dev.catchup.config.yaml.YamlMapping;
import dev.catchup.config.yaml.YamlNode;
import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyConnector;
import dev.catchup.spi.Options;
import dev.catchup.spi.ShardRule;
import dev.catchup.spi.ShardStorage;
import dev.catchup.spi.Source;
import dev.catchup.spi.SourceConnector;
import dev.catchup.spi.ViewDefinition;
import dev.catchup.spi.WatermarkConnector;
import dev.catchup.spi.WatermarkSource;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Turns the {@code connector} and {@code options} keys of a mapping into a configured store. Where
 * {@code requiresSecrets} is false, an unavailable secret yields an {@link UnavailableStore}.
 */
public final class StoreParser {
  public record ConfiguredStore<T>(
      String connector, T store, String signature, String contentSignature) {}

  /** The options of a copy or a watermark source that do not select what it delivers. */
  private static final Set<String> COPY_ACCESS_OPTION_NAMES =
      Set.of("user", "password", "ca_file", "headers", "properties");

  private final Map<String, SourceConnector> sourceConnectors =
      loadConnectors(SourceConnector.class, SourceConnector::getName);
  private final Map<String, CopyConnector> copyConnectors =
      loadConnectors(CopyConnector.class, CopyConnector::getName);
  private final Map<String, WatermarkConnector> watermarkConnectors =
      loadConnectors(WatermarkConnector.class, WatermarkConnector::getName);

  private boolean hasLocalAgent = true;

  public void setHasLocalAgent(boolean newHasLocalAgent) {
    hasLocalAgent = newHasLocalAgent;
  }

  public ConfiguredStore<Source> parseSource(
      YamlMapping mapping, int shardCount, boolean requiresSecrets) {
    return parseStore(
        mapping,
        mapping.getMappingOrEmpty("options"),
        sourceConnectors,
        SourceConnector::listAccessOptionNames,
        (connector, options) -> connector.configure(options, shardCount),
        requiresSecrets,
        UnavailableStore::new);
  }

  /** The options of {@code server} add to those of {@code source}, or replace them. */
  public ConfiguredStore<Source> parseServer(
      YamlMapping source, YamlMapping server, Set<Integer> shards, boolean requiresSecrets) {
    YamlMapping serverOptions = server.getMappingOrEmpty("options");
    Map<String, YamlNode> entries =
        new LinkedHashMap<>(source.getMappingOrEmpty("options").entries());
    entries.putAll(serverOptions.entries());
    return parseStore(
        source,
        new YamlMapping(serverOptions.node(), entries),
        sourceConnectors,
        SourceConnector::listAccessOptionNames,
        (connector, options) ->
            connector
                .configureServer(options, shards)
                .orElseThrow(
                    () ->
                        source.createError(
                            "servers",
                            "connector '%s' finds its servers itself; use 'options' alone"
                                .formatted(connector.getName()))),
        requiresSecrets,
        UnavailableStore::new);
  }

  public boolean hasOneLogPerServer(YamlMapping source) {
    return getConnector(source, sourceConnectors).hasOneLogPerServer();
  }

  public boolean hasCrossShardEntries(YamlMapping mapping, ConfiguredStore<Source> source) {
    return readSourceProperty(
        () ->
            Objects.requireNonNull(sourceConnectors.get(source.connector()))
                .hasCrossShardEntries(new YamlOptions(mapping.getMappingOrEmpty("options"))));
  }

  public boolean distinguishesJsonNull(YamlMapping mapping, SourceConfig source) {
    return readSourceProperty(
        () ->
            Objects.requireNonNull(sourceConnectors.get(source.connector()))
                .distinguishesJsonNull(new YamlOptions(mapping.getMappingOrEmpty("options"))));
  }

  public boolean storesValueSets(CopyConfig copy) {
    return Objects.requireNonNull(copyConnectors.get(copy.connector())).storesValueSets();
  }

  public boolean distinguishesJsonNull(CopyConfig copy) {
    return Objects.requireNonNull(copyConnectors.get(copy.connector())).distinguishesJsonNull();
  }

  public Optional<ShardRule> findShardRule(YamlMapping mapping, ConfiguredStore<Copy> copy) {
    YamlOptions options = new YamlOptions(mapping.getMappingOrEmpty("options"));
    return findIfAvailable(
            () ->
                options.readOptions(
                    Objects.requireNonNull(copyConnectors.get(copy.connector()))::findShardRule))
        .flatMap(rule -> rule);
  }

  public ShardStorage getShardStorage(
      YamlMapping mapping, ConfiguredStore<Copy> copy, ViewDefinition view) {
    CopyConnector connector = Objects.requireNonNull(copyConnectors.get(copy.connector()));
    return findIfAvailable(
            () ->
                new YamlOptions(mapping.getMappingOrEmpty("options"))
                    .readOptions(options -> connector.getShardStorage(options, view)))
        .orElse(ShardStorage.SEPARATE);
  }

  public ConfiguredStore<Copy> parseCopy(
      YamlMapping mapping,
      ViewDefinition view,
      ShardSet shards,
      Predicate<ShardSet> isOneLog,
      boolean requiresSecrets) {
    WatermarkSourceOption option =
        WatermarkSourceOption.parseOption(
            mapping,
            getConnector(mapping, copyConnectors).listWatermarkSources(),
            watermarkConnectors.keySet());
    ConfiguredStore<Copy> copy =
        parseStore(
            mapping,
            option.copyOptions(),
            copyConnectors,
            _ -> COPY_ACCESS_OPTION_NAMES,
            (connector, options) -> connector.configure(options, view),
            requiresSecrets,
            UnavailableStore::new);
    Optional<YamlNode> list = mapping.findValue("watermark_source").filter(YamlNode::isList);
    if (list.isPresent()) {
      return addWatermarkSource(
          copy, parseWatermarkList(list.get(), shards, isOneLog, requiresSecrets));
    }
    return option.externalSource() == null
        ? copy
        : addWatermarkSource(copy, parseWatermarkSource(option.externalSource(), requiresSecrets));
  }

  private ConfiguredStore<WatermarkSource> parseWatermarkList(
      YamlNode list, ShardSet copyShards, Predicate<ShardSet> isOneLog, boolean requiresSecrets) {
    Map<ShardSet, WatermarkSource> sourcesByShards = new LinkedHashMap<>();
    Set<Integer> remainingShards = new TreeSet<>(copyShards);
    StringBuilder signature = new StringBuilder();
    StringBuilder contentSignature = new StringBuilder();
    for (YamlNode node : list.asList()) {
      YamlMapping entry = node.asMapping("shards", "connector", "options");
      ShardSet shards = ShardSetParser.parseShards(entry, copyShards, "the copy");
      ConfiguredStore<WatermarkSource> source = parseWatermarkSource(entry, requiresSecrets);
      if (!remainingShards.containsAll(shards)) {
        throw node.createError("an earlier entry already has some of the shards " + shards);
      }
      if (source.store().hasSharedWatermark() && !isOneLog.test(shards)) {
        throw node.createError(
            "it gives one position, but shards %s are not in one log".formatted(shards));
      }
      remainingShards.removeAll(shards);
      sourcesByShards.put(shards, source.store());
      signature.append(shards).append('=').append(source.signature()).append(';');
      contentSignature.append(shards).append('=').append(source.contentSignature()).append(';');
    }
    if (!remainingShards.isEmpty()) {
      throw list.createError("no entry has shard " + remainingShards.iterator().next());
    }
    return new ConfiguredStore<>(
        "",
        new CombinedWatermarkSource(sourcesByShards),
        signature.toString(),
        contentSignature.toString());
  }

  private ConfiguredStore<WatermarkSource> parseWatermarkSource(
      YamlMapping mapping, boolean requiresSecrets) {
    return parseStore(
        mapping,
        mapping.getMappingOrEmpty("options"),
        watermarkConnectors,
        _ -> COPY_ACCESS_OPTION_NAMES,
        WatermarkConnector::configure,
        requiresSecrets,
        UnavailableStore::new);
  }

  private static ConfiguredStore<Copy> addWatermarkSource(
      ConfiguredStore<Copy> copy, ConfiguredStore<WatermarkSource> watermarks) {
    return new ConfiguredStore<>(
        copy.connector(),
        new ExternalWatermarkCopy(copy.store(), watermarks.store()),
        copy.signature() + "+" + watermarks.signature(),
        copy.contentSignature() + "+" + watermarks.contentSignature());
  }

  private static <C, T> ConfiguredStore<T> parseStore(
      YamlMapping mapping,
      YamlMapping optionMapping,
      Map<String, C> connectors,
      Function<C, Set<String>> accessOptionNames,
      BiFunction<C, Options, T> storeFactory,
      boolean requiresSecrets,
      Function<String, T> unavailableStoreFactory) {
    String name = parseConnectorName(mapping);
    C connector = getConnector(mapping, connectors);
    YamlOptions options = new YamlOptions(optionMapping);
    try {
      T store = options.configureConnector(values -> storeFactory.apply(connector, values));
      return new ConfiguredStore<>(
          name,
          store,
          options.computeSignature(name, Set.of()),
          options.computeSignature(name, accessOptionNames.apply(connector)));
    } catch (UnavailableSecretException e) {
      if (requiresSecrets) {
        throw e;
      }
      // This node must reject what the store's agent rejects, or it would apply the file alone.
      var _ =
          findIfAvailable(
              () ->
                  new YamlOptions(optionMapping, new SecretResolver(true))
                      .configureConnector(values -> storeFactory.apply(connector, values)));
      T store = unavailableStoreFactory.apply(String.valueOf(e.getMessage()));
      return new ConfiguredStore<>(
          name, store, UnavailableStore.SIGNATURE, UnavailableStore.SIGNATURE);
    }
  }

  private static <T> Optional<T> findIfAvailable(Supplier<T> reader) {
    try {
      return Optional.of(reader.get());
    } catch (UnavailableSecretException e) {
      return Optional.empty();
    }
  }

  /** Every agent's audit depends on such a property of the source, and no monitor's work does. */
  private boolean readSourceProperty(Supplier<Boolean> reader) {
    return hasLocalAgent ? reader.get() : findIfAvailable(reader).orElse(false);
  }

  public static String parseConnectorName(YamlMapping mapping) {
    return mapping.getValue("connector").parseScalar(Scalars::normalizeText);
  }

  private static <C> C getConnector(YamlMapping mapping, Map<String, C> connectors) {
    String name = parseConnectorName(mapping);
    C connector = connectors.get(name);
    if (connector == null) {
      throw mapping.createError(
          "connector", Suggestions.describeUnknownName("connector", name, connectors.keySet()));
    }
    return connector;
  }

  private static <C> Map<String, C> loadConnectors(Class<C> type, Function<C, String> nameGetter) {
    Map<String, C> connectors = new TreeMap<>();
    ServiceLoader.load(type)
        .forEach(connector -> connectors.put(nameGetter.apply(connector), connector));
    return connectors;
  }
}
