package dev.catchup.testbed.checker.truth;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.io.BinIO;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One shard's committed entries without their contents, and the final contents of its copies.
 * Entries are addressed by index, because positions may be sparse.
 *
 * <p>A <em>version</em> stands for the content of a key under one projection: it is the index of
 * the key's first entry with that content, {@link #ABSENT} or {@link #FOREIGN}.
 *
 * @param keyIds for each entry, an index into {@code keys}
 * @param earliestCommitTimes for each entry, a lower bound of its commit time; non-decreasing
 * @param latestCommitTimes for each entry, an upper bound of its commit time; non-decreasing
 * @param finalDifferences by view, the keys that its store did not hold at their last version
 * @param readErrors by view, why its store could not be read at the end of the run
 */
public record ShardLog(
    LongArrayList positions,
    IntArrayList keyIds,
    LongArrayList earliestCommitTimes,
    LongArrayList latestCommitTimes,
    RemovalTimes removalTimes,
    Map<Projection, IntArrayList> versions,
    List<String> keys,
    Map<String, Map<String, Integer>> finalDifferences,
    Map<String, String> readErrors)
    implements Serializable {
  /** The version of a key without rows. */
  public static final int ABSENT = -1;

  /** The version of rows that equal no entry of their key. */
  public static final int FOREIGN = -2;

  public static ShardLog readFile(Path directory, int shard) throws IOException {
    try {
      return (ShardLog) BinIO.loadObject(resolveFile(directory, shard).toFile());
    } catch (ClassNotFoundException e) {
      throw new IOException("file has another format: " + resolveFile(directory, shard), e);
    }
  }

  public void writeFile(Path directory, int shard) throws IOException {
    Path file = resolveFile(directory, shard);
    Files.createDirectories(file.getParent());
    BinIO.storeObject(this, file.toFile());
  }

  public int countEntries() {
    return positions.size();
  }

  /** A tombstone is the only entry that leaves the whole document absent. */
  boolean isTombstone(int entry) {
    return Objects.requireNonNull(versions.get(Projection.WHOLE_DOCUMENT)).getInt(entry) == ABSENT;
  }

  /** Returns the index of the last entry at or below {@code position}, or -1. */
  public int findIndex(long position) {
    if (position >= 0
        && position < countEntries()
        && positions.getLong((int) position) == position) {
      return (int) position;
    }
    return SortedSearch.findFirst(countEntries(), index -> positions.getLong(index) > position) - 1;
  }

  /** Returns the highest position that may have been committed at {@code time}, or -1. */
  public long findHighestHead(long time) {
    return findHead(earliestCommitTimes, time);
  }

  /** Returns the highest position that was certainly committed at {@code time}, or -1. */
  public long findLowestHead(long time) {
    return findHead(latestCommitTimes, time);
  }

  private long findHead(LongArrayList commitTimes, long time) {
    int count = SortedSearch.findFirst(countEntries(), index -> commitTimes.getLong(index) > time);
    return count == 0 ? -1 : positions.getLong(count - 1);
  }

  private static Path resolveFile(Path directory, int shard) {
    return directory.resolve("shards-v2").resolve(shard + ".bin");
  }
}
