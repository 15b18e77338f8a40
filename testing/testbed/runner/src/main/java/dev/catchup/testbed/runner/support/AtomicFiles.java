package dev.catchup.testbed.runner.support;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Replaces files that another process reads concurrently. */
public final class AtomicFiles {
  private AtomicFiles() {}

  public static void replaceFile(Path file, String text) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.writeString(temporaryFile, text);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
