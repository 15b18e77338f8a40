package dev.catchup.connector.rocksdb.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens WAL files soon after their creation, so that they stay readable when the writer deletes
 * them between two reads or during a scan. Thread-safe.
 */
public final class WalFiles implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(WalFiles.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Pattern FILE_NAME = Pattern.compile("(\\d{1,18})\\.log");

  /** Bounds the descriptors and the disk space that a stalled reader keeps from the writer. */
  public static final int MAX_FILE_COUNT = 256;

  private final Path directory;
  private final NavigableMap<Long, LogFile> files = new TreeMap<>();
  private long minFileNumber;
  private volatile boolean isClosed;

  private WalFiles(Path directory, long minFileNumber) {
    this.directory = directory;
    this.minFileNumber = minFileNumber;
  }

  static WalFiles startWatching(Path directory, long minFileNumber) {
    WalFiles walFiles = new WalFiles(directory, minFileNumber);
    Thread.ofPlatform().name("rocksdb-wal-watcher").daemon().start(walFiles::watchDirectory);
    return walFiles;
  }

  /** Opens the files that were created since the last call. */
  synchronized void openNewFiles() throws IOException {
    if (isClosed) {
      return;
    }
    // A file that is archived after the first listing appears in the second.
    NavigableMap<Long, Path> paths = listFiles(directory);
    Path archive = directory.resolve("archive");
    if (Files.isDirectory(archive)) {
      paths.putAll(listFiles(archive));
    }
    for (Map.Entry<Long, Path> entry : paths.tailMap(minFileNumber).entrySet()) {
      if (!files.containsKey(entry.getKey()) && files.size() < MAX_FILE_COUNT) {
        openFile(entry.getKey(), entry.getValue(), archive.resolve(entry.getValue().getFileName()));
      }
    }
  }

  /** Returns whether {@link #openNewFiles} may have left files unopened. */
  synchronized boolean isFull() {
    return files.size() >= MAX_FILE_COUNT;
  }

  synchronized List<LogFile> getFilesFrom(long fileNumber) {
    return List.copyOf(files.tailMap(fileNumber).values());
  }

  synchronized void closeFilesBefore(long fileNumber) throws IOException {
    minFileNumber = Math.max(minFileNumber, fileNumber);
    while (!files.isEmpty() && files.firstKey() < fileNumber) {
      files.pollFirstEntry().getValue().close();
    }
  }

  @Override
  public void close() throws IOException {
    isClosed = true;
    closeFilesBefore(Long.MAX_VALUE);
  }

  private void openFile(long number, Path... candidates) throws IOException {
    for (Path path : candidates) {
      try {
        files.put(number, LogFile.open(path, number));
        return;
      } catch (NoSuchFileException e) {
        LOG.debug("WAL file was archived or deleted after it was listed: {}", path);
      }
    }
  }

  private void watchDirectory() {
    long listedModificationTime = 0;
    while (!isClosed) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      long modificationTime = directory.toFile().lastModified();
      if (modificationTime != listedModificationTime) {
        listedModificationTime = modificationTime;
        try {
          openNewFiles();
        } catch (IOException e) {
          LOG.debug("Cannot list {}; the next read reports the failure", directory, e);
        }
      }
    }
  }

  private static NavigableMap<Long, Path> listFiles(Path directory) throws IOException {
    NavigableMap<Long, Path> paths = new TreeMap<>();
    for (String name : StoreFiles.listNames(directory)) {
      Matcher matcher = FILE_NAME.matcher(name);
      if (matcher.matches()) {
        paths.put(Long.parseLong(matcher.group(1)), directory.resolve(name));
      }
    }
    return paths;
  }
}
