package dev.catchup.connector.mysql.source;

import dev.catchup.connector.mysql.follow.FollowedTable;
import dev.catchup.connector.mysql.follow.RowSink;
import dev.catchup.connector.mysql.follow.ServerFollower;
import dev.catchup.connector.mysql.table.Column;
import dev.catchup.connector.mysql.table.TableLocator;
import dev.catchup.connector.mysql.table.TableName;
import dev.catchup.connector.mysql.table.TableSchema;
import dev.catchup.connector.mysql.token.LogPoint;
import dev.catchup.connector.mysql.token.ResumeToken;
import dev.catchup.connector.support.pacing.Polling;
import dev.catchup.connector.support.pacing.ReadBudget;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.source.Head;
import dev.catchup.spi.source.HeadCondition;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.ShardSelection;
import dev.catchup.spi.source.ShardVerification;
import dev.catchup.spi.source.SourceBatch;
import dev.catchup.spi.source.SourceEvent;
import dev.catchup.spi.source.SourceReader;
import dev.catchup.spi.source.TransferResult;
import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the rows of a primary. A transaction's position is the size of the GTID set through it.
 */
final class MysqlSourceReader implements SourceReader, ShardSelection, ShardVerification {
  private static final int TOKEN_FORMAT_VERSION = 1;
  private static final Duration READ_INTERVAL = Duration.ofMillis(100);
  private static final Duration MIN_SCRUB_TIMEOUT = Duration.ofMinutes(1);

  /** Limits the passes that false hints cause to 1 MB/s of the tables that they concern. */
  private static final long EARLY_SCRUB_NANOS_PER_BYTE = 1000;

  private final ServerFollower follower;
  private final TableLocator locator;
  private final ScrubPeriod configuredPeriod;

  /** For the tables' present sizes. */
  private Duration scrubPeriod;

  /** The shards without state, for which another agent may have one. */
  private final Set<ShardId> newShards = new TreeSet<>();

  /** The shards that continue an earlier reader, and have not stated their columns. */
  private final Set<ShardId> resumedShards = new HashSet<>();

  /** The shards that have had no pass since they were resumed. */
  private final Set<ShardId> unverifiedShards = new HashSet<>();

  /** As last stated. A former primary may become a copy. */
  private final Map<ShardId, String> storeIdsByShard = new HashMap<>();

  /** The shards that may have had an unlogged write since their last pass began. */
  private final Set<ShardId> suspectedShards = new HashSet<>();

  private final UpdateTimeWatch updateTimes = new UpdateTimeWatch();
  private final WriteCounterWatch writeCounters = new WriteCounterWatch();

  /** When some table last seemed to have had an unlogged write. */
  private OptionalLong suspicionNanos = OptionalLong.empty();

  /** The size of all tables at that time. */
  private long suspectedByteCount;

  private @Nullable FollowedTable scrubbedTable;

  MysqlSourceReader(ServerFollower follower, TableLocator locator, ScrubPeriod configuredPeriod) {
    this.follower = follower;
    this.locator = locator;
    this.configuredPeriod = configuredPeriod;
    scrubPeriod = configuredPeriod.getMaximum();
  }

  static Optional<ResumeToken> parseToken(ResumePoint point) {
    try {
      return Optional.of(ResumeToken.parseFrom(Base64.getDecoder().decode(point.token())))
          .filter(token -> token.getFormatVersion() == TOKEN_FORMAT_VERSION);
    } catch (IOException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  @Override
  public void addShards(Set<ShardId> shards, Map<ShardId, ResumePoint> resumePoints) {
    for (ShardId shard : shards) {
      ResumePoint point = resumePoints.get(shard);
      if (point == null) {
        newShards.add(shard);
      } else {
        resumeShard(shard, point);
      }
    }
  }

  @Override
  public void removeShards(Set<ShardId> shards) {
    shards.forEach(follower::removeTable);
    newShards.removeAll(shards);
    resumedShards.removeAll(shards);
    storeIdsByShard.keySet().removeAll(shards);
    unverifiedShards.removeAll(shards);
    suspectedShards.removeAll(shards);
    if (scrubbedTable != null && shards.contains(scrubbedTable.getShard())) {
      scrubbedTable = null;
    }
  }

  @Override
  public void requestVerification(ShardId shard) {
    follower.findTable(shard).ifPresent(FollowedTable::rejectRows);
  }

  @Override
  public void poll(SourceBatch batch, Duration maxWait, Duration readTimeout) throws IOException {
    // The read budget paces a snapshot.
    Duration interval = follower.hasSnapshotWork() ? Duration.ofMillis(1) : READ_INTERVAL;
    Polling.pollSource(batch, maxWait, interval, () -> readEntries(batch, readTimeout));
  }

  @Override
  public void close() {
    // Otherwise the follower would announce a new snapshot for each unfinished one.
    follower.getTables().stream()
        .map(FollowedTable::getShard)
        .toList()
        .forEach(follower::removeTable);
    follower.close();
  }

  private void readEntries(SourceBatch batch, Duration readTimeout) throws IOException {
    requestTransfers(batch);
    RowSink sink = new BatchSink(batch);
    updateTimes.readUpdateTimes(follower);
    if (!storeIdsByShard.isEmpty()) {
      writeCounters.readCounters(follower);
    }
    long requestedNanos = System.nanoTime();
    if (!follower.readToEnd(sink, readTimeout)) {
      return;
    }
    suspectedShards.addAll(updateTimes.drainSuspectedShards());
    if (writeCounters.drainSuspicion(follower)) {
      suspicionNanos = OptionalLong.of(System.nanoTime());
      suspectedByteCount = ScrubPeriod.sumByteCounts(follower.getTables());
    }
    scrubPeriod = configuredPeriod.computePeriod(follower.getTables());
    LogPoint point = follower.createPoint();
    for (FollowedTable table : follower.getTables()) {
      SourceBatch.Shard shard = batch.getShard(table.getShard());
      if (table.drainContradiction()) {
        shard.addEvent(new SourceEvent.Contradiction());
      }
      if (table.isExact() && !table.areRowsRejected()) {
        addHead(shard, table, point, requestedNanos);
      } else {
        shard.setProblem(table.describeProblem());
      }
    }
    follower.readPages(sink, chooseScrubbedTable());
  }

  private void requestTransfers(SourceBatch batch) {
    for (ShardId shard : List.copyOf(newShards)) {
      TableName name = locator.locateTable(shard);
      // Whether the binlog still reaches a transferred point is checked afterwards.
      switch (batch.getShard(shard).requestTransfer(MysqlSource.formatHistoryId(shard, name), 0)) {
        case TransferResult.Pending _ -> {
          continue;
        }
        case TransferResult.Completed(ResumePoint point) -> resumeShard(shard, point);
        case TransferResult.Unavailable _ -> follower.addTable(new FollowedTable(shard, name));
      }
      newShards.remove(shard);
    }
  }

  private void resumeShard(ShardId shard, ResumePoint point) {
    FollowedTable table = new FollowedTable(shard, locator.locateTable(shard));
    String historyId = MysqlSource.formatHistoryId(shard, table.getName());
    Optional<ResumeToken> token = parseToken(point);
    if (token.isPresent() && point.historyId().startsWith(historyId)) {
      table.restoreState(point.historyId().substring(historyId.length()), token.get());
      resumedShards.add(shard);
      unverifiedShards.add(shard);
    }
    follower.addTable(table);
  }

  private void addHead(
      SourceBatch.Shard shard, FollowedTable table, LogPoint point, long requestedNanos) {
    long position = follower.getPosition();
    TableSchema schema = table.findSchema().orElseThrow();
    if (resumedShards.remove(table.getShard())
        || !schema.storeId().equals(storeIdsByShard.get(table.getShard()))) {
      shard.addEvent(new SourceEvent.MemberChange(listMemberNames(schema), Set.of(), Set.of()));
      shard.addEvent(describeSchema(table, schema, position));
    }
    byte[] token =
        table.saveState(point).setFormatVersion(TOKEN_FORMAT_VERSION).build().toByteArray();
    shard.addEvent(
        new Head(
            position,
            requestedNanos,
            Base64.getEncoder().encodeToString(token),
            List.of(
                new HeadCondition.Scrubbed(
                    scrubPeriod, findScrubProblem(table), table.getVerifiedTimeMillis()))));
  }

  private @Nullable String findScrubProblem(FollowedTable table) {
    Optional<String> cause = table.findVerificationCause();
    if (cause.isPresent()) {
      return "reading table %s again, because %s; option %s limits the speed"
          .formatted(table.getName(), cause.get(), ReadBudget.OPTION_NAME);
    }
    long timeoutNanos =
        Math.max(2 * configuredPeriod.getMaximum().toNanos(), MIN_SCRUB_TIMEOUT.toNanos());
    if (System.nanoTime() - table.getVerifiedNanos() <= timeoutNanos) {
      return null;
    }
    return "table %s was not read within twice the source's scrub_period; %s"
        .formatted(
            table.getName(),
            table
                .findFailure()
                .map(IOException::getMessage)
                .orElse("raise that option, or " + ReadBudget.OPTION_NAME));
  }

  /** One table is scrubbed at a time, which bounds the memory. */
  private @Nullable FollowedTable chooseScrubbedTable() {
    if (scrubbedTable == null
        || !scrubbedTable.hasScrubPages()
        || scrubbedTable.findFailure().isPresent()) {
      long nowNanos = System.nanoTime();
      scrubbedTable =
          follower.getTables().stream()
              .filter(table -> table.isExact() && table.findFailure().isEmpty())
              .filter(
                  table ->
                      unverifiedShards.contains(table.getShard())
                          || nowNanos - table.getVerifiedNanos()
                              >= computeScrubIntervalNanos(table))
              .min(Comparator.comparingLong(table -> table.getVerifiedNanos() - nowNanos))
              .filter(FollowedTable::startScrub)
              .orElse(null);
      if (scrubbedTable != null) {
        unverifiedShards.remove(scrubbedTable.getShard());
        suspectedShards.remove(scrubbedTable.getShard());
      }
    }
    return scrubbedTable;
  }

  private long computeScrubIntervalNanos(FollowedTable table) {
    if (suspectedShards.contains(table.getShard())) {
      return Math.min(scrubPeriod.toNanos(), table.getByteCount() * EARLY_SCRUB_NANOS_PER_BYTE);
    }
    return suspicionNanos.isPresent() && suspicionNanos.getAsLong() - table.getVerifiedNanos() > 0
        ? Math.min(scrubPeriod.toNanos(), suspectedByteCount * EARLY_SCRUB_NANOS_PER_BYTE)
        : scrubPeriod.toNanos();
  }

  private static Set<String> listMemberNames(TableSchema schema) {
    return schema.listStoredColumns().stream().map(Column::name).collect(Collectors.toSet());
  }

  private SourceEvent describeSchema(FollowedTable table, TableSchema schema, long position) {
    storeIdsByShard.put(table.getShard(), schema.storeId());
    List<SourceSchema.Member> members =
        schema.listStoredColumns().stream()
            .map(
                column ->
                    new SourceSchema.Member(
                        column.name(),
                        column.describeStandardType(),
                        false,
                        column.describeEquality()))
            .toList();
    return new SourceEvent.Schema(
        new SourceSchema(
            MysqlSource.ID_PREFIX + schema.storeId(),
            position,
            members,
            schema.listKeyNames(),
            "",
            schema.columns().stream()
                .filter(Column::isComputedOnRead)
                .collect(Collectors.toMap(Column::name, Column::expression))));
  }

  private final class BatchSink implements RowSink {
    private final SourceBatch batch;

    BatchSink(SourceBatch batch) {
      this.batch = batch;
    }

    @Override
    public void beginSnapshot(FollowedTable table, TableSchema schema, long position) {
      resumedShards.remove(table.getShard());
      unverifiedShards.remove(table.getShard());
      SourceBatch.Shard shard = batch.getShard(table.getShard());
      shard.addEvent(
          new SourceEvent.SnapshotStart(
              MysqlSource.formatHistoryId(table.getShard(), table.getName())
                  + table.getHistorySuffix(),
              position,
              listMemberNames(schema)));
      shard.addEvent(describeSchema(table, schema, position));
    }

    @Override
    public void endSnapshot(FollowedTable table, long position) {
      batch.getShard(table.getShard()).addEvent(new SourceEvent.Compaction(position));
    }

    @Override
    public void beginKeyUpdate(FollowedTable table) {
      batch.getShard(table.getShard()).beginKeyUpdate();
    }

    @Override
    public void putRow(
        FollowedTable table,
        long position,
        byte[] key,
        byte @Nullable [] document,
        long commitTimeMillis) {
      batch.getShard(table.getShard()).appendEntry(position, key, document, commitTimeMillis);
    }
  }
}
