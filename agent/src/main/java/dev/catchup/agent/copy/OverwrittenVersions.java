package dev.catchup.agent.copy;

import static dev.catchup.core.index.KeyTable.NO_SLOT;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import dev.catchup.agent.checkpoint.CheckpointDirectory;
import dev.catchup.agent.checkpoint.CheckpointFile;
import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.index.KeyTable;
import dev.catchup.core.placement.KeyHolder;
import dev.catchup.spi.KeyId;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;

/**
 * The latest versions of source shards that the copy has replaced with a later entry of another
 * shard. They are saved, because source agents forget the order of old entries. One thread.
 */
final class OverwrittenVersions {
  private static final int FORMAT_VERSION = 1;
  private static final int POSITION = 0;
  private static final int FINGERPRINT = 1;

  private final CheckpointFile file;
  private final Map<Integer, KeyTable> versionsByShard = new HashMap<>();
  private long changeCount;

  OverwrittenVersions(CheckpointFile file) {
    this.file = file;
  }

  void addVersion(KeyId key, KeyHolder holder) {
    KeyTable versions = versionsByShard.computeIfAbsent(holder.shard(), _ -> new KeyTable(2));
    long slot = versions.findOrInsertSlot(key.high(), key.low());
    versions.setColumn(slot, POSITION, holder.position());
    versions.setColumn(slot, FINGERPRINT, holder.fingerprint());
    changeCount++;
  }

  void removeVersion(KeyId key, int shard) {
    KeyTable versions = requireNonNull(versionsByShard.get(shard));
    versions.removeSlot(versions.findSlot(key.high(), key.low()));
    changeCount++;
  }

  List<Integer> listShards(KeyId key) {
    return versionsByShard.entrySet().stream()
        .filter(entry -> entry.getValue().findSlot(key.high(), key.low()) != NO_SLOT)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns whether the latest version of {@code holder} is overwritten. */
  boolean containsVersion(KeyId key, KeyHolder holder) {
    KeyTable versions = versionsByShard.get(holder.shard());
    long slot = versions == null ? NO_SLOT : versions.findSlot(key.high(), key.low());
    return versions != null
        && slot != NO_SLOT
        && versions.getColumn(slot, POSITION) == holder.position()
        && versions.getColumn(slot, FINGERPRINT) == holder.fingerprint();
  }

  /** Passes the key and the fingerprint of each version of {@code shard} to {@code consumer}. */
  void forEachVersion(int shard, ObjLongConsumer<KeyId> consumer) {
    KeyTable versions = versionsByShard.get(shard);
    if (versions != null) {
      for (long slot = versions.findNextSlot(0);
          slot != NO_SLOT;
          slot = versions.findNextSlot(slot + 1)) {
        consumer.accept(
            new KeyId(versions.getKeyHigh(slot), versions.getKeyLow(slot)),
            versions.getColumn(slot, FINGERPRINT));
      }
    }
  }

  /** Loads the saved versions of {@code shards}. */
  void restoreVersions(Set<Integer> shards) {
    if (!file.load(this::readVersions)) {
      versionsByShard.clear();
    }
    versionsByShard.keySet().retainAll(shards);
  }

  void writeIfDue(Duration interval) {
    writeIfChanged(
        Comparators.max(interval, CheckpointDirectory.computeWriteDuration(file.getByteCount())));
  }

  private void writeIfChanged(Duration interval) {
    if (changeCount > 0 && file.isDue(changeCount, interval) && file.append(this::writeVersions)) {
      file.startCommit(changeCount);
    }
  }

  void close() {
    file.waitForCommit();
    writeIfChanged(Duration.ZERO);
    file.close();
  }

  private void readVersions(CheckpointInput input) throws IOException {
    int version = input.readInt();
    CheckpointInput.checkValue(version == FORMAT_VERSION, "format version", version);
    for (long remaining = input.readCount(Long.BYTES); remaining > 0; remaining--) {
      versionsByShard.computeIfAbsent(input.readInt(), _ -> new KeyTable(2)).readCheckpoint(input);
    }
  }

  private void writeVersions(CheckpointOutput output) throws IOException {
    output.writeInt(FORMAT_VERSION);
    output.writeLong(versionsByShard.size());
    for (Map.Entry<Integer, KeyTable> entry : versionsByShard.entrySet()) {
      output.writeInt(entry.getKey());
      entry.getValue().writeCheckpoint(output);
    }
  }
}
