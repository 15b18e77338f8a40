package dev.catchup.connector.kafka.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.regex.Pattern;

/** Reads a broker's checkpoint files: a version, a count, and a line for each entry. */
final class CheckpointFiles {
  static final FileTime NO_TIME = FileTime.fromMillis(0);

  private CheckpointFiles() {}

  /** Returns the fields of each line that matches {@code entryPattern}; none without a file. */
  static List<String[]> readEntries(Path file, Pattern entryPattern) throws IOException {
    List<String> lines;
    try {
      lines = Files.readString(file, ISO_8859_1).lines().toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
    if (!lines.isEmpty() && !lines.getFirst().equals("0")) {
      throw new IOException(file + " does not have format version 0");
    }
    return lines.stream()
        .filter(entryPattern.asMatchPredicate())
        .map(line -> line.split(" "))
        .toList();
  }

  /** Returns {@link #NO_TIME} if the broker has not written {@code file} yet. */
  static FileTime getModificationTime(Path file) throws IOException {
    try {
      return Files.getLastModifiedTime(file);
    } catch (NoSuchFileException _) {
      return NO_TIME;
    }
  }
}
