package dev.catchup.connector.rocksdb.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An open WAL or MANIFEST file, which stays readable after the writer deletes it. */
public record LogFile(Path path, long number, FileChannel channel, @Nullable Object fileKey)
    implements Closeable {
  public static LogFile open(Path path, long number) throws IOException {
    Object fileKey = readFileKey(path);
    return new LogFile(path, number, FileChannel.open(path), fileKey);
  }

  /** Returns whether {@link #path} now names another file. */
  boolean isReplaced() throws IOException {
    try {
      return !Objects.equals(fileKey, readFileKey(path));
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static @Nullable Object readFileKey(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }
}
