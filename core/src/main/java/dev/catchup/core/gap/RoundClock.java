package dev.catchup.core.gap;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.report.Progress;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures the time by which a gap table ages, also across a restoration. Not thread-safe. */
final class RoundClock {
  /**
   * What outlasts a process.
   *
   * @param headTimeMillis of the last round, or 0
   * @param claims of the watermark, as of that round
   */
  record Saved(long headTimeMillis, List<WatermarkHistory.Claim> claims) {
    static final Saved NONE = new Saved(0, List.of());

    void writeClock(CheckpointOutput output) throws IOException {
      output.writeLong(headTimeMillis);
      output.writeLong(claims.size());
      for (WatermarkHistory.Claim claim : claims) {
        output.writeLong(claim.position());
        output.writeLong(claim.ageNanos());
      }
    }

    static Saved readClock(CheckpointInput input) throws IOException {
      long headTimeMillis = input.readLong();
      List<WatermarkHistory.Claim> claims = new ArrayList<>();
      for (long remaining = input.readCount(2L * Long.BYTES); remaining > 0; remaining--) {
        claims.add(new WatermarkHistory.Claim(input.readPosition(), input.readLong()));
      }
      return new Saved(headTimeMillis, claims);
    }
  }

  /** A backup and its delivery trail a crash by at most this. A longer outage does not count. */
  private static final long MAX_UNSAVED_NANOS =
      TableKeeper.BACKUP_INTERVAL_NANOS + TimeUnit.SECONDS.toNanos(1);

  private final WatermarkHistory watermarks = new WatermarkHistory();

  /** The start of the last read, or else the time of the restoration. */
  private @Nullable Long lastNanos;

  private long headTimeMillis;
  private long lastWatermark = Positions.MAX;
  private long nanosSinceRise;
  private long riseNanos;

  /** Null unless the table was restored, and has had no round since. */
  private @Nullable Saved restored;

  WatermarkHistory getWatermarks() {
    return watermarks;
  }

  /** See {@link GapRule#riseNanos}. */
  long getRiseNanos() {
    return riseNanos;
  }

  /** Returns the time since the previous round. */
  long recordRound(Progress progress, StoreRead read, Duration timeout) {
    long elapsedNanos = lastNanos == null ? 0 : Math.max(0, read.startNanos() - lastNanos);
    if (restored != null && restored.headTimeMillis() != 0) {
      // Only a wall clock spans two processes, so its steps must have a bounded effect.
      long wallNanos =
          TimeUnit.MILLISECONDS.toNanos(progress.headTimeMillis() - restored.headTimeMillis());
      elapsedNanos = Math.clamp(wallNanos, elapsedNanos, elapsedNanos + MAX_UNSAVED_NANOS);
      watermarks.restoreClaims(restored.claims(), read.startNanos() - elapsedNanos, timeout);
    }
    restored = null;
    lastNanos = read.startNanos();
    headTimeMillis = progress.headTimeMillis();
    long watermark = progress.getEvaluatedPosition();
    riseNanos = watermark > lastWatermark ? nanosSinceRise + elapsedNanos : 0;
    nanosSinceRise = watermark > lastWatermark ? 0 : nanosSinceRise + elapsedNanos;
    lastWatermark = watermark;
    watermarks.recordWatermark(watermark, read.endNanos(), timeout);
    return elapsedNanos;
  }

  /** Forgets the watermarks, which are of another history. */
  void forgetWatermarks() {
    watermarks.resetTo(Positions.NONE);
    restored = restored == null ? null : new Saved(restored.headTimeMillis(), List.of());
  }

  /** Only the age of a joined gap depends on the watermarks, so {@code isJoined} saves them. */
  Saved saveClock(boolean isJoined) {
    if (restored != null || lastNanos == null) {
      return restored == null ? Saved.NONE : restored;
    }
    return new Saved(headTimeMillis, isJoined ? watermarks.listClaims(lastNanos) : List.of());
  }

  void restoreClock(Saved saved, long nowNanos) {
    restored = saved;
    lastNanos = nowNanos;
  }
}
