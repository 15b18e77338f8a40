package dev.catchup.simulation.node;

import static java.util.Objects.requireNonNull;

import dev.catchup.agent.copy.audit.CopyShard;
import dev.catchup.agent.copy.link.LinkEvent;
import dev.catchup.core.gap.GapTable;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.Round;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.core.round.KeyReport;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.protocol.AuditCodec;
import dev.catchup.protocol.v1.RoundReply;
import dev.catchup.simulation.store.Keys;
import dev.catchup.simulation.store.StoreRead;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Passes each new or renewed result of a copy agent to the checkers, with the true state of the
 * stores at the time by which the agent dates it.
 */
final class RoundObserver {
  private record Evidence(Round round, long millis) {}

  private final CopyAgentNode node;
  private final Cluster cluster;

  /** By the start of the read from which a snapshot was taken. */
  private final Map<Long, StoreRead> snapshotsByMillis = new HashMap<>();

  /** At each time by which a renewal may date an idle result. */
  private final Map<Long, StoreRead> statesByMillis = new HashMap<>();

  private @Nullable Evidence lastEvidence;
  private @Nullable HistoryBounds lastBounds;
  private long resultCount;
  private long limitedThroughResult;

  RoundObserver(CopyAgentNode node, Cluster cluster) {
    this.node = node;
    this.cluster = cluster;
  }

  void limitNextRounds(int roundCount) {
    limitedThroughResult = resultCount + roundCount;
  }

  boolean isNarrowingLimited() {
    return resultCount < limitedThroughResult;
  }

  /** Returns the label of the latest result. */
  String getLabel() {
    return node.getName() + "#" + resultCount;
  }

  void recordSnapshot(long readStartMillis, StoreRead state) {
    snapshotsByMillis.put(readStartMillis, state);
  }

  void recordState(StoreRead state) {
    statesByMillis.putIfAbsent(state.millis(), state);
  }

  /** Must follow the audit's handling of {@code event}. */
  void observeReplies(CopyShard shard, LinkEvent.Replies event, HistoryBounds bounds) {
    KeyReport keys = null;
    for (RoundReply reply : event.replies()) {
      if (reply.hasMessage()
          && AuditCodec.decodeSourceMessage(reply.getMessage()) instanceof Evaluation evaluation) {
        keys = evaluation.keys();
      }
    }
    observeResult(shard, snapshotsByMillis, keys, bounds);
  }

  /** Must follow each read and each renewal. */
  void observeIdleResult(CopyShard shard) {
    if (lastBounds != null) {
      observeResult(shard, statesByMillis, null, lastBounds);
    }
  }

  private void observeResult(
      CopyShard shard, Map<Long, StoreRead> reads, @Nullable KeyReport keys, HistoryBounds bounds) {
    ViewShardReport report = node.createReport(shard);
    AuditResult result = report.result();
    if (result == null) {
      return;
    }
    Evidence evidence =
        new Evidence(result.round(), cluster.scheduler.getMillis() - report.resultAgeMillis());
    if (evidence.equals(lastEvidence)) {
      return;
    }
    lastEvidence = evidence;
    lastBounds = bounds;
    resultCount++;
    String label = getLabel();
    StoreRead read = requireNonNull(reads.get(evidence.millis()));
    GapTable table = shard.getTable();
    List<KeyState> states = keys == null ? List.of() : keys.states();
    RoundOutcome outcome =
        new RoundOutcome(
            label,
            node.getName(),
            read,
            bounds,
            result.progress().head(),
            result.progress().watermark(),
            result.progress().verifiedPosition(),
            keys != null && keys.isProven() ? states : List.of(),
            TableContent.readTable(table),
            keys != null && keys.overflow() != null,
            node.recordRound(label));
    cluster.scheduler.trace(
        () -> "result %s readMillis=%d %s".formatted(label, read.millis(), result));
    for (KeyState state : states) {
      cluster.scheduler.trace(() -> "state key=" + Keys.findKey(state.getKey()) + " " + state);
    }
    table.forEachGap(
        gap ->
            cluster.scheduler.trace(
                () -> "gap key=" + Keys.findKey(gap.firstKey().id()) + " " + gap));
    cluster.committedLog.recordRound(result.round(), outcome);
    cluster.getObserver().observeRound(outcome);
  }
}
