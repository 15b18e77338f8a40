package dev.catchup.connector.rocksdb.scrub;

import dev.catchup.connector.support.pacing.ReadSizer;
import dev.catchup.connector.rocksdb.key.KeyRange;
import dev.catchup.connector.rocksdb.key.KeySpace;
import dev.catchup.connector.rocksdb.log.LogFile;
import dev.catchup.connector.rocksdb.log.LogPosition;
import dev.catchup.connector.rocksdb.log.LogReader;
import dev.catchup.connector.rocksdb.log.ManifestTailer;
import dev.catchup.connector.rocksdb.log.TableFile;
import dev.catchup.connector.rocksdb.scrub.DamageLog.WalExtent;
import dev.catchup.connector.rocksdb.table.TableReader;
import dev.catchup.connector.support.file.DirectIo;
import dev.catchup.connector.support.file.FileScan;
import dev.catchup.connector.support.file.ScrubQueue;
import dev.catchup.spi.copy.Scrub;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies live SST files and unflushed WAL files against the engine's checksums, file by file. */
public final class Scrubber {
  /** What the smallest reads deliver on a local disk; see journal/copy-write-latency.md. */
  public static final double PREFERRED_BYTES_PER_SECOND = 256 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  /** Bounds the delay of a report, and the burst beyond the I/O budget. */
  private static final long MAX_LOOKAHEAD_BYTE_COUNT = 1L << 30;

  /**
   * A file that failed verification.
   *
   * @param checksums tells further damage from the damage that is already reported
   * @param servedRanges unreadable through the page cache
   * @param diskRanges unreadable on disk, if the page cache holds other bytes
   */
  private record Damage(
      TableFile file,
      FileScan.Checksums checksums,
      List<KeyRange> servedRanges,
      List<KeyRange> diskRanges) {
    Set<KeyRange> getUnreadableRanges() {
      return Stream.concat(servedRanges.stream(), diskRanges.stream()).collect(Collectors.toSet());
    }
  }

  /** Verifies a file, and returns the number of bytes read. */
  private interface FileCheck {
    long verifyFile() throws IOException;
  }

  /** The engine's own checks cannot be interrupted. */
  private record WholeFileTask(long byteCount, FileCheck check) implements ScrubQueue.Task {
    @Override
    public long getByteCount() {
      return byteCount;
    }

    @Override
    public long verifyBytes(long maxByteCount) throws IOException {
      return check.verifyFile();
    }

    @Override
    public boolean isComplete() {
      return true;
    }
  }

  private final Path directory;
  private final Path diskDirectory;
  private final KeySpace keySpace;
  private final DamageLog damageLog = new DamageLog();
  private final List<KeyRange> unpublishedRanges = new ArrayList<>();
  private final ScrubQueue queue = new ScrubQueue(this::planPass);
  private final Map<Long, Damage> damageByFileNumber = new HashMap<>();

  /** For each file, its checksum when the engine found it intact. SST files never change. */
  private final Map<TableFile, Long> intactChecksumsByFile = new HashMap<>();

  private final ReadSizer readSizer = new ReadSizer(FileScan.BLOCK_SIZE, FileScan.BUFFER_SIZE);

  /** That of the present step. */
  private int readSize;

  private volatile boolean hasCompletedPass;

  public Scrubber(Path directory, KeySpace keySpace) {
    this(directory, directory, keySpace);
  }

  /** Makes the direct reads in {@code diskDirectory}, so that a test can make them differ. */
  public Scrubber(Path directory, Path diskDirectory, KeySpace keySpace) {
    this.keySpace = keySpace;
    this.directory = directory;
    this.diskDirectory = diskDirectory;
  }

  public DamageLog getDamageLog() {
    return damageLog;
  }

  public Path getDiskDirectory() {
    return diskDirectory;
  }

  /** Completes the first pass on the caller's thread, unless it is complete. */
  public void completeFirstPass() throws IOException {
    while (!hasCompletedPass) {
      scrubFiles(1);
    }
  }

  /** Verifies whole files until {@code maxByteCount} is reached or the pass is complete. */
  public synchronized Scrub.Step scrubFiles(long maxByteCount) throws IOException {
    readSize = FileScan.BUFFER_SIZE;
    return runStep(maxByteCount);
  }

  /** Uses the smallest reads that reach {@code bytesPerSecond}; a writer's sync waits for one. */
  public synchronized Scrub.Step scrubFiles(long maxByteCount, double bytesPerSecond)
      throws IOException {
    readSize = readSizer.getByteCount();
    long startNanos = System.nanoTime();
    Scrub.Step step = runStep(maxByteCount);
    readSizer.recordStep(step.readByteCount(), System.nanoTime() - startNanos, bytesPerSecond);
    return step;
  }

  private Scrub.Step runStep(long maxByteCount) throws IOException {
    Scrub.Step step = queue.scrubStorage(maxByteCount);
    if (step.isPassComplete()) {
      publishDiskRanges();
      damageLog.completePass(
          damageByFileNumber.values().stream().map(damage -> damage.file.keyRange()).toList());
      hasCompletedPass = true;
    }
    return step;
  }

  /**
   * A changed range causes a scan of its shards, which takes seconds for a large one. Their other
   * files are verified first, so that one scan covers all damage. They stay in the queue, or their
   * next check would be late. Returns the number of bytes read.
   */
  private long publishChangedRanges(List<TableFile> pendingTables) throws IOException {
    if (unpublishedRanges.isEmpty()) {
      return 0;
    }
    BitSet shards = new BitSet();
    unpublishedRanges.forEach(range -> shards.or(keySpace.findOverlappingShards(range)));
    long readByteCount = 0;
    try {
      for (TableFile file : pendingTables) {
        if (readByteCount < MAX_LOOKAHEAD_BYTE_COUNT
            && keySpace.findOverlappingShards(file.keyRange()).intersects(shards)) {
          readByteCount += scrubTable(file);
        }
      }
    } finally {
      publishDiskRanges();
      damageLog.addChangedRanges(unpublishedRanges);
      unpublishedRanges.clear();
    }
    return readByteCount;
  }

  private void publishDiskRanges() {
    damageLog.setDiskRanges(
        damageByFileNumber.values().stream()
            .flatMap(damage -> damage.diskRanges.stream())
            .toList());
  }

  private List<WholeFileTask> planPass() throws IOException {
    List<TableFile> liveFiles = readLiveFiles();
    Set<Long> liveNumbers = liveFiles.stream().map(TableFile::number).collect(Collectors.toSet());
    damageByFileNumber.keySet().retainAll(liveNumbers);
    intactChecksumsByFile.keySet().retainAll(Set.copyOf(liveFiles));
    List<WholeFileTask> tasks = new ArrayList<>();
    for (WalExtent extent : damageLog.getWalExtents()) {
      tasks.add(new WholeFileTask(extent.end().offset(), () -> scrubWal(extent)));
    }
    // A fixed order keeps the interval between two checks of a file close to the pass duration.
    List<TableFile> tables =
        liveFiles.stream().sorted(Comparator.comparingLong(TableFile::number)).toList();
    for (int i = 0; i < tables.size(); i++) {
      TableFile file = tables.get(i);
      List<TableFile> laterTables = tables.subList(i + 1, tables.size());
      tasks.add(
          new WholeFileTask(
              file.size(), () -> scrubTable(file) + publishChangedRanges(laterTables)));
    }
    return tasks;
  }

  /** Reads the whole MANIFEST, which also verifies it. */
  private List<TableFile> readLiveFiles() throws IOException {
    LogPosition position = damageLog.getManifestPosition();
    try (ManifestTailer manifest = new ManifestTailer(directory)) {
      // Zeros look like the end of the file, which would leave the later SST files unverified.
      if (position != null
          && position.fileNumber() == manifest.getPosition().fileNumber()
          && !manifest.resumeAt(position)) {
        throw new IOException(
            "the MANIFEST of %s has lost edits before offset %d"
                .formatted(directory, position.offset()));
      }
      manifest.readChanges(change -> {});
      return manifest.getLiveFiles();
    }
  }

  private long scrubWal(WalExtent extent) throws IOException {
    try (LogFile file = LogFile.open(extent.path(), extent.end().fileNumber())) {
      if (!new LogReader(file).skipTo(extent.end())) {
        damageLog.addChangedWalExtent(extent);
      }
      return extent.end().offset();
    } catch (NoSuchFileException e) {
      return 0; // The file was flushed.
    }
  }

  private long scrubTable(TableFile file) throws IOException {
    Path path = directory.resolve(file.getName());
    try {
      Path diskPath = diskDirectory.resolve(file.getName());
      FileScan scan =
          new FileScan(
              path, _ -> DirectIo.openChannel(diskPath), 0, Files.size(diskPath), CRC32C::new);
      scan.setReadSize(readSize);
      scan.readBytes(Long.MAX_VALUE);
      FileScan.Checksums checksums = scan.getChecksums();
      Damage known = damageByFileNumber.get(file.number());
      long intactChecksum = findIntactChecksum(file, checksums);
      if (checksums.served() == intactChecksum && checksums.disk() == intactChecksum) {
        updateDamage(file, null);
      } else if (known == null || !known.checksums.equals(checksums)) {
        updateDamage(file, describeDamage(file, checksums, intactChecksum));
      }
      return file.size();
    } catch (NoSuchFileException e) {
      return 0; // A compaction verified and replaced the file, or the reader reports its loss.
    }
  }

  /** Returns -1 if the file was never intact. Another valid file passes only the engine's check. */
  private long findIntactChecksum(TableFile file, FileScan.Checksums checksums) throws IOException {
    Path path = directory.resolve(file.getName());
    if (!intactChecksumsByFile.containsKey(file)
        && checksums.byteCount() == file.size()
        && (checksums.differ() ? TableReader.isIntact(path, false) : isIntact(path))) {
      intactChecksumsByFile.put(file, checksums.served());
    }
    return intactChecksumsByFile.getOrDefault(file, -1L);
  }

  private Damage describeDamage(TableFile file, FileScan.Checksums checksums, long intactChecksum)
      throws IOException {
    List<KeyRange> servedRanges =
        checksums.served() == intactChecksum ? List.of() : locateDamage(file, directory, false);
    List<KeyRange> diskRanges =
        checksums.differ() && checksums.disk() != intactChecksum
            ? locateDamage(file, diskDirectory, true)
            : List.of();
    Path path = directory.resolve(file.getName());
    if (Files.notExists(path)) {
      throw new NoSuchFileException(path.toString());
    }
    LOG.warn("SST file failed checksum verification: {}", path);
    return new Damage(file, checksums, servedRanges, diskRanges);
  }

  private static List<KeyRange> locateDamage(TableFile file, Path parent, boolean usesDirectIo)
      throws IOException {
    List<KeyRange> ranges =
        TableReader.readKeys(
            parent.resolve(file.getName()), usesDirectIo, file.keyRange(), _ -> {});
    // Damage outside the data blocks can affect any key of the file.
    return ranges.isEmpty() ? List.of(file.keyRange()) : ranges;
  }

  private void updateDamage(TableFile file, @Nullable Damage damage) {
    Damage previous =
        damage == null
            ? damageByFileNumber.remove(file.number())
            : damageByFileNumber.put(file.number(), damage);
    Set<KeyRange> oldRanges = previous == null ? Set.of() : previous.getUnreadableRanges();
    Set<KeyRange> newRanges = damage == null ? Set.of() : damage.getUnreadableRanges();
    // Scanning known damage again with each new flip would take quadratic time.
    List<KeyRange> changedRanges =
        Stream.concat(oldRanges.stream(), newRanges.stream())
            .filter(range -> oldRanges.contains(range) != newRanges.contains(range))
            .toList();
    unpublishedRanges.addAll(changedRanges.isEmpty() ? newRanges : changedRanges);
  }

  /** Direct I/O keeps a file out of the page cache, unless it is there already. */
  private static boolean isIntact(Path path) throws IOException {
    try {
      return TableReader.isIntact(path, !isInPageCache(path));
    } catch (IOException _) {
      // The file system may lack direct I/O. Any other failure occurs again without it.
      return TableReader.isIntact(path, false);
    }
  }

  private static boolean isInPageCache(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path);
        Arena arena = Arena.ofConfined()) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena).isLoaded();
    }
  }
}
