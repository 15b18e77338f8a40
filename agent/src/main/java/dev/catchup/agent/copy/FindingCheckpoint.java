package dev.catchup.agent.copy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.catchup.agent.checkpoint.CheckpointDirectory;
import dev.catchup.agent.checkpoint.CheckpointFile;
import dev.catchup.core.finding.DetachedFindings;
import dev.catchup.core.finding.FindingKeeper;
import dev.catchup.core.finding.FindingOffer;
import dev.catchup.core.finding.RetainedFinding;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.AuditResult;
import dev.catchup.protocol.FindingCodec;
import dev.catchup.protocol.v1.DetachedFindingsProto;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongPredicate;

/**
 * The {@link FindingKeeper} of an agent, and its file, which no setting invalidates. Thread-safe.
 */
final class FindingCheckpoint {
  private static final String FILE_NAME = "findings";
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final FindingKeeper keeper = new FindingKeeper();
  private final CheckpointFile file;
  private final Thread thread =
      Thread.ofPlatform().daemon().name("finding-checkpoint").unstarted(this::runWrites);
  private final CountDownLatch closeSignal = new CountDownLatch(1);

  FindingCheckpoint(CheckpointDirectory directory) {
    file = directory.openFile(FILE_NAME, FILE_NAME);
    file.load(
        input ->
            keeper.detachFindings(
                FindingCodec.decodeDetached(DetachedFindingsProto.parseDelimitedFrom(input))
                    .changed(),
                System.nanoTime()));
    thread.start();
  }

  synchronized void recordResult(ViewShard viewShard, AuditResult result) {
    keeper.recordResult(viewShard, result, System.nanoTime());
  }

  synchronized void recordOffer(ViewShard viewShard, FindingOffer offer) {
    keeper.recordOffer(viewShard, offer, System.nanoTime());
  }

  synchronized void keepFindings(List<RetainedFinding> findings) {
    keeper.keepFindings(findings, System.nanoTime());
  }

  synchronized void detachViewShard(ViewShard viewShard) {
    keeper.detachViewShard(viewShard, System.nanoTime());
  }

  synchronized void releaseFindings(List<Long> groupIds) {
    keeper.releaseFindings(groupIds);
  }

  synchronized DetachedFindings listDetached(LongPredicate isNew) {
    return keeper.listDetached(isNew);
  }

  /** Writes the final findings. */
  void close() {
    closeSignal.countDown();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void runWrites() {
    while (!Uninterruptibles.awaitUninterruptibly(closeSignal, INTERVAL)) {
      writeIfChanged(CheckpointDirectory.computeWriteDuration(file.getByteCount()));
    }
    file.waitForCommit();
    writeIfChanged(Duration.ZERO);
    file.close();
  }

  private void writeIfChanged(Duration interval) {
    long changeCount;
    DetachedFindings findings;
    synchronized (this) {
      changeCount = keeper.getChangeCount();
      if (changeCount == 0 || !file.isDue(changeCount, interval)) {
        return;
      }
      findings = new DetachedFindings(List.of(), keeper.listFindings());
    }
    if (file.append(FindingCodec.encodeDetached(findings)::writeDelimitedTo)) {
      file.startCommit(changeCount);
    }
  }
}
