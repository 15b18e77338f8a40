package dev.catchup.core.verdict;

import dev.catchup.core.report.Problem;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a monitor states while it cannot show that its findings or its evidence are current. */
final class RecoveryState {
  private final Set<ViewShard> lostViewShards = new HashSet<>();
  private long lossNanos;
  private Problem outageCause = ReadTime.NO_QUORUM;
  private Map<ViewShard, SourceRead> sourceReads = Map.of();

  void setSourceReads(Map<ViewShard, SourceRead> reads) {
    sourceReads = reads;
  }

  @Nullable SourceRead findSourceRead(ViewShard viewShard) {
    return sourceReads.get(viewShard);
  }

  void setOutageCause(Problem cause) {
    outageCause = cause;
  }

  void recordLoss(Collection<ViewShard> viewShards, long nowNanos) {
    lostViewShards.addAll(viewShards);
    lossNanos = nowNanos;
  }

  /** Returns whether no view-shard remains. */
  boolean removeRebuilt(Predicate<ViewShard> isRebuilt) {
    lostViewShards.removeIf(isRebuilt);
    return lostViewShards.isEmpty();
  }

  @Nullable Failure findFailure(ViewShard viewShard, ReadTime time) {
    if (time.noQuorumSinceNanos().isPresent()) {
      return new Failure(outageCause, time.noQuorumSinceNanos().getAsLong());
    }
    return lostViewShards.contains(viewShard)
        ? new Failure(ReadTime.FINDINGS_LOST, lossNanos)
        : null;
  }
}
