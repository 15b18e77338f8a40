package dev.catchup.monitor.raft;

import dev.catchup.core.recovery.LogPosition;
import dev.catchup.protocol.RecoveryCodec;
import dev.catchup.protocol.v1.StateDigest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The applier's state and its position in the log. A committed entry arrives through this monitor's
 * log or, while the disk is slow, from a peer, and is applied once. So the state may be ahead of
 * the log, and says nothing about what this monitor has stored. Thread-safe.
 */
final class AppliedState {
  record Capture(LogPosition position, ReplicatedLog.CapturedState state) {}

  private static final Logger LOG = LoggerFactory.getLogger(AppliedState.class);
  private static final int MAX_DIGEST_COUNT = 1_024;

  private final ReplicatedLog.Applier applier;
  private final NavigableMap<LogPosition, Long> digests =
      new ConcurrentSkipListMap<>(Map.of(LogPosition.EMPTY, 0L));
  private volatile LogPosition position = LogPosition.EMPTY;
  private boolean isClosed;

  AppliedState(ReplicatedLog.Applier applier) {
    this.applier = applier;
  }

  LogPosition getPosition() {
    return position;
  }

  StateDigest getDigest() {
    Map.Entry<LogPosition, Long> latest = digests.lastEntry();
    return StateDigest.newBuilder()
        .setPosition(RecoveryCodec.encodePosition(latest.getKey()))
        .setValue(latest.getValue())
        .build();
  }

  /** Returns empty unless {@code appliedPosition} is among the latest applied ones. */
  Optional<Long> findDigest(LogPosition appliedPosition) {
    return Optional.ofNullable(digests.get(appliedPosition));
  }

  /** Applies a committed entry, unless it has no data or the state already reflects it. */
  synchronized void applyEntry(LogEntryProto entry) {
    if (entry.getIndex() > position.index()
        && !entry.getStateMachineLogEntry().getLogData().isEmpty()) {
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
      digests.put(newPosition, applier.computeDigest());
      if (digests.size() > MAX_DIGEST_COUNT) {
        digests.pollFirstEntry();
      }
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

  /**
   * Returns a copy of the state at the end of {@code log}, which cannot tell whether its last
   * entries were committed. It stops before an entry that this release cannot apply.
   */
  ReplicatedLog.Applier replayLog(RaftLog log) throws IOException {
    Capture capture = captureState();
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    capture.state().writeTo(snapshot);
    AppliedState copy = new AppliedState(applier.createEmptyCopy());
    copy.restoreSnapshot(capture.position(), new ByteArrayInputStream(snapshot.toByteArray()));
    try {
      for (LogEntryProto entry = log.get(capture.position().index() + 1);
          entry != null;
          entry = log.get(entry.getIndex() + 1)) {
        copy.applyEntry(entry);
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Cannot read the log after {}: {}", copy.position, e.toString());
    }
    return copy.applier;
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
