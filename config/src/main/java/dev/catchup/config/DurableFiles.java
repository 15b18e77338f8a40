package dev.catchup.config;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Writes the small files of a data directory. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Replaces {@code file} atomically, and syncs it. Calls for one file must not overlap. */
  public static void replaceFile(Path file, byte[] content) throws IOException {
    Path temporary = Path.of(file + ".tmp");
    Files.write(temporary, content);
    syncPath(temporary);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    syncPath(file.resolveSibling("."));
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
