package dev.catchup.agent.copy;

import dev.catchup.agent.checkpoint.CheckpointFile;
import dev.catchup.spi.copy.ResumableScrub;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Passes the progress of a {@link ResumableScrub} from each reader of a store to the next. */
final class ScrubCheckpoint {
  private final CheckpointFile file;
  private String progress = "";
  private @Nullable ResumableScrub scrub;

  ScrubCheckpoint(CheckpointFile file) {
    this.file = file;
  }

  void resumeScrub(ResumableScrub next) {
    if (scrub != null) {
      progress = scrub.getScrubProgress();
    } else if (!file.load(input -> progress = input.readLongText())) {
      progress = "";
    }
    scrub = next;
    next.restoreScrubProgress(progress);
  }

  void writeIfDue(Duration interval) {
    if (scrub == null) {
      return;
    }
    progress = scrub.getScrubProgress();
    if ((!progress.isEmpty() || file.getByteCount() > 0)
        && file.isDue(progress, interval)
        && file.append(output -> output.writeLongText(progress))) {
      file.startCommit(progress);
    }
  }

  void close() {
    file.waitForCommit();
    writeIfDue(Duration.ZERO);
    file.close();
  }
}
