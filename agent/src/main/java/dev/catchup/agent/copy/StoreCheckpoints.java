package dev.catchup.agent.copy;

import dev.catchup.agent.checkpoint.CheckpointDirectory;
import dev.catchup.agent.checkpoint.StateIdentity;
import dev.catchup.agent.copy.audit.CopyShard;
import dev.catchup.agent.copy.feed.CopyFeed;
import dev.catchup.agent.migration.ReleasedBindings;
import dev.catchup.core.report.Problem;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.ResumableScrub;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides when the checkpoints of one store are loaded and written. */
final class StoreCheckpoints {
  /** The time after each read in which shards are written; at least one is. */
  private static final Duration SLICE_TIMEOUT = Duration.ofMillis(50);

  private static final Duration FINAL_TIMEOUT = Duration.ofDays(1);

  private final CheckpointDirectory directory;
  private final IndexCheckpoint indexes;
  private final GapCheckpoint gaps;
  private final ScrubCheckpoint scrubProgress;

  /** If present, it fills the indexes, which are then not saved. */
  private final @Nullable SharedCopy sharedCopy;

  private boolean hasLoadedGaps;
  private boolean hasLoaded;

  StoreCheckpoints(
      CheckpointDirectory directory,
      StateIdentity identity,
      long legacyFingerprint,
      AuditedStore store,
      @Nullable SharedCopy sharedCopy) {
    this.directory = directory;
    this.sharedCopy = sharedCopy;

    indexes =
        new IndexCheckpoint(
            directory.openFileByBinding("copy", ReleasedBindings.listIndexBindings(identity)),
            store.getLoop(),
            store.getShards());
    gaps =
        new GapCheckpoint(
            directory.openFileByBinding(
                "gaps", ReleasedBindings.listGapBindings(identity, legacyFingerprint)),
            store);
    scrubProgress =
        new ScrubCheckpoint(
            directory.openFileByBinding(
                "scrub", identity.formatBinding(StateIdentity.Scope.GAP_FILE)));
  }

  /** Must precede the first read. Monitors need the saved findings even if the store is down. */
  void restoreGaps() {
    if (!hasLoadedGaps) {
      hasLoadedGaps = true;
      gaps.restoreTables();
    }
  }

  /**
   * Only the first reader resumes, so that a failing store does not cause a load per attempt.
   *
   * @return the pass of an earlier process on which the restored indexes rely, if {@code isRecent}
   */
  Optional<CleanScrub> openFeed(CopyFeed feed, Predicate<CleanScrub> isRecent) throws IOException {
    Optional<CleanScrub> scrub = gaps.getRestoredScrub().filter(isRecent);
    if (!hasLoaded && sharedCopy == null) {
      hasLoaded = true;
      indexes.resumeFeed(feed, scrub.map(CleanScrub::shards).orElse(Set.of()));
    }
    if (!feed.isOpen()) {
      scrub = Optional.empty();
      feed.openReader();
    }
    feed.findCapability(ResumableScrub.class).ifPresent(scrubProgress::resumeScrub);
    return scrub;
  }

  void selectShards(Map<ShardId, CopyShard> shards) {
    indexes.selectShards(shards);
  }

  /** Returns the number of row changes. */
  long readChanges(CopyFeed feed) throws IOException {
    return sharedCopy == null ? indexes.readChanges(feed) : sharedCopy.readChanges(feed);
  }

  /** Returns why the agent cannot write its checkpoints. May be called on any thread. */
  @Nullable Failure findFailure() {
    Problem problem = directory.findProblem();
    return problem == null ? null : new Failure(problem, directory.getFailureNanos());
  }

  void continueWriting(CopyFeed feed) {
    gaps.writeIfDue(directory.getShortInterval());
    scrubProgress.writeIfDue(directory.getShortInterval());
    if (sharedCopy == null) {
      indexes.continueWriting(feed, directory.computeInterval(), SLICE_TIMEOUT);
    }
  }

  void writeFinal(CopyFeed feed) {
    if (sharedCopy == null) {
      indexes.writeShards(feed, FINAL_TIMEOUT);
    }
  }

  void discardWritten() {
    indexes.discardWritten();
  }

  void close() {
    gaps.close();
    scrubProgress.close();
    indexes.close();
    if (sharedCopy != null) {
      sharedCopy.close();
    }
  }
}
