package dev.catchup.monitor.raft;

import dev.catchup.config.ClusterConfig;
import dev.catchup.core.finding.RetainedFinding;
import dev.catchup.core.recovery.FindingLoss;
import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.report.Problem;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The monitors' replicated log, as the rest of a monitor sees it. Thread-safe. */
public interface ReplicatedLog extends AutoCloseable {
  /** Receives the committed entries in order, on one thread. */
  interface Applier {
    void applyEntry(byte[] entry) throws IOException;

    CapturedState captureState();

    /** Returns a value that is equal on all monitors that have applied the same entries. */
    long computeDigest();

    /** Replaces the whole state. */
    void restoreSnapshot(InputStream input) throws IOException;

    /** Replaces the whole state with that of an empty log. */
    void resetState();

    /** Returns an applier of an empty log, whose state no client reads. */
    Applier createEmptyCopy();

    List<RetainedFinding> listOpenFindings();
  }

  /** An immutable copy of the state, which any thread may write as a snapshot. */
  interface CapturedState {
    void writeTo(OutputStream output) throws IOException;
  }

  /** The part of a monitor's state that recovery needs; see {@code MonitorState}. */
  interface RecoveryTarget {
    void setOutageCause(Problem cause);

    long getLastFindingId();

    void reserveFindingIds(long lastFindingId);

    void suspectLoss(LogPosition position);

    void setFindingLoss(FindingLoss loss);

    boolean hasUnrecordedLoss();

    void recordReplacedFindings(List<RetainedFinding> findings);

    boolean isRecorded(RetainedFinding finding);
  }

  /** Applies the monitors and the witnesses of {@code config}. */
  void applyConfig(ClusterConfig config, String inventoryFingerprint);

  /** Asks the monitors whether a majority has the inventory of {@code fingerprint} configured. */
  boolean isInventoryShared(String fingerprint) throws InterruptedException;

  /** Returns the configured address of each copy agent, by its name. */
  Map<String, String> getAgentAddresses();

  /** Asks the monitors whether a majority has {@code agentAddresses} configured. */
  boolean areAddressesShared(Map<String, String> agentAddresses) throws InterruptedException;

  /**
   * Returns whether a monitor that starts with an old disk would learn of the entries that are
   * applied here: a majority of the witnesses knows their position, or every member has synced
   * them.
   */
  boolean confirmRecoverability() throws InterruptedException;

  /** Returns why {@link #awaitReadBarrier} fails, if it does. */
  Problem getOutageCause();

  /** Returns the voting monitors according to this monitor's log; empty while it is closed. */
  Set<String> listMemberNames();

  /** Returns whether this monitor is the leader and has applied the entries of earlier leaders. */
  boolean isLeader();

  Optional<String> findLeaderName();

  /** Completes once this monitor has applied {@code entry}. A failed entry may still commit. */
  default CompletableFuture<Void> appendEntry(byte[] entry) {
    return appendEntry(entry, false);
  }

  /**
   * As {@link #appendEntry(byte[])}.
   *
   * @param mustBeRecoverable whether to fail unless a monitor that starts with an old disk would
   *     learn that the entry exists
   */
  CompletableFuture<Void> appendEntry(byte[] entry, boolean mustBeRecoverable);

  /**
   * Completes with an empty value once this monitor has applied every entry that was committed
   * before the call. If that cannot be shown within two seconds, completes with the {@link
   * System#nanoTime} since which it could not.
   */
  CompletableFuture<OptionalLong> awaitReadBarrier();

  @Override
  void close();
}
