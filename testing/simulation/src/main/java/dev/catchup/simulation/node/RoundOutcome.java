package dev.catchup.simulation.node;

import dev.catchup.core.round.KeyState;
import dev.catchup.simulation.store.StoreRead;
import java.util.List;

/**
 * What one audit round concluded, and the true state that it judged.
 *
 * @param label unique; a verdict that rests on this round has it as the name of its source agent
 * @param bounds of the source agent that answered
 * @param watermark the stored or the inferred one
 * @param states what that agent said of single keys; empty unless the root digests matched
 * @param table the gap table after the round
 * @param hasOverflow whether incorrect keys exceeded its bound
 * @param hasLostTable whether the copy agent has lost its disk since the last round, and no monitor
 *     with a backup has reached it
 */
public record RoundOutcome(
    String label,
    String agentName,
    StoreRead read,
    HistoryBounds bounds,
    long head,
    long watermark,
    long verifiedPosition,
    List<KeyState> states,
    TableContent table,
    boolean hasOverflow,
    boolean hasLostTable) {}
