package dev.catchup.testbed.runner;

import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory of a testbed's data and logs. A temporary one is deleted unless the run failed. */
public final class WorkDirectory implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkDirectory.class);

  private final Path path;
  private boolean isKept;

  /** Uses {@code chosenPath}, which must be empty unless {@code isReused}, or a temporary one. */
  WorkDirectory(@Nullable Path chosenPath, boolean isReused) throws IOException {
    isKept = chosenPath != null;
    path =
        chosenPath == null
            ? Files.createTempDirectory("catchup-testbed-")
            : Files.createDirectories(chosenPath).toAbsolutePath();
    if (!isReused && !FileUtils.isEmptyDirectory(path.toFile())) {
      throw new TestbedException("The work directory " + path + " is not empty");
    }
    LOGGER.info("Work directory: {}", path);
  }

  Path getPath() {
    return path;
  }

  /** Keeps the directory, unless the failure is only the result of an interrupt such as Ctrl-C. */
  public void keepAfterFailure() {
    isKept |= !Thread.currentThread().isInterrupted();
  }

  @Override
  public void close() throws IOException {
    if (isKept) {
      LOGGER.info("Logs and data remain in {}", path);
    } else {
      FileUtils.deleteDirectory(path.toFile());
    }
  }
}
