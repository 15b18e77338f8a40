package dev.catchup.connector.kafka.log;

import dev.catchup.connector.kafka.log.LogCursor.LogReplacedException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** The segment files in the directory of a partition, each named by its base offset. */
public record SegmentFiles(Path directory) {
  /** The attributes that change when a segment is written or replaced. */
  public record Version(String fileKey, long size, long modificationNanos) {
    static Version readFrom(DataInput input) throws IOException {
      return new Version(input.readUTF(), input.readLong(), input.readLong());
    }

    void writeTo(DataOutput output) throws IOException {
      output.writeUTF(fileKey);
      output.writeLong(size);
      output.writeLong(modificationNanos);
    }
  }

  private static final int OFFSET_DIGIT_COUNT = 20;
  private static final String ABORT_INDEX_SUFFIX = ".txnindex";
  private static final Pattern SEGMENT_NAME = Pattern.compile("00\\d{18}\\.log");

  public Path getFile(long baseOffset) {
    return resolveFile(baseOffset, ".log");
  }

  public Path getAbortIndex(long baseOffset) {
    return resolveFile(baseOffset, ABORT_INDEX_SUFFIX);
  }

  boolean hasAbortIndex() throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, "*" + ABORT_INDEX_SUFFIX)) {
      return files.iterator().hasNext();
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  public Version readVersion(long baseOffset) throws IOException {
    BasicFileAttributes attributes =
        Files.readAttributes(getFile(baseOffset), BasicFileAttributes.class);
    return new Version(
        attributes.fileKey().toString(),
        attributes.size(),
        attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS));
  }

  /** Fails while the cleaner swaps segments, because part of the log may then be unlisted. */
  public NavigableSet<Long> listBaseOffsets() throws IOException {
    NavigableSet<Long> baseOffsets = new TreeSet<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        String name = String.valueOf(file.getFileName());
        if (name.endsWith(".log.swap")) {
          throw new LogReplacedException("the cleaner is installing " + file);
        }
        if (SEGMENT_NAME.matcher(name).matches()) {
          baseOffsets.add(Long.parseLong(name, 0, OFFSET_DIGIT_COUNT, 10));
        }
      }
    }
    if (baseOffsets.isEmpty()) {
      throw new LogReplacedException(directory + " has no segment");
    }
    return baseOffsets;
  }

  private Path resolveFile(long baseOffset, String suffix) {
    String digits = Long.toString(baseOffset);
    return directory.resolve("0".repeat(OFFSET_DIGIT_COUNT - digits.length()) + digits + suffix);
  }
}
