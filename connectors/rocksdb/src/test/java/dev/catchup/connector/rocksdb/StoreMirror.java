package dev.catchup.connector.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.rocksdb.follow.EntryListener;
import dev.catchup.connector.rocksdb.follow.ReaderCheckpoint;
import dev.catchup.connector.rocksdb.follow.StoreFollower;
import dev.catchup.connector.rocksdb.key.Bytes;
import dev.catchup.connector.rocksdb.key.KeyLayout;
import dev.catchup.connector.rocksdb.key.KeySpace;
import dev.catchup.connector.rocksdb.scrub.Scrubber;
import dev.catchup.spi.copy.Scrub;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Follows a database, and holds the delivered entries as text. */
final class StoreMirror implements EntryListener, Closeable {
  static final int SHARD_COUNT = 4;

  final List<Integer> resetShards = new ArrayList<>();
  final List<Integer> damagedShards = new ArrayList<>();
  long entryCallCount;

  /** Runs within a read, before each delivered put. */
  Runnable putListener = () -> {};

  private final Map<Integer, Map<String, String>> entriesByShard = new HashMap<>();
  private final Path directory;
  private final Path diskDirectory;
  private StoreFollower follower;
  private Scrubber scrubber;
  private long maxScanEntryCount;

  StoreMirror(Path directory) throws IOException {
    this(directory, directory);
  }

  StoreMirror(Path directory, Path diskDirectory) throws IOException {
    this.directory = directory;
    this.diskDirectory = diskDirectory;
    open(null);
  }

  /** Reads once and returns all entries. The counters then describe that read. */
  Map<String, String> readEntries() throws IOException {
    resetShards.clear();
    damagedShards.clear();
    entryCallCount = 0;
    if (maxScanEntryCount > 0) {
      follower.readChanges(this, maxScanEntryCount);
    } else {
      follower.readChanges(this);
    }
    Map<String, String> entries = new TreeMap<>();
    entriesByShard.values().forEach(entries::putAll);
    return entries;
  }

  void limitScanSteps(long entryCount) {
    maxScanEntryCount = entryCount;
  }

  List<Integer> listPendingShards() {
    return follower.listPendingShards();
  }

  boolean hasOnlyUnselectedKeys() throws IOException {
    readEntries();
    return follower.hasOnlyUnselectedKeys();
  }

  void releaseDeletedFiles() throws IOException {
    follower.releaseDeletedFiles();
  }

  boolean hasOpenLogs() {
    return follower.getIdentity() != null;
  }

  void scrubNextFile() throws IOException {
    scrubber.scrubFiles(1);
  }

  void completePacedScrubPass(double bytesPerSecond) throws IOException {
    assertThat(scrubber.scrubFiles(Long.MAX_VALUE, bytesPerSecond).isPassComplete()).isTrue();
  }

  long completeScrubPass() throws IOException {
    Scrub.Step step = scrubber.scrubFiles(Long.MAX_VALUE);
    assertThat(step.isPassComplete()).isTrue();
    return step.readByteCount();
  }

  byte[] suspend() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ReaderCheckpoint.write(follower.createCheckpoint(Map.of()), new DataOutputStream(output));
    close();
    return output.toByteArray();
  }

  void resume(byte[] checkpoint) throws IOException {
    open(ReaderCheckpoint.read(new DataInputStream(new ByteArrayInputStream(checkpoint))));
  }

  void reopen() throws IOException {
    close();
    open(null);
  }

  @Override
  public void resetShard(int shard) {
    resetShards.add(shard);
    entriesByShard.put(shard, new HashMap<>());
  }

  @Override
  public void markEntriesUnreadable(int shard) {
    damagedShards.add(shard);
  }

  @Override
  public void putEntry(int shard, Bytes key, Bytes value) {
    putListener.run();
    entryCallCount++;
    entriesByShard.get(shard).put(key.decodeText(), value.decodeText());
  }

  @Override
  public void deleteEntry(int shard, Bytes key) {
    entryCallCount++;
    entriesByShard.get(shard).remove(key.decodeText());
  }

  @Override
  public void close() throws IOException {
    follower.close();
  }

  private void open(@Nullable ReaderCheckpoint checkpoint) throws IOException {
    KeySpace keySpace =
        new KeySpace(
            new KeyLayout("key_layout", "d/{shard}/{key}"),
            new KeyLayout("watermark_key", "w/{shard}"),
            IntStream.range(0, SHARD_COUNT).boxed().collect(Collectors.toSet()),
            new byte[0]);
    scrubber = new Scrubber(directory, diskDirectory, keySpace);
    follower = new StoreFollower(directory, keySpace, scrubber, checkpoint);
  }
}
