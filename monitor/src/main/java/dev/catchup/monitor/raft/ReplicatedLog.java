package dev.catchup.monitor.raft;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The monitors' replicated log, as the rest of a monitor sees it. Thread-safe. */
public interface ReplicatedLog extends AutoCloseable {
  /** Receives the committed entries in order, on one thread. */
  interface Applier {
    void applyEntry(byte[] entry) throws IOException;

    void writeSnapshot(OutputStream output) throws IOException;

    /** Replaces the whole state. */
    void restoreSnapshot(InputStream input) throws IOException;
  }

  /** Returns whether this monitor is the leader and has applied the entries of earlier leaders. */
  boolean isLeader();

  Optional<String> findLeaderName();

  /** Completes once this monitor has applied {@code entry}. A failed entry may still commit. */
  CompletableFuture<Void> appendEntry(byte[] entry);

  /**
   * Completes with an empty value once this monitor has applied every entry that was committed
   * before the call. If that cannot be shown within two seconds, completes with the {@link
   * System#nanoTime} since which it could not.
   */
  CompletableFuture<OptionalLong> awaitReadBarrier();

  @Override
  void close();
}
