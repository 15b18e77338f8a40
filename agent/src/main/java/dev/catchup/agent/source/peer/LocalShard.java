package dev.catchup.agent.source.peer;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.source.RequiredPositions.Report;
import dev.catchup.spi.source.ResumePoint;
import java.io.IOException;
import java.util.Map;

/** This agent's side of a shard that other source agents follow too. Thread-safe. */
public interface LocalShard {
  /** A peer's state of the shard. Unless it is adopted, its memory must be released. */
  interface ReceivedState {
    ResumePoint getResumePoint();

    /** Adopts the state. The shard's reader must then continue at its resume point. */
    void replaceState();

    /**
     * Adopts the state, continued by the entries that this agent has read since, so that the
     * shard's reader is not affected. Returns false if this agent lacks some of those, or has other
     * records.
     */
    boolean extendHistory();

    /** Returns whether {@link #extendHistory} would fail at any later time too. */
    boolean conflictsWithShard();

    void releaseMemory();
  }

  ShardStatus getStatus();

  /** Adds what a peer knows of the copies, unless it follows another history. */
  void addReports(String historyId, Map<String, Report> reportsByView);

  /** See {@link ShardStatus#contradictionNanos}. */
  void acceptPeerContradiction(long nanos);

  /** Refuses rounds until the shard's reader has reached a head again. */
  void markAwaitingTransfer();

  /** Throws {@link java.util.concurrent.CancellationException} if there is no state to write. */
  void writeCheckpoint(CheckpointOutput output) throws IOException;

  /** Decodes what a peer wrote at {@code savedNanos}, without changing the shard. */
  ReceivedState readCheckpoint(CheckpointInput input, long savedNanos) throws IOException;

  /** Returns, for each path that a projection reads, whether a record is known to have it. */
  Map<String, Boolean> getPathUsage();

  /** Records that a record of another shard has {@code path}. */
  void resolvePath(String path);
}
