package dev.catchup.monitor.raft;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot files of one replica. They are written in the background, because every read waits
 * for the thread that applies the log. See journal/read-barrier.md.
 */
final class SnapshotStore extends SimpleStateMachineStorage {
  private static final SnapshotRetentionPolicy RETENTION =
      new SnapshotRetentionPolicy() {
        @Override
        public int getNumSnapshotsRetained() {
          return 2;
        }
      };

  private final AppliedState state;
  private volatile @Nullable SingleFileSnapshotInfo latestSnapshot;
  private volatile boolean isSuspended = true;
  private volatile boolean isStopping;
  private AppliedState.@Nullable Capture pendingCapture;
  private @Nullable CompletableFuture<Long> pendingWrite;

  SnapshotStore(AppliedState state) {
    this.state = state;
  }

  /** Restores the latest snapshot into the applier, returns its position, and permits writes. */
  synchronized Optional<TermIndex> restoreLatestSnapshot() throws IOException {
    SingleFileSnapshotInfo snapshot = loadLatestSnapshot();
    if (snapshot != null) {
      restoreSnapshot(snapshot.getFile(), snapshot.getTermIndex());
    }
    latestSnapshot = snapshot;
    isSuspended = false;
    return Optional.ofNullable(snapshot).map(SingleFileSnapshotInfo::getTermIndex);
  }

  /**
   * Starts a write of the state, unless one is pending.
   *
   * @param logIndex the last entry that was applied from this monitor's log; a state that is ahead
   *     of it is kept, and written once the log has reached it
   * @return the index of the pending write once it is durable; until then {@link
   *     RaftLog#INVALID_LOG_INDEX}, for which Ratis purges nothing and calls again after the next
   *     commit
   */
  synchronized long advanceWrite(long logIndex) throws IOException {
    if (isSuspended) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    if (pendingWrite == null) {
      AppliedState.Capture capture = pendingCapture == null ? state.captureState() : pendingCapture;
      pendingCapture = capture.position().index() > logIndex ? capture : null;
      if (pendingCapture != null) {
        return RaftLog.INVALID_LOG_INDEX;
      }
      pendingWrite =
          CompletableFuture.supplyAsync(
              () -> writeSnapshot(capture),
              Thread.ofPlatform().name("snapshot-writer").daemon()::start);
    }
    CompletableFuture<Long> write = pendingWrite;
    if (!write.isDone() && !isStopping) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    pendingWrite = null;
    try {
      return write.join();
    } catch (CompletionException e) {
      throw new IOException("cannot write a snapshot", e.getCause());
    }
  }

  /** Makes {@link #advanceWrite} block, because Ratis calls it only once more. */
  void prepareStop() {
    isStopping = true;
  }

  /** Waits for a pending write and starts no other, so that the directory may be replaced. */
  synchronized void suspendWrites() {
    if (pendingWrite != null) {
      pendingWrite.exceptionally(_ -> RaftLog.INVALID_LOG_INDEX).join();
      pendingWrite = null;
    }
    pendingCapture = null;
    isSuspended = true;
  }

  /**
   * The superclass throws for null, which it passes while a leader's snapshot replaces the
   * directory.
   */
  @Override
  public @Nullable SingleFileSnapshotInfo updateLatestSnapshot(
      @Nullable SingleFileSnapshotInfo snapshot) {
    return snapshot == null ? latestSnapshot : super.updateLatestSnapshot(snapshot);
  }

  /** The superclass lists the directory on every call until there is a snapshot. */
  @Override
  public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
    return isSuspended ? loadLatestSnapshot() : latestSnapshot;
  }

  /**
   * Ratis calls this on the thread that applies the log; {@link #writeSnapshot} deletes instead.
   */
  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}

  private long writeSnapshot(AppliedState.Capture capture) {
    TermIndex position = TermIndex.valueOf(capture.position().term(), capture.position().index());
    File file = getSnapshotFile(position.getTerm(), position.getIndex());
    try {
      AtomicFileOutputStream output = new AtomicFileOutputStream(file);
      try {
        capture.state().writeTo(output);
      } catch (IOException | RuntimeException e) {
        output.abort();
        throw e;
      }
      output.close();
      MD5Hash checksum = MD5FileUtil.computeAndSaveMd5ForFile(file);
      // Ratis syncs the content of the two files, but not their renames.
      try (FileChannel directory = FileChannel.open(file.getParentFile().toPath())) {
        directory.force(true);
      }
      latestSnapshot =
          updateLatestSnapshot(
              new SingleFileSnapshotInfo(new FileInfo(file.toPath(), checksum), position));
      super.cleanupOldSnapshots(RETENTION);
      return position.getIndex();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void restoreSnapshot(FileInfo file, TermIndex position) throws IOException {
    Path path = file.getPath();
    MD5Hash expectedChecksum = file.getFileDigest();
    if (expectedChecksum != null
        && !expectedChecksum.equals(MD5FileUtil.computeMd5ForFile(path.toFile()))) {
      throw new IOException("snapshot " + path + " does not match its checksum");
    }
    try (InputStream input = Files.newInputStream(path)) {
      state.restoreSnapshot(RatisReplica.toPosition(position), input);
    }
  }
}
