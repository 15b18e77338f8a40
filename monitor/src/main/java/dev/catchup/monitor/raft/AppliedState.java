package dev.catchup.monitor.raft;

import dev.catchup.core.recovery.LogPosition;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * The applier's state and its position in the log. A committed entry arrives through this monitor's
 * log or, while the disk is slow, from a peer, and is applied once. So the state may be ahead of
 * the log, and says nothing about what this monitor has stored. Thread-safe.
 */
final class AppliedState {
  record Capture(LogPosition position, ReplicatedLog.CapturedState state) {}

  private final ReplicatedLog.Applier applier;
  private volatile LogPosition position = LogPosition.EMPTY;
  private boolean isClosed;

  AppliedState(ReplicatedLog.Applier applier) {
    this.applier = applier;
  }

  LogPosition getPosition() {
    return position;
  }

  /** Applies a committed entry, unless the state already reflects it. */
  synchronized void applyEntry(LogEntryProto entry) {
    if (entry.getIndex() > position.index() && entry.hasStateMachineLogEntry()) {
      try {
        applier.applyEntry(entry.getStateMachineLogEntry().getLogData().toByteArray());
      } catch (IOException e) {
        throw new UncheckedIOException(
            "cannot apply the log entry at index " + entry.getIndex(), e);
      }
    }
    advancePosition(new LogPosition(entry.getTerm(), entry.getIndex()));
  }

  /** Applies a peer's committed entry, if it is the next one. */
  synchronized void applyFetchedEntry(LogEntryProto entry) {
    if (!isClosed && entry.getIndex() == position.index() + 1) {
      applyEntry(entry);
    }
  }

  /** Passes an entry that does not change the state. */
  synchronized void advancePosition(LogPosition newPosition) {
    if (newPosition.index() > position.index()) {
      position = newPosition;
      notifyAll();
    }
  }

  /** Ignores a snapshot that the state already reflects, because clients may have read it. */
  synchronized void restoreSnapshot(LogPosition snapshotPosition, InputStream input)
      throws IOException {
    if (snapshotPosition.index() > position.index()) {
      applier.restoreSnapshot(input);
      advancePosition(snapshotPosition);
    }
  }

  synchronized Capture captureState() {
    return new Capture(position, applier.captureState());
  }

  /** Returns false if {@code target} is not applied within {@code timeout}. */
  synchronized boolean awaitPosition(LogPosition target, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (position.isBefore(target) && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
    return !position.isBefore(target);
  }

  /** Refuses further fetched entries, because the next replica resets the applier. */
  synchronized void close() {
    isClosed = true;
  }
}
