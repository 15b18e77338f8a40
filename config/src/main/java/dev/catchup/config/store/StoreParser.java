package dev.catchup.config.store;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.catchup.config.CopyConfig;
import dev.catchup.config.Scalars;
import dev.catchup.config.ShardSet;
import dev.catchup.config.SourceLocation;
import dev.catchup.config.ViewConfig;
import dev.catchup.config.store.SecretResolver.UnavailableSecretException;
import dev.catchup.config.yaml.ShardSetParser;
import dev.catchup.config.yaml.Suggestions;
import dev.catchup.config.yaml.YamlMapping;
import dev.catchup.config.yaml.YamlNode;
import dev.catchup.spi.Options;
import dev.catchup.spi.ShardRule;
import dev.catchup.spi.ShardStorage;
import dev.catchup.spi.TablePatterns;
import dev.catchup.spi.ViewDefinition;
import dev.catchup.spi.copy.BuiltInWatermarks;
import dev.catchup.spi.copy.Copy;
import dev.catchup.spi.copy.CopyConnector;
import dev.catchup.spi.copy.JoinedViewStorage;
import dev.catchup.spi.copy.MultiTableConnector;
import dev.catchup.spi.copy.ReplicationWatermarks;
import dev.catchup.spi.copy.ShardRuleProvider;
import dev.catchup.spi.copy.ValueModel;
import dev.catchup.spi.copy.WatermarkConnector;
import dev.catchup.spi.copy.WatermarkSource;
import dev.catchup.spi.copy.WatermarkSourceAware;
import dev.catchup.spi.source.MultiServerConnector;
import dev.catchup.spi.source.NamedTables;
import dev.catchup.spi.source.Source;
import dev.catchup.spi.source.SourceConnector;
import dev.catchup.spi.source.SourceTraits;
import java.util.LinkedHashMap;
import java.util.List;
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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns the {@code connector} and {@code options} keys of a mapping into a configured store. Where
 * {@code requiresSecrets} is false, an unavailable secret yields an {@link UnavailableStore}.
 */
public final class StoreParser {
  /** {@code replacedSignatures} gives the content signature if some options had other values. */
  public record ConfiguredStore<T>(
      String connector,
      T store,
      String signature,
      String contentSignature,
      Function<Map<String, String>, String> replacedSignatures) {
    ConfiguredStore(String connector, T store, String signature, String contentSignature) {
      this(connector, store, signature, contentSignature, _ -> contentSignature);
    }

    public String computeSingleTableSignature(String table) {
      return replacedSignatures.apply(Map.of("topic", table));
    }
  }

  /** The signatures of {@code copy} cover {@code watermarkSource} too. */
  public record ConfiguredCopy(
      ConfiguredStore<Copy> copy, @Nullable WatermarkSource watermarkSource) {
    public boolean hasSharedWatermark() {
      return watermarkSource == null
          ? copy.store().hasSharedWatermark()
          : watermarkSource.hasSharedWatermark();
    }
  }

  /** The options of a copy or a watermark source that do not select what it delivers. */
  private static final Set<String> COPY_ACCESS_OPTION_NAMES =
      Set.of("user", "password", "ca_file", "headers", "properties");

  private static final Set<String> ADDRESS_OPTION_NAMES = Set.of("url", "bootstrap_servers");

  /** A table that these add or remove leaves the gaps of the others valid. */
  private static final Set<String> COPY_SELECTION_OPTION_NAMES =
      Set.of("tables", "excluded_tables");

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
    return parseStore(
        source,
        mergeOptions(source, server),
        sourceConnectors,
        SourceConnector::listAccessOptionNames,
        (connector, options) -> {
          if (connector instanceof MultiServerConnector multiServer) {
            return multiServer.configureServer(options, shards);
          }
          throw source.createError(
              "servers",
              "connector '%s' finds its servers itself; use 'options' alone"
                  .formatted(connector.getName()));
        },
        requiresSecrets,
        UnavailableStore::new);
  }

  /** {@code server} is {@code source} itself if that lists no servers. */
  public SourceLocation locateServer(
      String serverName, YamlMapping source, YamlMapping server, ConfiguredStore<Source> store) {
    YamlMapping options = mergeOptions(source, server);
    Set<Integer> addressIds =
        ADDRESS_OPTION_NAMES.stream()
            .flatMap(name -> options.findValue(name).stream())
            .flatMap(node -> node.asListOrElement().stream())
            .flatMap(node -> StoreUrls.listAddresses(node.asString()).stream())
            .map(address -> Hashing.sha256().hashUnencodedChars(serverName + "/" + address).asInt())
            .collect(Collectors.toSet());
    return new SourceLocation(
        addressIds,
        findIfAvailable(() -> new YamlOptions(options).findString("url"))
            .flatMap(url -> url)
            .map(
                url ->
                    store
                        .replacedSignatures()
                        .apply(Map.of("url", StoreUrls.removeCredentials(url))))
            .filter(signature -> !signature.equals(store.contentSignature()))
            .orElse(null));
  }

  /** See {@link NamedTables}; {@code server} is {@code source} itself if that lists no servers. */
  public Map<Integer, String> listTableNames(
      YamlMapping source, YamlMapping server, Set<Integer> shards) {
    return getConnector(source, sourceConnectors) instanceof NamedTables tables
        ? findIfAvailable(
                () ->
                    new YamlOptions(mergeOptions(source, server))
                        .readOptions(options -> tables.listTableNames(options, shards)))
            .orElse(Map.of())
        : Map.of();
  }

  /** See {@link NamedTables#findTablePatterns}. */
  public Optional<TablePatterns> findSourceTables(YamlMapping source) {
    return getConnector(source, sourceConnectors) instanceof NamedTables tables
        ? new YamlOptions(source.getMappingOrEmpty("options"))
            .readOptions(tables::findTablePatterns)
        : Optional.empty();
  }

  /** See {@link MultiTableConnector}. */
  public Optional<TablePatterns> findCopyTables(YamlMapping copy, ViewDefinition view) {
    return getConnector(copy, copyConnectors) instanceof MultiTableConnector connector
        ? new YamlOptions(copy.getMappingOrEmpty("options"))
            .readOptions(options -> connector.findTablePatterns(options, view))
        : Optional.empty();
  }

  private static YamlMapping mergeOptions(YamlMapping source, YamlMapping server) {
    YamlMapping serverOptions = server.getMappingOrEmpty("options");
    Map<String, YamlNode> entries =
        new LinkedHashMap<>(source.getMappingOrEmpty("options").entries());
    entries.putAll(serverOptions.entries());
    return new YamlMapping(serverOptions.node(), entries);
  }

  /** Every agent's audit depends on the traits of the source, and no monitor's work does. */
  public SourceTraits getSourceTraits(YamlMapping source) {
    Supplier<SourceTraits> reader =
        () ->
            getConnector(source, sourceConnectors)
                .getTraits(new YamlOptions(source.getMappingOrEmpty("options")));
    return hasLocalAgent
        ? reader.get()
        : findIfAvailable(reader).orElse(new SourceTraits(false, false, false));
  }

  public RepairOption parseRepair(
      YamlNode node, CopyConfig copy, ViewConfig view, String sourceConnector) {
    return RepairOption.parseOption(
        node,
        copy,
        view,
        Objects.requireNonNull(copyConnectors.get(copy.connector())),
        sourceConnector);
  }

  public boolean canStoreJoinedView(YamlMapping copy) {
    return getConnector(copy, copyConnectors) instanceof JoinedViewStorage;
  }

  /** Returns whether a copy's store keeps only sets of values, and so no arrays of objects. */
  public boolean storesValueSets(YamlMapping copy) {
    return getConnector(copy, copyConnectors).getValueModel() == ValueModel.VALUE_SETS;
  }

  public boolean storesValueSets(CopyConfig copy) {
    return getValueModel(copy) == ValueModel.VALUE_SETS;
  }

  public boolean distinguishesJsonNull(CopyConfig copy) {
    return getValueModel(copy) == ValueModel.JSON_WITH_SQL_NULL;
  }

  private ValueModel getValueModel(CopyConfig copy) {
    return Objects.requireNonNull(copyConnectors.get(copy.connector())).getValueModel();
  }

  public Optional<ShardRule> findShardRule(YamlMapping mapping, ConfiguredStore<Copy> copy) {
    YamlOptions options = new YamlOptions(mapping.getMappingOrEmpty("options"));
    return copyConnectors.get(copy.connector()) instanceof ShardRuleProvider provider
        ? findIfAvailable(() -> options.readOptions(provider::findShardRule)).flatMap(rule -> rule)
        : Optional.empty();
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

  public ConfiguredCopy parseCopy(
      YamlMapping mapping,
      ViewDefinition view,
      String sourceConnectorName,
      ShardSet shards,
      Predicate<ShardSet> isOneLog,
      boolean requiresSecrets) {
    WatermarkSourceOption option =
        WatermarkSourceOption.parseOption(
            mapping,
            getConnector(mapping, copyConnectors) instanceof BuiltInWatermarks builtIn
                ? builtIn.listWatermarkSources()
                : List.of(),
            watermarkConnectors.keySet());
    if (getConnector(mapping, copyConnectors) instanceof ReplicationWatermarks replica
        && !parseConnectorName(mapping).equals(sourceConnectorName)) {
      option.refuseNames(replica.listReplicationWatermarks(), sourceConnectorName);
    }
    ConfiguredStore<Copy> copy =
        parseStore(
            mapping,
            option.copyOptions(),
            copyConnectors,
            _ -> Sets.union(COPY_ACCESS_OPTION_NAMES, COPY_SELECTION_OPTION_NAMES),
            (connector, options) -> connector.configure(options, view),
            requiresSecrets,
            UnavailableStore::new);
    Optional<YamlNode> list = mapping.findValue("watermark_source").filter(YamlNode::isList);
    if (list.isPresent()) {
      return addWatermarkSource(
          copy, parseWatermarkList(list.get(), shards, isOneLog, requiresSecrets));
    }
    return option.externalSource() == null
        ? new ConfiguredCopy(copy, null)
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

  private static ConfiguredCopy addWatermarkSource(
      ConfiguredStore<Copy> copy, ConfiguredStore<WatermarkSource> watermarks) {
    return new ConfiguredCopy(
        new ConfiguredStore<>(
            copy.connector(),
            copy.store() instanceof WatermarkSourceAware aware
                ? aware.withWatermarkSource(watermarks.store())
                : copy.store(),
            copy.signature() + "+" + watermarks.signature(),
            copy.contentSignature() + "+" + watermarks.contentSignature()),
        watermarks.store());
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
          options.computeSignature(name, accessOptionNames.apply(connector)),
          replacements ->
              options.computeSignature(name, accessOptionNames.apply(connector), replacements));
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

  public static String parseConnectorName(YamlMapping mapping) {
    return mapping.getValue("connector").parseScalar(Scalars::normalizeText);
  }

  private static <C> C getConnector(YamlMapping mapping, Map<String, C> connectors) {
    String name = parseConnectorName(mapping);
    C connector = connectors.get(name);
    if (connector == null) {
      throw mapping.createError(
          "connector",
          Suggestions.describeUnknownName("connector", name, connectors.keySet())
              + OutdatedPlugins.describePlugins());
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
