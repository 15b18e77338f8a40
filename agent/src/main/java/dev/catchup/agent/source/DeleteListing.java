package dev.catchup.agent.source;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.SourceShard;
import dev.catchup.protocol.v1.DeleteListProto;
import dev.catchup.protocol.v1.DeleteRangeProto;

/**
 * Lists the keys that several shards have deleted or rewritten unchanged, for one response, whose
 * size it limits.
 */
final class DeleteListing {
  private static final int MAX_KEY_COUNT = 1 << 17;

  private int keyCount;

  /** The caller holds the lock of the shard that {@code state} belongs to. */
  DeleteListProto listDeletes(
      SourceShard state, int projection, DeleteRangeProto range, long head) {
    long endPosition =
        range.hasThroughPosition() ? Math.min(range.getThroughPosition(), head) : head;
    DeleteListProto.Builder list =
        DeleteListProto.newBuilder()
            .setThroughPosition(Math.max(endPosition, state.getHistoryFloor()));
    if (!range.getHistoryId().equals(state.getHistoryId())
        || range.getAfterPosition() < state.getHistoryFloor()) {
      return list.setIsIncomplete(true).build();
    }
    ChangeHistory history = state.getHistory();
    boolean isFirstList = keyCount == 0;
    long endIndex = history.findIndexAbove(endPosition);
    for (long entry = history.findIndexAbove(range.getAfterPosition()); entry < endIndex; entry++) {
      long fingerprint = history.getFingerprint(entry, projection);
      if (fingerprint != Fingerprints.ABSENT
          && fingerprint != history.getPreviousFingerprint(entry, projection)) {
        continue;
      }
      if (keyCount == MAX_KEY_COUNT) {
        long listedPosition = history.getPosition(entry) - 1;
        // The deletes of a truncation share a position, so no range can divide them.
        return isFirstList && listedPosition == range.getAfterPosition()
            ? list.clearKeys().setIsIncomplete(true).build()
            : list.setThroughPosition(listedPosition).setHasMore(true).build();
      }
      keyCount++;
      list.addKeys(history.getKeyHigh(entry)).addKeys(history.getKeyLow(entry));
    }
    return list.build();
  }
}
