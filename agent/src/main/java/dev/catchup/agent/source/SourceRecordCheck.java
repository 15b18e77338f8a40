package dev.catchup.agent.source;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.join.BaseVersion;
import dev.catchup.core.join.JoinedRows;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.KeyReport;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.spi.JoinNode;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.SourceSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the agent's state of some keys with the source itself, before one view's copy is blamed
 * for them, or another agent's gaps are judged again. A lookup that fails or is late changes no
 * result. See journal/source-verification.md. Thread-safe.
 */
final class SourceRecordCheck {
  private record Subject(ShardId shard, StoredRecord held) {}

  /** Bounds the rows of one check, in all its tables. */
  private static final int MAX_ROW_COUNT = 32;

  /** Bounds the time on the loop if the agent knows few of the keys. */
  private static final int MAX_RECORD_COUNT = 1024;

  /** Leaves room for the other tables and records beside a large collection. */
  private static final int MAX_JOINED_ROW_COUNT = 16;

  /** A leaky applier has new gaps in each round, nearly all of which close by themselves. */
  private static final Duration RECENT_GAP_INTERVAL = Duration.ofSeconds(3);

  /** A session that restarts reports all its gaps again. */
  private final Cache<Subject, Boolean> confirmedSubjects =
      CacheBuilder.newBuilder().maximumSize(4096).expireAfterWrite(RECENT_GAP_INTERVAL).build();

  private final Cache<ShardId, Boolean> recentlySampledShards =
      CacheBuilder.newBuilder().expireAfterWrite(RECENT_GAP_INTERVAL).build();
  private final Cache<ShardId, Boolean> delayedShards =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(30)).build();
  private final SourceReplica replica;
  private final KeySpellingCheck spellingCheck;

  SourceRecordCheck(SourceReplica replica) {
    this.replica = replica;
    spellingCheck = new KeySpellingCheck(replica);
  }

  /**
   * Returns a blocking task for the gaps that a new session takes over. Runs on the shard's loop.
   */
  Optional<Supplier<Optional<Problem>>> planCheck(ShardState shard, Snapshot snapshot) {
    return snapshot.start() == null
        ? Optional.empty()
        : planCheck(
            shard,
            Stream.concat(
                snapshot.request().records().stream(),
                snapshot.request().sampledRecords().stream()),
            snapshot.watermark());
  }

  /**
   * Returns a blocking task for the gaps that {@code evaluation} reports. Runs on the shard's loop.
   */
  Optional<Supplier<Optional<Problem>>> planCheck(ShardState shard, Evaluation evaluation) {
    KeyReport keys = evaluation.keys();
    if (keys.states().isEmpty() && keys.overflowSample().isEmpty()) {
      return Optional.empty();
    }
    ShardId id = shard.getHandle().getId();
    boolean includesRecent = recentlySampledShards.getIfPresent(id) == null;
    Optional<Supplier<Optional<Problem>>> check =
        planCheck(
            shard,
            Stream.concat(keys.states().stream(), keys.overflowSample().stream())
                .filter(state -> state.type() == KeyState.Type.INCORRECT)
                .filter(state -> includesRecent || !mayBeInFlight(state))
                .map(KeyState::held),
            evaluation.progress().watermark());
    if (check.isPresent() && includesRecent) {
      recentlySampledShards.put(id, true);
    }
    return check;
  }

  /** Returns a blocking task for keys that only the copy has stated. Runs on the shard's loop. */
  Optional<Supplier<Optional<Problem>>> planUnreadKeyCheck(
      ShardState shard, List<ByteString> keys, long watermark) {
    if (keys.isEmpty() || shard.getReadStatus().findProblem().isPresent()) {
      return Optional.empty();
    }
    ShardId id = shard.getHandle().getId();
    SetMultimap<ShardId, ByteString> keysByTable = LinkedHashMultimap.create();
    keysByTable.putAll(id, Iterables.limit(keys, MAX_ROW_COUNT));
    long minPosition = Math.min(watermark, shard.getHead().head());
    boolean hasUnscaledKey =
        shard.getSchema().findSchema().filter(SourceSchema::hasUnscaledKey).isPresent();
    return Optional.of(
        () ->
            (hasUnscaledKey ? spellingCheck.findProblem(id, keys) : Optional.<Problem>empty())
                .or(() -> compareRows(id, keysByTable, minPosition)));
  }

  private Optional<Problem> compareRows(
      ShardId shard, SetMultimap<ShardId, ByteString> keysByTable, long minPosition) {
    // A feed that stays late must not block the findings.
    boolean waitsForFeed = delayedShards.getIfPresent(shard) == null;
    Optional<Problem> problem =
        new RowComparison(replica, minPosition).compareRows(keysByTable, waitsForFeed);
    if (problem.isPresent() && problem.get().reason() == Reason.SOURCE_AGENT_BEHIND) {
      delayedShards.put(shard, true);
    }
    return problem;
  }

  private Optional<Supplier<Optional<Problem>>> planCheck(
      ShardState shard, Stream<StoredRecord> held, long watermark) {
    if (shard.getReadStatus().findProblem().isPresent()) {
      return Optional.empty();
    }
    ShardId id = shard.getHandle().getId();
    JoinedRows joinedRows = shard.getJoins().findRows();
    SetMultimap<ShardId, ByteString> keysByTable = LinkedHashMultimap.create();
    List<Subject> sample = new ArrayList<>();
    for (Iterator<StoredRecord> records = held.iterator();
        records.hasNext()
            && keysByTable.size() < MAX_ROW_COUNT
            && sample.size() < MAX_RECORD_COUNT; ) {
      Subject subject = new Subject(id, records.next());
      if (confirmedSubjects.getIfPresent(subject) != null) {
        continue;
      }
      sample.add(subject);
      if (joinedRows == null) {
        addKey(keysByTable, id, shard.getRecords().findKeyBytes(subject.held().key()));
      } else {
        addJoinedRows(keysByTable, id.number(), joinedRows, 0, subject.held().key());
      }
    }
    // The source has shown what the copy has applied, but perhaps no later entry of its log.
    long minPosition = Math.min(watermark, shard.getHead().head());
    return sample.isEmpty()
        ? Optional.empty()
        : Optional.of(
            () -> {
              if (keysByTable.isEmpty()) {
                // The records may be those of another server, which the source's reader must learn.
                replica.readRecords(id, List.of(), RowComparison.TIMEOUT);
              }
              Optional<Problem> problem = compareRows(id, keysByTable, minPosition);
              if (problem.isEmpty()) {
                sample.forEach(subject -> confirmedSubjects.put(subject, true));
              }
              return problem;
            });
  }

  /** Adds {@code row} of a node, and the present rows that it joins. */
  private static void addJoinedRows(
      SetMultimap<ShardId, ByteString> keysByTable,
      int number,
      JoinedRows rows,
      int nodeIndex,
      KeyId row) {
    List<JoinNode> nodes = rows.getTree().nodes();
    if (keysByTable.size() >= MAX_ROW_COUNT
        || !addKey(
            keysByTable,
            new ShardId(nodes.get(nodeIndex).table(), number),
            rows.findKeyBytes(nodeIndex, row))) {
      return;
    }
    long[] childKeys = rows.listVersions(nodeIndex, row, rows.getPosition()).getFirst().childKeys();
    for (int child = 1; child < nodes.size(); child++) {
      if (nodes.get(child).parentIndex() == nodeIndex && childKeys[child] != BaseVersion.NO_KEY) {
        for (KeyId childRow : rows.listRows(child, childKeys[child], MAX_JOINED_ROW_COUNT)) {
          addJoinedRows(keysByTable, number, rows, child, childRow);
        }
      }
    }
  }

  /** Returns false for a key that the agent has never read, or that is already listed. */
  private static boolean addKey(
      SetMultimap<ShardId, ByteString> keysByTable, ShardId table, byte @Nullable [] key) {
    return key != null && keysByTable.put(table, ByteString.copyFrom(key));
  }

  private static boolean mayBeInFlight(KeyState state) {
    return !AlternativeCheck.isUnexplained(state)
        && !state.hasTrait(KeyState.Trait.AT_REST)
        && !state.hasTrait(KeyState.Trait.INEXACT_POSITION);
  }
}
