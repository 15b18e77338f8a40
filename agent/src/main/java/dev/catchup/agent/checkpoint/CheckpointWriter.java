package dev.catchup.agent.checkpoint;

import com.google.common.io.CountingOutputStream;
import dev.catchup.core.checkpoint.CheckpointOutput;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** A checkpoint that is being written to a temporary file. The previous one stays until commit. */
public final class CheckpointWriter {
  /**
   * Thousands of small shards would need over 100 fsync calls per second. If a power loss tears a
   * file, it fails its checksum, and a small one is soon rebuilt.
   */
  private static final long MIN_SYNCED_BYTE_COUNT = 4 << 20;

  private final Path path;
  private final Path temporaryPath;
  private final FileOutputStream file;
  private final CRC32C checksum = new CRC32C();
  private final CountingOutputStream counter;
  private final CheckpointOutput output;

  CheckpointWriter(Path path, Path temporaryPath, long bindingHash) throws IOException {
    this.path = path;
    this.temporaryPath = temporaryPath;
    Files.createDirectories(path.getParent());
    file = new FileOutputStream(temporaryPath.toFile());
    counter =
        new CountingOutputStream(
            new BufferedOutputStream(
                new CheckedOutputStream(file, checksum), CheckpointFormat.BUFFER_BYTE_COUNT));
    output = new CheckpointOutput(counter);
    CheckpointFormat.writeHeader(output, bindingHash);
  }

  public CheckpointOutput getOutput() {
    return output;
  }

  public long getByteCount() {
    return counter.getCount();
  }

  /** The directory is not synced: losing the rename leaves an older checkpoint, which is valid. */
  void commit() throws IOException {
    output.flush();
    output.writeInt((int) checksum.getValue());
    output.flush();
    if (getByteCount() >= MIN_SYNCED_BYTE_COUNT) {
      file.getFD().sync();
    }
    file.close();
    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
  }

  void discard() throws IOException {
    try (file) {
      Files.deleteIfExists(temporaryPath);
    }
  }
}
