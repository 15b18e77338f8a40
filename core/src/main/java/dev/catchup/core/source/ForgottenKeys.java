package dev.catchup.core.source;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import dev.catchup.spi.KeyId;
import org.jspecify.annotations.Nullable;

/**
 * The deleted keys that a shard has dropped with their last entries, in 120 KiB. Beyond its
 * capacity, ever more keys that never existed are taken for such keys.
 */
public final class ForgottenKeys {
  private static final int CAPACITY = 100_000;
  private static final double FALSE_POSITIVE_RATE = 0.01;

  /** Null while it would be empty. */
  private @Nullable BloomFilter<Long> filter;

  private boolean isRecording;

  /** Nothing is kept before this call. */
  public void startRecording() {
    isRecording = true;
  }

  public boolean mayContainKey(KeyId key) {
    return filter != null && filter.mightContain(key.high());
  }

  void addKey(long keyHigh) {
    if (isRecording) {
      if (filter == null) {
        filter = BloomFilter.create(Funnels.longFunnel(), CAPACITY, FALSE_POSITIVE_RATE);
      }
      filter.put(keyHigh);
    }
  }
}
