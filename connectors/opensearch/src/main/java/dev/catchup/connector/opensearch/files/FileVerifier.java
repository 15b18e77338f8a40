package dev.catchup.connector.opensearch.files;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/** One pass over the segment files of a Lucene index, each of which ends with its CRC-32. */
public final class FileVerifier {
  private static final int FOOTER_MAGIC = 0xC02893E8;

  /** The magic number, the ID of the algorithm, and the checksum of all that precedes it. */
  private static final int FOOTER_BYTE_COUNT = 16;

  private static final int BUFFER_BYTE_COUNT = 256 << 10;

  /**
   * A segment's other files precede its {@code .si}. Those of deletes and updates have a
   * generation.
   */
  private static final Pattern MAY_BE_UNFINISHED =
      Pattern.compile(".*\\.(si|tmp)|_[0-9a-z]+_[0-9a-z]+[._].*");

  /** A file and the checksum of its present content, which is -1 if it is lost or has no footer. */
  public record DamagedFile(String name, long checksum) {
    /** Returns whether the damage may be confined to the documents' {@code _source}. */
    public boolean mayBeInSource() {
      return checksum >= 0 && (name.endsWith(".cfs") || name.endsWith(".fdt"));
    }
  }

  private record SizedFile(Path path, long byteCount) {}

  private final Queue<SizedFile> files = new ArrayDeque<>();
  private final Set<DamagedFile> damagedFiles = new HashSet<>();

  private final CRC32 checksum = new CRC32();
  private final long totalByteCount;
  private long offset;

  public FileVerifier(Path directory) throws IOException {
    List<String> names;
    try (Stream<Path> paths = Files.list(directory)) {
      names = paths.map(path -> path.getFileName().toString()).toList();
    }
    Set<String> finishedSegments =
        names.stream()
            .filter(name -> name.endsWith(".si"))
            .map(FileVerifier::parseSegmentName)
            .collect(Collectors.toSet());
    for (String name : names) {
      if (finishedSegments.contains(parseSegmentName(name))) {
        Path path = directory.resolve(name);
        files.add(new SizedFile(path, path.toFile().length()));
      }
    }
    CommitFiles.listLostNames(directory)
        .forEach(name -> damagedFiles.add(new DamagedFile(name, -1)));
    totalByteCount = files.stream().mapToLong(SizedFile::byteCount).sum();
  }

  public long getTotalByteCount() {
    return totalByteCount;
  }

  public boolean isComplete() {
    return files.isEmpty();
  }

  /** Returns the files whose content differs from their checksum, or that are lost. */
  public Set<DamagedFile> getDamagedFiles() {
    return damagedFiles;
  }

  /** Returns the number of bytes that it has read. */
  public long verifyBytes(long maxByteCount) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTE_COUNT);
    long byteCount = 0;
    while (byteCount < maxByteCount && !files.isEmpty()) {
      try (FileChannel channel = FileChannel.open(files.element().path())) {
        byteCount += verifyPart(channel, buffer, maxByteCount - byteCount);
      } catch (NoSuchFileException _) {
        // A merge has replaced it, and has verified it first.
        finishFile();
      }
    }
    return byteCount;
  }

  private long verifyPart(FileChannel channel, ByteBuffer buffer, long maxByteCount)
      throws IOException {
    SizedFile file = files.element();
    String name = file.path().getFileName().toString();
    ByteBuffer footer = ByteBuffer.allocate(FOOTER_BYTE_COUNT);
    if (file.byteCount() < FOOTER_BYTE_COUNT
        || channel.read(footer, file.byteCount() - FOOTER_BYTE_COUNT) < FOOTER_BYTE_COUNT
        || footer.getInt(0) != FOOTER_MAGIC) {
      if (!MAY_BE_UNFINISHED.matcher(name).matches()) {
        damagedFiles.add(new DamagedFile(name, -1));
      }
      finishFile();
      return 0;
    }
    long start = offset;
    long end = file.byteCount() - Long.BYTES;
    while (offset < end && offset - start < maxByteCount) {
      int readCount =
          channel.read(
              buffer.clear().limit((int) Math.min(BUFFER_BYTE_COUNT, end - offset)), offset);
      checksum.update(buffer.flip());
      offset = readCount < 0 ? end : offset + readCount;
    }
    long byteCount = offset - start;
    if (offset == end) {
      if (footer.getLong(Long.BYTES) != checksum.getValue()) {
        damagedFiles.add(new DamagedFile(name, checksum.getValue()));
      }
      finishFile();
    }
    return byteCount;
  }

  private static String parseSegmentName(String fileName) {
    return fileName.replaceFirst("^(_[0-9a-z]+)[._].*", "$1");
  }

  private void finishFile() {
    files.remove();
    checksum.reset();
    offset = 0;
  }
}
