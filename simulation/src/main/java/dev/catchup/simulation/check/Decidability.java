package dev.catchup.simulation.check;

import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.node.Cluster;
import dev.catchup.simulation.node.HistoryBounds;
import dev.catchup.simulation.node.SourceAgentNode;
import dev.catchup.simulation.store.LogEntry;
import dev.catchup.simulation.store.SourceLog;
import dev.catchup.spi.Positions;
import java.util.Optional;

/**
 * Which keys the source agents must be able to decide. It follows from what they were told and from
 * the history's limits, never from what the product has kept.
 */
final class Decidability {
  private final Cluster cluster;
  private SourceLog log;
  private long maxWatermark = Positions.BEFORE_FIRST;

  /** The position through which retention or the size limit allowed entries to be dropped. */
  private long droppedThrough = Positions.BEFORE_FIRST;

  Decidability(Cluster cluster) {
    this.cluster = cluster;
    log = cluster.source.getLog();
  }

  void advanceTime() {
    if (!log.equals(cluster.source.getLog())) {
      log = cluster.source.getLog();
      droppedThrough = Positions.BEFORE_FIRST;
    }
    maxWatermark = Math.max(maxWatermark, cluster.getStore().getWatermark());
    long cutoffMillis = cluster.scheduler.getMillis() - Parameters.HISTORY_RETENTION.toMillis();
    droppedThrough = Math.max(droppedThrough, Math.min(maxWatermark, log.findHeadAt(cutoffMillis)));
    if (cluster.parameters.hasShortHistory) {
      droppedThrough =
          Math.max(
              droppedThrough, log.findPositionBeforeLast(Parameters.SHORT_HISTORY_ENTRY_COUNT));
    }
  }

  /** Returns a position above which every source agent knows every version. */
  long findHighestFloor() {
    return cluster.sourceAgents.stream()
        .mapToLong(agent -> agent.getBounds().getFloor())
        .reduce(droppedThrough, Math::max);
  }

  /** Returns whether a reachable agent holds the versions of {@code key} from {@code watermark}. */
  boolean isDecidable(int key, long watermark) {
    Optional<LogEntry> expected = log.findEntryAsOf(key, watermark);
    long expectedPosition = expected.map(LogEntry::position).orElse(Positions.BEFORE_FIRST);
    for (LogEntry entry : log.listEntries(key).reversed()) {
      if (entry.position() < expectedPosition) {
        break;
      }
      if (entry.operation() == LogEntry.Operation.UNDECODABLE_WRITE) {
        return false;
      }
    }
    // Only a live record leaves its position in the index once its entry is dropped.
    boolean isLive =
        expected.filter(entry -> entry.operation() != LogEntry.Operation.DELETE).isPresent();
    for (SourceAgentNode agent : cluster.listUsableSourceAgents()) {
      HistoryBounds bounds = agent.getBounds();
      long floor = Math.max(bounds.getFloor(), droppedThrough);
      if (bounds.historyId().equals(log.getHistoryId())
          && watermark >= bounds.snapshotPosition()
          && (bounds.trimmedThrough() < 0 || expectedPosition > bounds.trimmedThrough())
          && (watermark >= floor || (isLive && !log.isWrittenBetween(key, watermark, floor)))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a reachable agent knows the commit time of each entry above a position. */
  boolean hasHistoryAbove(long position) {
    return position >= droppedThrough
        && cluster.listUsableSourceAgents().stream()
            .map(SourceAgentNode::getBounds)
            .anyMatch(bounds -> bounds.trimmedThrough() < 0 && position >= bounds.getFloor());
  }
}
