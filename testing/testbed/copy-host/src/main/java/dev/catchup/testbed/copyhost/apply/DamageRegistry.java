package dev.catchup.testbed.copyhost.apply;

import static dev.catchup.testbed.common.copyhost.CopyHostJson.MAPPER;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.testbed.common.events.Damage;
import dev.catchup.testbed.copyhost.store.BitFlip;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one view that faults have damaged, so that a repair knows what to rewrite. An
 * append-only file keeps them across a restart. Thread-safe.
 */
public final class DamageRegistry implements Closeable {
  private final Map<Integer, Map<String, Entry>> entriesByShard = new ConcurrentHashMap<>();
  private final OutputStream output;

  /**
   * The state of a key that is or was damaged.
   *
   * @param position the newest damaged position; a repair scans from it, and only an entry at or
   *     after it overwrites the damage
   * @param skipFaultId the fault that drops every write of the key, or {@link Damage#NO_FAULT}
   */
  public record Entry(
      int shard,
      String key,
      boolean isDamaged,
      long position,
      int skipFaultId,
      @Nullable BitFlip flip) {}

  public DamageRegistry(Path file) throws IOException {
    if (Files.exists(file)) {
      String text = Files.readString(file);
      // A kill may have truncated the last line.
      String completeLines = text.substring(0, text.lastIndexOf('\n') + 1);
      completeLines.lines().forEach(line -> indexEntry(MAPPER.readValue(line, Entry.class)));
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        channel.truncate(completeLines.getBytes(UTF_8).length);
      }
    }
    output = new BufferedOutputStream(new FileOutputStream(file.toFile(), true));
  }

  /** Returns every key of {@code shard} that was ever damaged. */
  public Map<String, Entry> getEntries(int shard) {
    return Collections.unmodifiableMap(entriesByShard.getOrDefault(shard, Map.of()));
  }

  public List<Entry> listDamaged(int shard) {
    return getEntries(shard).values().stream().filter(Entry::isDamaged).toList();
  }

  public List<BitFlip> listFlips() {
    return entriesByShard.values().stream()
        .flatMap(entries -> entries.values().stream())
        .flatMap(entry -> Stream.ofNullable(entry.flip()))
        .toList();
  }

  /** Adds to the damage that the key already has. */
  public synchronized void recordDamage(
      int shard, String key, long position, int skipFaultId, @Nullable BitFlip flip)
      throws IOException {
    Entry previous = getEntries(shard).get(key);
    if (previous == null || !previous.isDamaged()) {
      appendEntry(new Entry(shard, key, true, position, skipFaultId, flip));
      return;
    }
    appendEntry(
        new Entry(
            shard,
            key,
            true,
            Math.max(position, previous.position()),
            Math.max(skipFaultId, previous.skipFaultId()),
            flip == null ? previous.flip() : flip));
  }

  public synchronized void recordRepair(int shard, String key) throws IOException {
    if (getEntries(shard).containsKey(key)) {
      appendEntry(new Entry(shard, key, false, -1, Damage.NO_FAULT, null));
    }
  }

  public synchronized void flush() throws IOException {
    output.flush();
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }

  private void appendEntry(Entry entry) throws IOException {
    indexEntry(entry);
    output.write(MAPPER.writeValueAsBytes(entry));
    output.write('\n');
  }

  private void indexEntry(Entry entry) {
    entriesByShard
        .computeIfAbsent(entry.shard(), _ -> new ConcurrentHashMap<>())
        .put(entry.key(), entry);
  }
}
