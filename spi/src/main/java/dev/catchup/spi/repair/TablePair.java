package dev.catchup.spi.repair;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A table of the source, which is only read, and its copy. Each read returns one element for each
 * of its keys, under the store's own equality. Confined to one thread.
 */
public interface TablePair<R extends TablePair.StoredRow> extends Closeable {
  /** The copy's server ends the transaction of a repair that is silent for this long. */
  Duration LOCK_RELEASE_TIMEOUT = Duration.ofSeconds(25);

  /** A row of either table. */
  interface StoredRow {
    /** Returns a text that is equal only for rows with equal values. */
    String contentHash();

    /** See {@link KeyState#version}. */
    String version();
  }

  /**
   * The rows of one key.
   *
   * @param version empty without a row; see {@link TablePair#hasWriteVersions}
   * @param lockers changes when a transaction locks a row, or writes it but is not visible yet
   * @param byteCount an estimate
   */
  record KeyState(String version, String lockers, int rowCount, long byteCount) {
    public static KeyState combineStates(List<KeyState> states) {
      return new KeyState(
          joinTexts(states.stream().map(KeyState::version)),
          joinTexts(states.stream().map(KeyState::lockers)),
          states.stream().mapToInt(KeyState::rowCount).sum(),
          states.stream().mapToLong(KeyState::byteCount).sum());
    }

    public static String joinTexts(Stream<String> rowTexts) {
      return rowTexts.sorted().collect(Collectors.joining(","));
    }
  }

  /** Gives the copy's row {@code target} the values of the source's row {@code values}. */
  record Update<R>(R target, R values) {}

  /** The writes of one transaction, which take place in this order. */
  record Changes<R>(List<R> deletes, List<Update<R>> updates, List<R> inserts) {}

  /** The source's writes as of one instant. */
  interface Barrier {
    /** Returns a position at or above that of each write that queries saw at that instant. */
    long getHead();

    /** Returns whether queries now see each write of the table that was in the log by then. */
    boolean haveWritersEnded() throws IOException;
  }

  /** The copy refuses some of the rows, and may accept the others. The message has no value. */
  final class RejectedRowException extends IOException {
    private static final long serialVersionUID = 1;

    public RejectedRowException(String message) {
      super(message);
    }
  }

  /** Another transaction of the copy holds a lock that this one needs. */
  final class LockConflictException extends IOException {
    private static final long serialVersionUID = 1;

    public LockConflictException(Throwable cause) {
      super("another transaction of the copy holds a lock", cause);
    }
  }

  /** Returns whether each write changes a row's version. Otherwise only other values do. */
  boolean hasWriteVersions();

  /** Without a key, each read scans the table, and a write replaces no row. */
  boolean hasKey();

  /** Returns why a row that the source seems to lack may be the copy's form of one that it has. */
  Optional<String> findDeleteProblem() throws IOException;

  /** Converts a key of a finding to one for this interface. Several may have the same result. */
  String convertKey(String findingKey);

  List<KeyState> readSourceStates(List<String> keys) throws IOException;

  List<KeyState> readCopyStates(List<String> keys) throws IOException;

  List<List<R>> readSourceRows(List<String> keys) throws IOException;

  /**
   * Like {@link #readSourceStates}, but never scans. Without a key, it sees only the changes of
   * {@code rows}, the result of {@link #readSourceRows}.
   */
  List<KeyState> rereadSourceStates(List<String> keys, List<List<R>> rows) throws IOException;

  /** Throws if the server is no longer the source's primary. */
  Barrier createBarrier() throws IOException;

  /**
   * Describes each fact that now makes the copy a follower of the source, such as a running
   * applier. A promotion or a switchover ends one of them.
   */
  Set<String> listFollowerFacts() throws IOException;

  /** Returns the end of the source's log, which no valid watermark exceeds. */
  long readLogEnd() throws IOException;

  /** Returns whether {@link #readWatermark} has a result. */
  boolean hasWatermark();

  /** Returns the position through which the copy has applied every entry. */
  long readWatermark() throws IOException;

  /** Begins a transaction on the copy, and locks the rows of a key without waiting. */
  List<List<R>> lockCopyRows(List<String> keys) throws IOException;

  /**
   * Writes, and checks that the copy has stored the source's values. Until the transaction ends,
   * the applier then blocks on any write of the changed keys.
   */
  void writeRows(Changes<R> changes) throws IOException;

  /** Keeps the open transaction from being silent for {@link #LOCK_RELEASE_TIMEOUT}. */
  default void keepTransactionOpen() throws IOException {}

  void commitWrites() throws IOException;

  /** Does nothing without an open transaction. */
  void rollBackWrites() throws IOException;
}
