package dev.catchup.connector.lucene.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.jspecify.annotations.Nullable;

/** An index file that is held open, so that it stays readable after the writer deletes it. */
public final class PinnedFile implements Closeable {
  private final String name;
  private final Path path;
  private final IndexInput input;
  private @Nullable FileChecksums mappedChecksums;

  /** The last result of the scrub, which bypasses the page cache. Written by its thread. */
  private volatile @Nullable FileChecksums diskChecksums;

  private volatile boolean needsReopen;
  private volatile boolean isClosed;

  /**
   * Opens the file.
   *
   * @param predecessor an earlier instance for the same file, whose scrub result stays valid
   */
  public PinnedFile(IndexDirectory directory, String name, @Nullable PinnedFile predecessor)
      throws IOException {
    this.name = name;
    this.path = directory.getPath().resolve(name);
    this.input = directory.openInput(name, IOContext.DEFAULT);
    this.diskChecksums = predecessor == null ? null : predecessor.diskChecksums;
  }

  public String getName() {
    return name;
  }

  Path getPath() {
    return path;
  }

  long getLength() {
    return input.length();
  }

  IndexInput createInput() throws IOException {
    return input.slice(name, 0, input.length());
  }

  /** Returns the checksums of the memory-mapped contents; the first call reads the file. */
  public synchronized FileChecksums getMappedChecksums() throws IOException {
    if (mappedChecksums == null) {
      mappedChecksums = FileChecksums.computeChecksums(createInput());
    }
    return mappedChecksums;
  }

  /** Returns the scrub's last result if it shows damage that the mapped contents do not. */
  public Optional<FileChecksums> findDiskOnlyDamage() throws IOException {
    FileChecksums mapped = getMappedChecksums();
    return Optional.ofNullable(diskChecksums)
        .filter(onDisk -> !onDisk.isIntact() && differs(onDisk, mapped));
  }

  /** Returns a text that changes with the damage to the file, and is empty if there is none. */
  public String getDamageSignature() throws IOException {
    FileChecksums mapped = getMappedChecksums();
    return (mapped.isIntact() ? "" : name + '!' + mapped.getSignature())
        + findDiskOnlyDamage().map(onDisk -> name + '?' + onDisk.getSignature()).orElse("");
  }

  /** Requests a reopen if the scrub read other contents than the rows were derived from. */
  synchronized void recordScrubResult(FileChecksums result) {
    if (differs(mappedChecksums, result) || differs(diskChecksums, result)) {
      requestReopen();
    }
    diskChecksums = result;
  }

  /** Requests a reopen if the mapped contents have changed since their checksums were computed. */
  public void detectChange() throws IOException {
    if (differs(getMappedChecksums(), FileChecksums.computeChecksums(createInput()))) {
      requestReopen();
    }
  }

  private static boolean differs(@Nullable FileChecksums known, FileChecksums current) {
    return known != null && !known.getSignature().equals(current.getSignature());
  }

  void requestReopen() {
    needsReopen = true;
  }

  public boolean needsReopen() {
    return needsReopen;
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public void close() throws IOException {
    isClosed = true;
    input.close();
  }
}
