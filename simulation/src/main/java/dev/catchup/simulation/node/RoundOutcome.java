package dev.catchup.simulation.node;

import dev.catchup.simulation.store.StoreRead;
import java.util.List;

/**
 * What one audit round concluded, and the true state that it judged.
 *
 * @param label unique; a verdict that rests on this round has it as the name of its source agent
 * @param watermark the stored or the inferred one
 * @param confirmedGaps every key that the auditor holds in a confirmed group
 */
public record RoundOutcome(
    String label,
    StoreRead read,
    String historyId,
    long head,
    long watermark,
    List<ConfirmedGap> confirmedGaps) {
  /** One key of a confirmed group. */
  public record ConfirmedGap(int key, long groupId, long position) {}
}
