package dev.catchup.core.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.core.command.Batch;
import dev.catchup.core.command.Command;
import dev.catchup.core.command.Snapshot;
import dev.catchup.core.finding.Annotation;
import dev.catchup.core.finding.ClosedFinding;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.FindingKeeper;
import dev.catchup.core.finding.Resolution;
import dev.catchup.core.finding.RetainedFinding;
import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.gap.TableKeeper;
import dev.catchup.core.inventory.ListedTables;
import dev.catchup.core.inventory.Settings;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.report.SourceTable;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.core.verdict.MonitorState;
import dev.catchup.core.verdict.ReadTime;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Named tables with a copy, two copy agents and one monitor, connected by direct calls. Each table
 * has the value {@code key} for each of its keys.
 */
final class TableCluster {
  private static final String VIEW = "search";
  private static final List<String> AGENTS = List.of("copy-0", "copy-1");

  /** The data directory of the owner. */
  record AgentDisk(String agent, List<RetainedFinding> findings) {}

  /** One table in the source and in the copy. */
  static final class Table {
    final Set<Integer> sourceKeys = new TreeSet<>();
    final Set<Integer> copyKeys = new TreeSet<>();
    final AuditFixture audit = new AuditFixture(true);
    String historyId;
    boolean isAudited = true;
    boolean isReadable = true;
  }

  final Map<String, Table> tables = new TreeMap<>();
  MonitorState monitor;

  private final Map<String, FindingKeeper> keepers = new HashMap<>();
  private String owner = AGENTS.getFirst();
  private long hashSeed;
  private long projectionId;
  private long position = 1_000;
  private long lastId;
  private long nowNanos;

  TableCluster() {
    AGENTS.forEach(agent -> keepers.put(agent, new FindingKeeper()));
    monitor = new MonitorState(createSettings(), nowNanos);
  }

  /** The copy has those of {@code sourceKeys} that are not {@code lostKeys}. */
  void createTable(String name, Set<Integer> sourceKeys, Set<Integer> lostKeys) {
    Table table = new Table();
    table.historyId = "history-" + ++lastId;
    table.sourceKeys.addAll(sourceKeys);
    sourceKeys.stream().filter(key -> !lostKeys.contains(key)).forEach(table.copyKeys::add);
    tables.put(name, table);
    takeSnapshot(name);
    discardGapTable(name);
  }

  Table dropTable(String name) {
    keepers.get(owner).detachViewShard(getViewShard(name), nowNanos);
    return tables.remove(name);
  }

  /** PostgreSQL keeps the history of a renamed table, and MySQL does not. */
  void renameTable(String name, String newName, boolean keepsHistory) {
    Table table = dropTable(name);
    table.historyId = keepsHistory ? table.historyId : "history-" + ++lastId;
    tables.put(newName, table);
    takeSnapshot(newName);
    discardGapTable(newName);
  }

  void loseRecord(String name, int key) {
    tables.get(name).copyKeys.remove(key);
    tables.get(name).audit.deleteRecord(key);
  }

  void repairRecord(String name, int key) {
    tables.get(name).copyKeys.add(key);
    tables.get(name).audit.putRecord(key, tables.get(name).audit.head, key);
  }

  /** Makes the source agent, and the copy agent's index, read the table again. */
  void takeSnapshot(String name) {
    Table table = tables.get(name);
    AuditFixture audit = table.audit;
    position += 10;
    audit.hashSeed = hashSeed;
    audit.table = new SourceTable(name, 1);
    audit.replaceSource(table.historyId, 0);
    audit.source.beginSnapshot(position, null);
    table.sourceKeys.forEach(key -> audit.commitEntry(position, key, key));
    audit.source.markCompacted(position);
    audit.copy.reset();
    table.copyKeys.forEach(key -> audit.putRecord(key, position, key));
    audit.copy.setWatermark(position);
  }

  void changeSettings(boolean isNewSeed) {
    hashSeed += isNewSeed ? 1 : 0;
    projectionId++;
    tables.keySet().forEach(this::takeSnapshot);
    discardGapTables();
  }

  void moveCopy() {
    discardGapTables();
    owner = AGENTS.get(1 - AGENTS.indexOf(owner));
  }

  AgentDisk saveAgentDisk() {
    return new AgentDisk(owner, keepers.get(owner).listFindings());
  }

  /** Restarts an agent without its gap tables, which is the worse case for its findings. */
  void restartAgent(AgentDisk disk) {
    keepers.put(disk.agent(), new FindingKeeper());
    keepers.get(disk.agent()).detachFindings(disk.findings(), nowNanos);
    if (disk.agent().equals(owner)) {
      discardGapTables();
    }
  }

  /** Restarts the monitor with an old disk or a backup, or with an empty disk for null. */
  void restartMonitor(Snapshot disk) {
    monitor = new MonitorState(createSettings(), nowNanos);
    if (disk != null) {
      monitor.restoreSnapshot(disk, nowNanos);
      monitor.suspectLoss(new LogPosition(++lastId, 1));
    }
  }

  void addNote(Finding finding, String text) {
    Command note =
        new Command.AcknowledgeFinding(finding.viewShard(), finding.id(), "henrike", text);
    monitor.applyBatch(new Batch(Batch.ANY_VERSION, getTimeMillis(), List.of(note)), nowNanos);
  }

  /** Returns "TABLE KEY,KEY NOTE,NOTE" for each open finding. */
  List<String> describeFindings() {
    return monitor.listOpenFindings().stream()
        .map(
            finding ->
                "%s %s %s"
                    .formatted(
                        finding.viewShard().shard().table(),
                        tables.get(finding.viewShard().shard().table()).sourceKeys.stream()
                            .filter(key -> finding.findListedKey(hashKey(finding, key)).isPresent())
                            .map(String::valueOf)
                            .collect(Collectors.joining(",")),
                        monitor.getAnnotation(finding.id()).notes().stream()
                            .map(Annotation.Note::text)
                            .collect(Collectors.joining(",")))
                    .strip())
        .toList();
  }

  List<Resolution> listResolutions() {
    return monitor.listClosedFindings().stream().map(ClosedFinding::resolution).toList();
  }

  Verdict getVerdict(String name) {
    return monitor
        .getVerdict(
            getViewShard(name), new ReadTime(nowNanos, getTimeMillis(), OptionalLong.empty()))
        .orElseThrow();
  }

  int countRetainedFindings() {
    return keepers.values().stream().mapToInt(keeper -> keeper.listFindings().size()).sum();
  }

  void advanceTime(Duration duration) {
    nowNanos += duration.toNanos();
  }

  /** Each round is one second, with a listing of the tables and a call to each agent. */
  void runRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      nowNanos += TimeUnit.SECONDS.toNanos(1);
      monitor.applySettings(createSettings());
      monitor.recordListingStarts(Map.of(0, OptionalLong.of(nowNanos)));
      commitBatches();
      AGENTS.forEach(this::callAgent);
    }
  }

  private void callAgent(String agent) {
    FindingKeeper keeper = keepers.get(agent);
    List<ViewShardReport> reports = new ArrayList<>();
    tables.forEach(
        (name, table) -> {
          if (agent.equals(owner) && table.isAudited) {
            ViewShard viewShard = getViewShard(name);
            AuditResult result = table.isReadable ? table.audit.runRound() : null;
            Problem problem = result == null ? new Problem(Reason.REBUILDING, "reading") : null;
            if (result != null) {
              keeper.recordResult(viewShard, result, nowNanos);
            }
            reports.add(
                new ViewShardReport(
                    VIEW, viewShard.shard(), result, 0, "source-0", problem, 0, 0, null, null));
          }
        });
    nowNanos++;
    monitor.recordReports(agent, reports, nowNanos, nowNanos);
    monitor.recordDetachedFindings(agent, keeper.listDetached(_ -> true));
    monitor.recordRenewals(agent, List.of(), nowNanos, nowNanos);
    commitBatches();
    keeper.keepFindings(monitor.listSecondCopies(agent), nowNanos);
    keeper.releaseFindings(monitor.listReleasedGroups(agent, getTimeMillis()));
    monitor
        .takeOffers(agent)
        .forEach(
            (viewShard, offer) -> {
              keeper.recordOffer(viewShard, offer, nowNanos);
              tables.get(viewShard.shard().table()).audit.acceptOffer(offer);
            });
  }

  private void discardGapTables() {
    for (String name : tables.keySet()) {
      discardGapTable(name);
    }
  }

  private void discardGapTable(String name) {
    AuditFixture audit = tables.get(name).audit;
    audit.binding = new TableKeeper.Binding(1, 1, hashSeed, projectionId);
    audit.keeper =
        new TableKeeper(audit.binding, GapLimits.createForMemory(1 << 30), () -> ++lastId << 32);
    keepers.get(owner).detachViewShard(getViewShard(name), nowNanos);
  }

  private KeyId hashKey(Finding finding, int key) {
    return tables
        .get(finding.viewShard().shard().table())
        .audit
        .hashKey(("key-" + key).getBytes(UTF_8));
  }

  private void commitBatches() {
    for (Optional<Batch> batch = monitor.planBatch(nowNanos, getTimeMillis());
        batch.isPresent();
        batch = monitor.planBatch(nowNanos, getTimeMillis())) {
      monitor.applyBatch(batch.get(), nowNanos);
    }
  }

  private long getTimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(nowNanos);
  }

  private Settings createSettings() {
    Map<ViewShard, String> owners = new HashMap<>();
    Map<ShardId, String> historyIds = new HashMap<>();
    tables.forEach(
        (name, table) -> {
          historyIds.put(getViewShard(name).shard(), table.historyId);
          if (table.isAudited) {
            owners.put(getViewShard(name), owner);
          }
        });
    return new Settings(
        Duration.ofSeconds(10),
        Map.of(VIEW, Duration.ofSeconds(5)),
        owners,
        new TreeMap<>(),
        new ListedTables("tables", historyIds, Map.of()));
  }

  private static ViewShard getViewShard(String name) {
    return new ViewShard(VIEW, new ShardId(name, 0));
  }
}
