package dev.catchup.testbed.checker.truth;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Serializable;

/** Lower bounds of when a replica of one shard's log lost each entry. Thread-safe. */
public final class RemovalTimes implements Serializable {
  private static final long serialVersionUID = 1;

  private final LongArrayList timesByPosition = new LongArrayList();

  /** Records that a replica lacks {@code position}, and did not before {@code earliestTime}. */
  public synchronized void recordRemoval(long position, long earliestTime) {
    while (timesByPosition.size() <= position) {
      timesByPosition.add(Limits.NEVER);
    }
    timesByPosition.set(Math.toIntExact(position), Math.min(getTime(position), earliestTime));
  }

  /** Returns {@link Limits#NEVER} if no replica was seen to lack {@code position}. */
  synchronized long getTime(long position) {
    return position < timesByPosition.size()
        ? timesByPosition.getLong((int) position)
        : Limits.NEVER;
  }
}
