package dev.catchup.testbed.checker.truth;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntConsumer;

/**
 * The version that a copy holds of each key, and how far each key is correct.
 *
 * <p>A key's <em>first unreflected entry</em> follows the last committed entry whose version the
 * copy holds: the key is correct through every position below it. It is {@link KeyChains#END} if
 * there is no such entry, and {@link #NOWHERE_CORRECT} if the copy holds no committed version.
 */
final class CopyState {
  static final int NOWHERE_CORRECT = -1;

  private final ShardLog log;
  private final KeyChains chains;
  private final IntArrayList versions;
  private final IntArrayList heldVersions = new IntArrayList();
  private final IntArrayList unreflectedEntryByKey = new IntArrayList();

  /** Values can repeat, so these hold the last committed entry of each version. */
  private final int[] lastEntryByVersion;

  private final int[] lastAbsentEntryByKey;
  private final int[] lastAppliedEntryByKey;
  private final BitSet unreflectedEntries = new BitSet();
  private final IntOpenHashSet nowhereCorrectKeys = new IntOpenHashSet();
  private int lowestUnreflectedBound;
  private int headEntry = -1;
  private int lastClaimedEntry = -1;
  private int lowestPendingBound;

  CopyState(ShardLog log, KeyChains chains, Projection projection) {
    this.log = log;
    this.chains = chains;
    versions = Objects.requireNonNull(log.versions().get(projection));
    lastEntryByVersion = new int[log.countEntries()];
    lastAbsentEntryByKey = new int[log.keys().size()];
    Arrays.fill(lastAbsentEntryByKey, -1);
    lastAppliedEntryByKey = lastAbsentEntryByKey.clone();
    addNewKeys();
  }

  int getHeadEntry() {
    return headEntry;
  }

  /** Returns the version that {@code entry} wrote; ABSENT for entry -1. */
  int getVersion(int entry) {
    return entry < 0 ? ShardLog.ABSENT : versions.getInt(entry);
  }

  int getHeldVersion(int keyId) {
    return keyId < heldVersions.size() ? heldVersions.getInt(keyId) : ShardLog.ABSENT;
  }

  int[] copyHeldVersions() {
    return heldVersions.toIntArray();
  }

  int getUnreflectedEntry(int keyId) {
    return unreflectedEntryByKey.getInt(keyId);
  }

  /** Commits the next entry; returns whether it repeats the version that the copy holds. */
  boolean commitNextEntry() {
    headEntry++;
    int keyId = log.keyIds().getInt(headEntry);
    int version = versions.getInt(headEntry);
    if (version == ShardLog.ABSENT) {
      lastAbsentEntryByKey[keyId] = headEntry;
    } else {
      lastEntryByVersion[version] = headEntry;
    }
    if (version != heldVersions.getInt(keyId)) {
      return false;
    }
    setUnreflectedEntry(keyId, chains.getNextEntry(headEntry));
    return true;
  }

  /** {@code version} is ABSENT, FOREIGN or that of a committed entry of the key. */
  void holdVersion(int keyId, int version) {
    addNewKeys();
    heldVersions.set(keyId, version);
    if (version == ShardLog.FOREIGN) {
      setUnreflectedEntry(keyId, NOWHERE_CORRECT);
    } else if (version != ShardLog.ABSENT) {
      setUnreflectedEntry(keyId, chains.getNextEntry(lastEntryByVersion[version]));
    } else if (keyId < lastAbsentEntryByKey.length && lastAbsentEntryByKey[keyId] >= 0) {
      setUnreflectedEntry(keyId, chains.getNextEntry(lastAbsentEntryByKey[keyId]));
    } else {
      setUnreflectedEntry(keyId, chains.getFirstEntry(keyId));
    }
  }

  /** Lists the entries that precede a repetition of another, earlier version of their key. */
  BitSet listUndoneEntries() {
    BitSet undone = new BitSet();
    for (int entry = 0; entry < log.countEntries(); entry++) {
      int version = getVersion(entry);
      for (int earlier = chains.getPreviousEntry(entry);
          version != entry
              && earlier >= 0
              && !undone.get(earlier)
              && getVersion(earlier) != version;
          earlier = chains.getPreviousEntry(earlier)) {
        undone.set(earlier);
      }
    }
    return undone;
  }

  /**
   * Returns the first committed entry that restores the held version after {@code entry} changed
   * it, or {@link KeyChains#END} if there is none or the copy has applied a later entry of the key.
   */
  int findUnappliedUndoingEntry(int entry) {
    if (isPassed(entry)) {
      return KeyChains.END;
    }
    int later = chains.getNextEntry(entry);
    while (later <= headEntry && !isPassed(later)) {
      later = chains.getNextEntry(later);
    }
    return later <= headEntry ? later : KeyChains.END;
  }

  void recordApply(int entry) {
    int keyId = log.keyIds().getInt(entry);
    lastAppliedEntryByKey[keyId] = Math.max(lastAppliedEntryByKey[keyId], entry);
  }

  /**
   * Returns the lowest unreflected entry, or an earlier one above {@code claimedEntry} that the
   * copy has yet to apply, although a later entry repeats the version that it holds.
   */
  int findLowestPendingEntry(int claimedEntry) {
    int entry =
        Math.max(claimedEntry < lastClaimedEntry ? 0 : lowestPendingBound, claimedEntry + 1);
    lastClaimedEntry = claimedEntry;
    int unreflectedEntry = findLowestUnreflectedEntry();
    int endEntry = Math.min(unreflectedEntry, log.countEntries());
    while (entry < endEntry && isPassed(entry)) {
      entry++;
    }
    lowestPendingBound = entry;
    return entry < endEntry ? entry : unreflectedEntry;
  }

  /** Returns the lowest first unreflected entry of all keys. */
  int findLowestUnreflectedEntry() {
    if (!nowhereCorrectKeys.isEmpty()) {
      return NOWHERE_CORRECT;
    }
    int entry = unreflectedEntries.nextSetBit(lowestUnreflectedBound);
    lowestUnreflectedBound = entry < 0 ? log.countEntries() : entry;
    return entry < 0 ? KeyChains.END : entry;
  }

  /** Visits each key whose first unreflected entry is above {@code from} and at most {@code to}. */
  void forEachKeyUnreflectedIn(int from, int to, IntConsumer action) {
    for (int entry = unreflectedEntries.nextSetBit(from + 1);
        entry >= 0 && entry <= to;
        entry = unreflectedEntries.nextSetBit(entry + 1)) {
      action.accept(log.keyIds().getInt(entry));
    }
  }

  private boolean isPassed(int entry) {
    int keyId = log.keyIds().getInt(entry);
    return entry <= lastAppliedEntryByKey[keyId] || getVersion(entry) == getHeldVersion(keyId);
  }

  private void addNewKeys() {
    for (int keyId = heldVersions.size(); keyId < chains.countKeys(); keyId++) {
      heldVersions.add(ShardLog.ABSENT);
      unreflectedEntryByKey.add(KeyChains.END);
      setUnreflectedEntry(keyId, chains.getFirstEntry(keyId));
    }
  }

  private void setUnreflectedEntry(int keyId, int entry) {
    int previous = unreflectedEntryByKey.set(keyId, entry);
    if (previous == NOWHERE_CORRECT) {
      nowhereCorrectKeys.remove(keyId);
    } else if (previous != KeyChains.END) {
      unreflectedEntries.clear(previous);
    }
    if (entry == NOWHERE_CORRECT) {
      nowhereCorrectKeys.add(keyId);
    } else if (entry != KeyChains.END) {
      unreflectedEntries.set(entry);
      lowestUnreflectedBound = Math.min(lowestUnreflectedBound, entry);
    }
  }
}
