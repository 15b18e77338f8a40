package dev.catchup.core.verdict;

import dev.catchup.core.command.Batch;
import dev.catchup.core.command.Command;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.Resolution;
import dev.catchup.core.inventory.Settings;
import dev.catchup.core.inventory.TableSuccession;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.Round;
import dev.catchup.core.report.SourceTable;
import dev.catchup.spi.ShardId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes findings follow their tables: to another shard number in the configuration, or to another
 * name in a listing.
 */
final class TableMoves {
  private Map<Integer, String> namesByShard = Map.of();

  /** Omits a name that several shards have, as on several servers. */
  private Map<String, Integer> shardsByName = Map.of();

  private Map<ShardId, String> listedHistoryIds = Map.of();
  private Set<ViewShard> configuredViewShards = Set.of();

  /** The inverse of {@code listedHistoryIds}; null until it is needed. */
  private @Nullable Map<String, List<ShardId>> shardsByHistoryId;

  /** Those that have a finding to move. */
  private final SortedSet<ViewShard> viewShards = new TreeSet<>();

  void applySettings(Settings settings, FindingTable findings) {
    namesByShard = settings.tableNames();
    listedHistoryIds = settings.listedTables().historyIds();
    shardsByHistoryId = null;
    configuredViewShards = settings.owners().keySet();
    shardsByName = new HashMap<>();
    namesByShard.forEach((shard, name) -> shardsByName.merge(name, shard, (_, _) -> -1));
    shardsByName.values().removeIf(shard -> shard < 0);
    viewShards.clear();
    findings.listViewShards().forEach(viewShard -> recordChange(viewShard, findings));
  }

  void recordChange(ViewShard viewShard, FindingTable findings) {
    if (!(shardsByName.isEmpty() && listedHistoryIds.isEmpty())
        && findings.getOpenFindings(viewShard).stream().anyMatch(this::hasNewShard)) {
      viewShards.add(viewShard);
    } else {
      viewShards.remove(viewShard);
    }
  }

  boolean hasNewShard(Finding finding) {
    return findNewShard(finding).isPresent();
  }

  boolean hasPendingMoves() {
    return !viewShards.isEmpty();
  }

  /**
   * Returns whether {@code result} is of the configured table, and no finding is about to leave.
   */
  boolean mayChangeFindings(ViewShard viewShard, AuditResult result, FindingTable findings) {
    String configured = namesByShard.getOrDefault(viewShard.shard().number(), "");
    String reported = result.gaps().tableName();
    return (configured.isEmpty() || reported.isEmpty() || configured.equals(reported))
        && !viewShards.contains(viewShard)
        && !awaitsListing(viewShard, result.progress().historyId(), findings);
  }

  /** Archives the findings whose view does not audit the new shard. */
  List<Command> planMoves(FindingTable findings, Inventory inventory) {
    return viewShards.stream()
        .flatMap(viewShard -> findings.getOpenFindings(viewShard).stream())
        .flatMap(
            finding ->
                findNewShard(finding).stream()
                    .map(
                        shard ->
                            inventory.getAssignment(
                                        new ViewShard(finding.viewShard().view(), shard))
                                    == null
                                ? archiveFinding(finding)
                                : new Command.MoveFinding(
                                    finding.viewShard(), finding.id(), shard)))
        .limit(Batch.MAX_COMMAND_COUNT)
        .toList();
  }

  /** Archives the findings of a table that no shard has now. A renamed table keeps its history. */
  static List<Command> planArchiving(Collection<Finding> findings, AuditResult result) {
    if (result.gaps().tableName().isEmpty()) {
      return List.of();
    }
    return findings.stream()
        .filter(
            finding ->
                getTable(finding).hasOtherNameThan(result.gaps().tableName())
                    && !finding.historyId().equals(result.progress().historyId()))
        .map(TableMoves::archiveFinding)
        .toList();
  }

  /**
   * A result with another history than the listing's may be that of another table, as after an
   * exchange of names. Only the next listing shows whether findings must move first.
   */
  private boolean awaitsListing(ViewShard viewShard, String historyId, FindingTable findings) {
    return viewShard.shard().hasNamedTable()
        && !hasListedHistory(viewShard.shard(), historyId)
        && (findings.getOpenFindings(viewShard).stream()
                .anyMatch(finding -> !finding.historyId().equals(historyId))
            || !listShardsOfHistory(historyId).isEmpty());
  }

  private List<ShardId> listShardsOfHistory(String historyId) {
    Map<String, List<ShardId>> index =
        shardsByHistoryId != null
            ? shardsByHistoryId
            : listedHistoryIds.entrySet().stream()
                .collect(
                    Collectors.groupingBy(
                        Map.Entry::getValue,
                        Collectors.mapping(Map.Entry::getKey, Collectors.toList())));
    shardsByHistoryId = index;
    return TableSuccession.listPossibleIds(historyId).stream()
        .flatMap(id -> index.getOrDefault(id, List.of()).stream())
        .toList();
  }

  private boolean hasListedHistory(ShardId shard, String historyId) {
    return TableSuccession.belongsToHistory(historyId, listedHistoryIds.getOrDefault(shard, ""));
  }

  private Optional<ShardId> findNewShard(Finding finding) {
    ShardId shard = finding.viewShard().shard();
    String name = shard.hasNamedTable() ? shard.table() : getTable(finding).name();
    if (listedHistoryIds.isEmpty()) {
      return Optional.ofNullable(shardsByName.get(name))
          .map(ShardId::of)
          .filter(other -> !other.equals(shard));
    }
    if (hasListedHistory(shard, finding.historyId())) {
      return Optional.empty();
    }
    List<ShardId> candidates = listShardsOfHistory(finding.historyId());
    // The name decides only if no shard has the finding's history, as after a failover.
    if (candidates.isEmpty() && !shard.hasNamedTable()) {
      candidates =
          listedHistoryIds.keySet().stream().filter(listed -> listed.table().equals(name)).toList();
    }
    // If a table leaves the view and another takes its name, the copy still has the damage.
    String view = finding.viewShard().view();
    boolean isReplaced =
        shard.hasNamedTable() && configuredViewShards.contains(finding.viewShard());
    return TableSuccession.selectSuccessor(shard, candidates)
        .filter(
            successor ->
                !isReplaced || configuredViewShards.contains(new ViewShard(view, successor)));
  }

  static Command archiveFinding(Finding finding) {
    return new Command.CloseFinding(
        finding.viewShard(), finding.id(), Resolution.UNRESOLVED, Round.NONE, List.of());
  }

  private static SourceTable getTable(Finding finding) {
    return finding.keys().origin().table();
  }
}
