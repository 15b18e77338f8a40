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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ObjLongConsumer;

/**
 * The latest versions of source shards that the copy has replaced with a later entry of another
 * shard. They are saved, because source agents forget the order of old entries. A version is
 * identified by its history and position, so it outlives the view's projection. One thread.
 */
final class OverwrittenVersions {
  /** The entry that has overwritten the versions of a key. */
  record Successor(int shard, long position) {}

  private static final int FORMAT_VERSION = 2;
  private static final int POSITION = 0;
  private static final int FINGERPRINT = 1;
  private static final int SUCCESSOR_SHARD = 1;

  /** 1 if the successor's shard has begun a new history, which may lack that entry. */
  private static final int IS_UNVERIFIED = 2;

  private final CheckpointFile file;

  /** Has format version 1, which lacks history IDs, and is valid for one projection. */
  private final CheckpointFile version1File;

  private final Map<Integer, String> historyIdsByShard = new HashMap<>();
  private final Map<Integer, KeyTable> versionsByShard = new HashMap<>();
  private final KeyTable successors = new KeyTable(3);
  private long changeCount;

  OverwrittenVersions(CheckpointDirectory directory, String view, long projectionFingerprint) {
    file = directory.openFileByBinding("overwritten", view);
    version1File = directory.openFileByBinding("overwritten", view + "/" + projectionFingerprint);
  }

  /**
   * Forgets the versions of {@code shard} if they are of another history, and returns their keys
   * and those whose successor is of that history.
   */
  List<KeyId> changeHistory(int shard, String historyId) {
    String previousId = historyIdsByShard.put(shard, historyId);
    List<KeyId> keys = new ArrayList<>();
    if (!historyId.equals(previousId) && versionsByShard.containsKey(shard)) {
      changeCount++;
      if (previousId != null) {
        forEachVersion(shard, (key, _) -> keys.add(key));
        keys.forEach(key -> removeVersion(key, shard));
      }
    }
    if (previousId != null && !historyId.equals(previousId)) {
      for (long slot = successors.findNextSlot(0);
          slot != NO_SLOT;
          slot = successors.findNextSlot(slot + 1)) {
        if (successors.getColumn(slot, SUCCESSOR_SHARD) == shard) {
          successors.setColumn(slot, IS_UNVERIFIED, 1);
          keys.add(new KeyId(successors.getKeyHigh(slot), successors.getKeyLow(slot)));
          changeCount++;
        }
      }
    }
    return keys;
  }

  void setSuccessor(KeyId key, Successor successor) {
    long slot = successors.findOrInsertSlot(key.high(), key.low());
    successors.setColumn(slot, POSITION, successor.position());
    successors.setColumn(slot, SUCCESSOR_SHARD, successor.shard());
    successors.setColumn(slot, IS_UNVERIFIED, 0);
    changeCount++;
  }

  Optional<Successor> findUnverifiedSuccessor(KeyId key) {
    long slot = successors.findSlot(key.high(), key.low());
    return findSuccessor(key).filter(_ -> successors.getColumn(slot, IS_UNVERIFIED) != 0);
  }

  Optional<Successor> findSuccessor(KeyId key) {
    long slot = successors.findSlot(key.high(), key.low());
    return slot == NO_SLOT
        ? Optional.empty()
        : Optional.of(
            new Successor(
                (int) successors.getColumn(slot, SUCCESSOR_SHARD),
                successors.getColumn(slot, POSITION)));
  }

  void addVersion(KeyId key, KeyHolder holder) {
    KeyTable versions = versionsByShard.computeIfAbsent(holder.shard(), _ -> new KeyTable(2));
    long slot = versions.findOrInsertSlot(key.high(), key.low());
    if (versions.getColumn(slot, POSITION) == holder.position()
        && versions.getColumn(slot, FINGERPRINT) == holder.fingerprint()) {
      return;
    }
    versions.setColumn(slot, POSITION, holder.position());
    versions.setColumn(slot, FINGERPRINT, holder.fingerprint());
    changeCount++;
  }

  void removeVersion(KeyId key, int shard) {
    KeyTable versions = requireNonNull(versionsByShard.get(shard));
    versions.removeSlot(versions.findSlot(key.high(), key.low()));
    long successorSlot = successors.findSlot(key.high(), key.low());
    if (successorSlot != NO_SLOT && listShards(key).isEmpty()) {
      successors.removeSlot(successorSlot);
    }
    changeCount++;
  }

  List<Integer> listShards(KeyId key) {
    return versionsByShard.entrySet().stream()
        .filter(entry -> entry.getValue().findSlot(key.high(), key.low()) != NO_SLOT)
        .map(Map.Entry::getKey)
        .toList();
  }

  boolean containsKey(KeyId key, int shard) {
    KeyTable versions = versionsByShard.get(shard);
    return versions != null && versions.findSlot(key.high(), key.low()) != NO_SLOT;
  }

  /** Returns whether the latest version of {@code holder} is overwritten. */
  boolean containsVersion(KeyId key, KeyHolder holder) {
    KeyTable versions = versionsByShard.get(holder.shard());
    long slot = versions == null ? NO_SLOT : versions.findSlot(key.high(), key.low());
    return versions != null
        && slot != NO_SLOT
        && versions.getColumn(slot, POSITION) == holder.position();
  }

  /** Returns whether the version of {@code holder}, or a later one of its shard, is overwritten. */
  boolean coversVersion(KeyId key, KeyHolder holder) {
    KeyTable versions = versionsByShard.get(holder.shard());
    long slot = versions == null ? NO_SLOT : versions.findSlot(key.high(), key.low());
    return versions != null
        && slot != NO_SLOT
        && versions.getColumn(slot, POSITION) >= holder.position();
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
    if (!loadFile(file) && loadFile(version1File)) {
      changeCount++;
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
    version1File.close();
  }

  private boolean loadFile(CheckpointFile saved) {
    boolean isLoaded = saved.load(this::readVersions);
    if (!isLoaded) {
      versionsByShard.clear();
      historyIdsByShard.clear();
      successors.clear();
    }
    return isLoaded;
  }

  private void readVersions(CheckpointInput input) throws IOException {
    int version = input.readInt();
    CheckpointInput.checkValue(
        version == 1 || version == FORMAT_VERSION, "format version", version);
    for (long remaining = input.readCount(Long.BYTES); remaining > 0; remaining--) {
      versionsByShard.computeIfAbsent(input.readInt(), _ -> new KeyTable(2)).readCheckpoint(input);
    }
    for (long remaining = version == 1 ? 0 : input.readCount(Integer.BYTES);
        remaining > 0;
        remaining--) {
      historyIdsByShard.put(input.readInt(), input.readUTF());
    }
    if (version > 1) {
      successors.readCheckpoint(input);
    }
  }

  private void writeVersions(CheckpointOutput output) throws IOException {
    output.writeInt(FORMAT_VERSION);
    output.writeLong(versionsByShard.size());
    for (Map.Entry<Integer, KeyTable> entry : versionsByShard.entrySet()) {
      output.writeInt(entry.getKey());
      entry.getValue().writeCheckpoint(output);
    }
    output.writeLong(historyIdsByShard.size());
    for (Map.Entry<Integer, String> entry : historyIdsByShard.entrySet()) {
      output.writeInt(entry.getKey());
      output.writeUTF(entry.getValue());
    }
    successors.writeCheckpoint(output);
  }
}
