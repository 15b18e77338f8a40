package dev.catchup.agent.source;

import dev.catchup.core.join.JoinMaintainer;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.RequiredPositions;
import dev.catchup.core.source.SourceShard;
import dev.catchup.projection.JoinPlan;
import dev.catchup.projection.JoinSchemaCheck;
import dev.catchup.projection.SourcePaths;
import dev.catchup.spi.OpenTransaction;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.source.HeadCondition;
import dev.catchup.spi.source.HeadCondition.UnloggedChanges;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** The shards of the tables behind one derived shard. Confined to their loop. */
final class JoinInputs {
  /** A position through which all tables have been read, and what they state there. */
  record CommonHead(Synchronization read, List<HeadCondition> conditions) {}

  private record Table(ShardState state, List<Long> columnIds) {}

  private final JoinPlan plan;
  private final long hashSeed;
  private final Map<String, ShardHandle> handles;
  private final List<String> tableNames;
  private final JoinSchemaCheck schemaCheck;
  private final Map<String, Table> tables = new LinkedHashMap<>();

  JoinInputs(JoinPlan plan, long hashSeed, Map<String, ShardHandle> handles) {
    this.plan = plan;
    this.hashSeed = hashSeed;
    this.handles = handles;
    tableNames = plan.tree().listTables();
    schemaCheck = new JoinSchemaCheck(plan);
  }

  Collection<ShardHandle> listHandles() {
    return handles.values();
  }

  /** Keeps {@code state}, which may be read whenever the derived shard's events are not paused. */
  void addTable(ShardState state) {
    String name = state.getHandle().getId().table();
    tables.put(
        name,
        new Table(
            state,
            plan.listColumns(name).stream()
                .map(column -> column.computeFingerprint(hashSeed))
                .toList()));
  }

  boolean isComplete() {
    return tables.size() == handles.size();
  }

  /** Returns why the tables cannot be joined now. */
  Optional<Problem> findProblem() {
    long head = Long.MAX_VALUE;
    long floor = Long.MIN_VALUE;
    for (String name : tableNames) {
      Table table = tables.get(name);
      if (table == null) {
        return Optional.of(
            new Problem(
                Reason.CONFIGURATION_MISMATCH,
                "the view joins the table '%s', which the source does not have".formatted(name)));
      }
      Optional<Problem> problem =
          table.state().getReadStatus().findProblem().or(() -> findUnbuiltColumn(table));
      if (problem.isPresent()) {
        return problem.map(found -> new Problem(found.reason(), name + ": " + found.detail()));
      }
      if (plan.tree().mayHaveCaselessKeys() && findSchema(name).isEmpty()) {
        return Optional.of(
            new Problem(Reason.REBUILDING, name + ": it is reading the collations of the columns"));
      }
      head = Math.min(head, table.state().getHead().head());
      floor = Math.max(floor, table.state().getRecords().getHistoryFloor());
    }
    return head < floor
        ? Optional.of(
            new Problem(Reason.REBUILDING, "it is reading the view's tables to a common position"))
        : Optional.empty();
  }

  /** Describes a column that a table lacks, or a match that hashes cannot decide. */
  Optional<String> findSchemaProblem() {
    return isComplete()
        ? schemaCheck.findProblem(
            this::findSchema,
            (name, path) -> {
              Table table = tables.get(name);
              return table != null
                  && table.state().findResumePoint().isPresent()
                  && !table.state().getHandle().getPathUsage().getUsage().getOrDefault(path, true);
            })
        : Optional.empty();
  }

  /** Requires that there is no problem, as do the following methods. */
  JoinPlan selectPlan() {
    return plan.tree().mayHaveCaselessKeys() ? schemaCheck.selectPlan(this::findSchema) : plan;
  }

  JoinMaintainer createMaintainer(JoinPlan selected, long minPosition, ChunkPool pool) {
    JoinColumns columns = new JoinColumns(table -> getState(table).getRecords(), hashSeed);
    return new JoinMaintainer(plan.tree(), columns.locateColumns(selected), minPosition, pool);
  }

  /** Returns the lowest head, which is as old as the oldest. */
  CommonHead findHead() {
    Synchronization oldest = getState(tableNames.getFirst()).getHead();
    long position = oldest.head();
    OpenTransaction transaction = null;
    boolean isFromPeer = false;
    for (Table table : tables.values()) {
      Synchronization head = table.state().getHead();
      oldest = head.requestedNanos() - oldest.requestedNanos() < 0 ? head : oldest;
      position = Math.min(position, head.head());
      transaction = head.transaction() == null ? transaction : head.transaction();
      isFromPeer |= head.isFromPeer();
    }
    return new CommonHead(
        new Synchronization(
            position, oldest.requestedNanos(), oldest.timeMillis(), "", transaction, isFromPeer),
        mergeConditions());
  }

  ShardSchema getRootSchema() {
    return getState(tableNames.getFirst()).getSchema();
  }

  /** The tables save what the copy of {@code view} needs, and tell it to their peers. */
  void exchangeReports(String view, RequiredPositions derived) {
    for (Table table : tables.values()) {
      RequiredPositions required = table.state().getRequiredPositions();
      copyReport(view, required, derived);
      copyReport(view, derived, required);
    }
  }

  /** A change of any column that the view reads can add, remove or alter its records. */
  private List<HeadCondition> mergeConditions() {
    Map<String, Long> changePositions = new HashMap<>();
    HeadCondition.Scrubbed scrub = null;
    for (Map.Entry<String, Table> table : tables.entrySet()) {
      List<SourcePaths> paths = schemaCheck.listPaths(table.getKey());
      for (HeadCondition condition : table.getValue().state().getConditions()) {
        if (condition instanceof UnloggedChanges(Map<String, Long> positionsByMember)) {
          positionsByMember.forEach(
              (member, position) -> {
                if (member.equals(UnloggedChanges.ALL_MEMBERS)
                    || paths.stream().anyMatch(each -> each.readsMember(member))) {
                  changePositions.merge(UnloggedChanges.ALL_MEMBERS, position, Math::max);
                }
              });
        } else if (condition instanceof HeadCondition.Scrubbed scrubbed) {
          scrub = scrub == null ? scrubbed : mergeScrubs(scrub, scrubbed);
        }
      }
    }
    UnloggedChanges changes = new UnloggedChanges(changePositions);
    return scrub == null ? List.of(changes) : List.of(changes, scrub);
  }

  private static HeadCondition.Scrubbed mergeScrubs(
      HeadCondition.Scrubbed first, HeadCondition.Scrubbed second) {
    HeadCondition.Scrubbed worse = second.problem() == null ? first : second;
    return new HeadCondition.Scrubbed(
        worse.period(),
        worse.problem(),
        Math.min(first.startTimeMillis(), second.startTimeMillis()));
  }

  private ShardState getState(String table) {
    return Objects.requireNonNull(tables.get(table)).state();
  }

  private Optional<SourceSchema> findSchema(String name) {
    return Optional.ofNullable(tables.get(name))
        .flatMap(table -> table.state().getSchema().findSchema());
  }

  private static Optional<Problem> findUnbuiltColumn(Table table) {
    SourceShard records = table.state().getRecords();
    for (Long id : table.columnIds()) {
      int projection = records.getProjectionIds().indexOf(id);
      if (projection < 0 || !records.isProjectionBuilt(projection)) {
        return Optional.of(ProjectionBuilder.BUILDING);
      }
    }
    return Optional.empty();
  }

  private static void copyReport(String view, RequiredPositions from, RequiredPositions to) {
    RequiredPositions.Report report = from.getReportsByView().get(view);
    if (report != null) {
      to.addReport(view, report);
    }
  }
}
