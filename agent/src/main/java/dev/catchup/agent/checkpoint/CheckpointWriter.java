package dev.catchup.agent.checkpoint;

import com.google.common.io.CountingOutputStream;
import dev.catchup.core.checkpoint.CheckpointOutput;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** A checkpoint that is being written to a temporary file. The previous one stays until commit. */
final class CheckpointWriter implements Closeable {
  private final Path temporaryPath;
  private final FileOutputStream file;
  private final CRC32C checksum = new CRC32C();
  private final CountingOutputStream counter;
  private final CheckpointOutput output;

  CheckpointWriter(Path temporaryPath, int version, long bindingHash) throws IOException {
    this.temporaryPath = temporaryPath;
    Path directory = getDirectory(temporaryPath);
    if (!Files.isDirectory(directory)) {
      syncDirectoryOf(Files.createDirectories(directory));
    }
    file = new FileOutputStream(temporaryPath.toFile());
    counter =
        new CountingOutputStream(
            new BufferedOutputStream(
                new CheckedOutputStream(file, checksum), CheckpointFormat.BUFFER_BYTE_COUNT));
    output = new CheckpointOutput(counter);
    CheckpointFormat.writeHeader(output, version, bindingHash);
  }

  CheckpointOutput getOutput() {
    return output;
  }

  long getByteCount() {
    return counter.getCount();
  }

  void writeChecksum() throws IOException {
    output.flush();
    output.writeInt((int) checksum.getValue());
    output.flush();
  }

  /** Replaces {@code path} durably, because the source may then drop the log that precedes it. */
  void commit(Path path) throws IOException {
    writeChecksum();
    file.getFD().sync();
    file.close();
    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    syncDirectoryOf(path);
  }

  void discard() throws IOException {
    try (file) {
      Files.deleteIfExists(temporaryPath);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static Path getDirectory(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent(), "the root has no directory");
  }

  private static void syncDirectoryOf(Path path) throws IOException {
    try (FileChannel directory = FileChannel.open(getDirectory(path))) {
      directory.force(true);
    }
  }
}
