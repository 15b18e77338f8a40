package dev.catchup.core.verdict;

import dev.catchup.core.inventory.ViewShard;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Tells whether a gap table was offered the findings of other tables before it made a result. */
final class AdoptionTracker {
  /** Another monitor may be the only one with a backup, and calls the agent within this time. */
  private static final long MARGIN_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** {@code offeredNanos} is the end of the first call after the one that showed the table. */
  private record Offer(long tableId, OptionalLong offeredNanos) {}

  private final Map<ViewShard, Offer> offers = new HashMap<>();

  /** Records a call that has returned or renewed a result of a view-shard with open findings. */
  void recordCall(ViewShard viewShard, long tableId, long responseNanos) {
    Offer offer = offers.get(viewShard);
    if (offer == null || offer.tableId() != tableId) {
      offers.put(viewShard, new Offer(tableId, OptionalLong.empty()));
    } else if (offer.offeredNanos().isEmpty()) {
      offers.put(viewShard, new Offer(tableId, OptionalLong.of(responseNanos)));
    }
  }

  void removeViewShard(ViewShard viewShard) {
    offers.remove(viewShard);
  }

  boolean followsOffer(ViewShard viewShard, Evidence evidence) {
    Offer offer = offers.get(viewShard);
    return offer != null
        && offer.tableId() == evidence.result().round().tableId()
        && offer.offeredNanos().isPresent()
        && evidence.earliestNanos() - offer.offeredNanos().getAsLong() > MARGIN_NANOS;
  }
}
