package dev.catchup.testbed.checker.truth;

import dev.catchup.testbed.common.events.Damage;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows the gaps of one copy while its writes are replayed. */
final class GapTracker {
  /** Shorter gaps under a max_applied watermark are numerous, and oblige or permit nothing. */
  private static final long MIN_RETAINED_NANOS = Limits.GAP_GRACE_PERIOD * 3 / 4;

  private final ShardLog log;
  private final KeyChains chains;
  private final CopyState state;
  private final boolean isContiguous;
  private final CompactionRule compaction;
  private final Int2ObjectOpenHashMap<TrackedGap> openGaps = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<List<TrackedGap>> unrepairedGaps =
      new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<KeyDamage> damageByKey = new Int2ObjectOpenHashMap<>();
  private final Int2IntOpenHashMap faultIdBySkippedEntry = new Int2IntOpenHashMap();

  /** Each key's last gap, if it ended by a rewind or a repeated source value, not by a write. */
  private final Int2ObjectOpenHashMap<TrackedGap> suspendedGaps = new Int2ObjectOpenHashMap<>();

  private final List<TrackedGap> endedGaps = new ArrayList<>();

  /** The entry at the lower of the watermark and the head, as of the previous write. */
  private int claimedEntry = -1;

  /** {@code oldestClaimedEntry} is the lowest claim by which an auditor may judge the damage. */
  record KeyDamage(long storedPosition, int faultId, int oldestClaimedEntry) {}

  private static final class TrackedGap {
    final int keyId;
    final Moment start;
    final Set<Integer> faultIds = new HashSet<>();
    final IntSet heldVersions = new IntArraySet(1);
    Gap.Cause cause = Gap.Cause.UNAPPLIED_ENTRY;
    @Nullable KeyDamage damage;
    long ageStartTime;
    int lowestEntry;
    int highestEntry;
    Moment end = Moment.NEVER;
    long earliestRepairTime = Limits.NEVER;
    long latestRepairTime = Limits.NEVER;

    TrackedGap(int keyId, Moment start) {
      this.keyId = keyId;
      this.start = start;
      ageStartTime = start.earliest();
    }
  }

  GapTracker(
      ShardLog log,
      KeyChains chains,
      CopyState state,
      boolean isContiguous,
      CompactionRule compaction) {
    this.log = log;
    this.chains = chains;
    this.state = state;
    this.isContiguous = isContiguous;
    this.compaction = compaction;
  }

  void recordSkip(int entry, int faultId) {
    faultIdBySkippedEntry.put(entry, faultId);
  }

  void recordDamage(int keyId, KeyDamage damage) {
    damageByKey.put(keyId, damage);
  }

  /** The applier rewrote the key. Only a newer version restarts the age of a gap. */
  void recordApply(int keyId, boolean isNewerVersion, Moment moment) {
    if (!damageByKey.isEmpty()) {
      damageByKey.remove(keyId);
    }
    if (isNewerVersion) {
      endGap(keyId, moment);
      suspendedGaps.remove(keyId);
    }
  }

  /** Opens and ends gaps after an atomic change of {@code changedKeys} and of the claim. */
  void updateGaps(int[] changedKeys, int newClaimedEntry, Moment moment) {
    int previousClaimedEntry = claimedEntry;
    for (int keyId : changedKeys) {
      if (state.getUnreflectedEntry(keyId) > newClaimedEntry) {
        endGap(keyId, moment);
      }
    }
    if (newClaimedEntry < previousClaimedEntry) {
      state.forEachKeyUnreflectedIn(
          newClaimedEntry, previousClaimedEntry, keyId -> endGap(keyId, moment));
      // A gap that outlasts the rewind may already be a finding at one of the unclaimed entries.
      openGaps.values().forEach(this::addClaimedEntries);
    }
    IntList unexcusedKeys = endExcusedGaps(newClaimedEntry, moment);
    claimedEntry = newClaimedEntry;
    for (int keyId : changedKeys) {
      if (state.getUnreflectedEntry(keyId) <= claimedEntry) {
        openGap(keyId, moment);
      }
      updateRepairs(keyId, moment);
    }
    unexcusedKeys.forEach(keyId -> openGap(keyId, moment));
    if (claimedEntry > previousClaimedEntry) {
      state.forEachKeyUnreflectedIn(
          previousClaimedEntry, claimedEntry, keyId -> openGap(keyId, moment));
    }
    for (int entry = previousClaimedEntry + 1;
        !faultIdBySkippedEntry.isEmpty() && entry <= claimedEntry;
        entry++) {
      if (faultIdBySkippedEntry.containsKey(entry)) {
        addPossibleGap(entry, moment);
      }
    }
  }

  /** Returns all gaps, including those that are still open. Call once. */
  List<Gap> finishGaps() {
    for (int keyId : openGaps.keySet().toIntArray()) {
      endGap(keyId, Moment.NEVER);
    }
    return endedGaps.stream().map(this::convertGap).toList();
  }

  /**
   * The replay commits an entry at its earliest time, so one that undoes {@code skippedEntry} may
   * hide a gap that lasted until its latest. Such a gap permits a finding and obliges none.
   */
  private void addPossibleGap(int skippedEntry, Moment moment) {
    int undoingEntry = state.findUnappliedUndoingEntry(skippedEntry);
    if (undoingEntry == KeyChains.END
        || log.latestCommitTimes().getLong(undoingEntry) < moment.earliest()) {
      return;
    }
    TrackedGap gap = new TrackedGap(log.keyIds().getInt(skippedEntry), moment);
    gap.lowestEntry = skippedEntry;
    gap.highestEntry = skippedEntry;
    gap.heldVersions.add(state.getHeldVersion(gap.keyId));
    gap.end = new Moment(moment.earliest(), log.latestCommitTimes().getLong(undoingEntry));
    gap.earliestRepairTime = gap.end.earliest();
    gap.latestRepairTime = gap.end.latest();
    endedGaps.add(gap);
  }

  /** Compaction excuses a version only until the claim passes its successor; returns those keys. */
  private IntList endExcusedGaps(int newClaimedEntry, Moment moment) {
    IntList keyIds = new IntArrayList(0);
    for (int entry = claimedEntry + 1;
        compaction.isEnabled() && entry <= newClaimedEntry;
        entry++) {
      int keyId = log.keyIds().getInt(entry);
      TrackedGap gap = openGaps.get(keyId);
      if (gap != null && gap.cause.isCompacted() && !compaction.mayExcuseEntry(entry, moment)) {
        endGap(keyId, moment);
        keyIds.add(keyId);
      }
    }
    return keyIds;
  }

  private void openGap(int keyId, Moment moment) {
    TrackedGap gap = openGaps.get(keyId);
    if (gap == null) {
      gap = new TrackedGap(keyId, moment);

      int unreflectedEntry = state.getUnreflectedEntry(keyId);
      gap.highestEntry =
          chains.findLastEntryThrough(
              unreflectedEntry < 0 ? chains.getFirstEntry(keyId) : unreflectedEntry, claimedEntry);
      gap.lowestEntry = findFirstEqualEntry(gap.highestEntry);
      TrackedGap previous = suspendedGaps.remove(keyId);
      if (previous != null) {
        gap.ageStartTime = previous.ageStartTime;
        gap.lowestEntry =
            Math.min(gap.lowestEntry, Math.max(previous.lowestEntry, unreflectedEntry));
      }
      if (compaction.mayExcuseEntry(gap.highestEntry, moment)) {
        gap.cause =
            log.isTombstone(gap.highestEntry)
                ? Gap.Cause.COMPACTED_TOMBSTONE
                : Gap.Cause.COMPACTED_ENTRY;
      }
      openGaps.put(keyId, gap);
      unrepairedGaps.computeIfAbsent(keyId, _ -> new ArrayList<>(1)).add(gap);
    }
    gap.heldVersions.add(state.getHeldVersion(keyId));
    KeyDamage damage = damageByKey.get(keyId);
    if (damage != null) {
      gap.cause = Gap.Cause.ENGINE_DAMAGE;
      gap.damage = damage;
      gap.faultIds.add(damage.faultId());
      while (gap.lowestEntry > damage.oldestClaimedEntry()
          && chains.getPreviousEntry(gap.lowestEntry) >= 0) {
        gap.lowestEntry = findFirstEqualEntry(chains.getPreviousEntry(gap.lowestEntry));
      }
    }
  }

  /** Entries that leave the projection unchanged are equally good positions for a finding. */
  private int findFirstEqualEntry(int entry) {
    int result = entry;
    while (result >= 0
        && chains.getPreviousEntry(result) >= 0
        && state.getVersion(chains.getPreviousEntry(result)) == state.getVersion(entry)) {
      result = chains.getPreviousEntry(result);
    }
    return result;
  }

  private void endGap(int keyId, Moment moment) {
    TrackedGap gap = openGaps.isEmpty() ? null : openGaps.remove(keyId);
    if (gap == null) {
      return;
    }
    gap.end = moment;
    suspendedGaps.put(keyId, gap);
    addClaimedEntries(gap);
    if (isContiguous
        || !gap.faultIds.isEmpty()
        || moment.latest() - gap.ageStartTime >= MIN_RETAINED_NANOS) {
      endedGaps.add(gap);
    }
  }

  private void addClaimedEntries(TrackedGap gap) {
    int firstEntry = gap.lowestEntry < 0 ? chains.getFirstEntry(gap.keyId) : gap.lowestEntry;
    for (int entry = firstEntry; entry <= claimedEntry; entry = chains.getNextEntry(entry)) {
      gap.highestEntry = Math.max(gap.highestEntry, entry);
      if (faultIdBySkippedEntry.containsKey(entry) && gap.cause != Gap.Cause.ENGINE_DAMAGE) {
        gap.faultIds.add(faultIdBySkippedEntry.get(entry));
      }
    }
  }

  private void updateRepairs(int keyId, Moment moment) {
    List<TrackedGap> gaps = unrepairedGaps.isEmpty() ? null : unrepairedGaps.get(keyId);
    if (gaps == null) {
      return;
    }
    int unreflectedEntry = state.getUnreflectedEntry(keyId);
    for (TrackedGap gap : gaps) {
      if (unreflectedEntry > gap.lowestEntry) {
        gap.earliestRepairTime = Math.min(gap.earliestRepairTime, moment.earliest());
      }
      if (unreflectedEntry > gap.highestEntry && !gap.end.equals(Moment.NEVER)) {
        gap.latestRepairTime = moment.latest();
      }
    }
    gaps.removeIf(gap -> gap.latestRepairTime != Limits.NEVER);
    if (gaps.isEmpty()) {
      unrepairedGaps.remove(keyId);
    }
  }

  private Gap convertGap(TrackedGap gap) {
    LongList positions = new LongArrayList(1);
    Set<GapKind> kinds = EnumSet.noneOf(GapKind.class);
    int firstEntry = gap.lowestEntry < 0 ? chains.getFirstEntry(gap.keyId) : gap.lowestEntry;
    for (int entry = firstEntry; entry <= gap.highestEntry; entry = chains.getNextEntry(entry)) {
      positions.add(log.positions().getLong(entry));
      addKinds(gap, state.getVersion(entry), kinds);
    }
    if (gap.lowestEntry < 0) {
      addKinds(gap, ShardLog.ABSENT, kinds);
    }
    if (gap.lowestEntry < 0 && gap.damage != null) {
      positions.add(gap.damage.storedPosition());
      positions.sort(null);
    }
    gap.faultIds.remove(Damage.NO_FAULT);
    return new Gap(
        chains.getKey(gap.keyId),
        positions,
        gap.lowestEntry >= 0,
        gap.cause,
        kinds,
        gap.ageStartTime,
        gap.start,
        gap.end,
        new Moment(gap.earliestRepairTime, gap.latestRepairTime),
        Set.copyOf(gap.faultIds));
  }

  private static void addKinds(TrackedGap gap, int expectedVersion, Set<GapKind> kinds) {
    gap.heldVersions.forEach(held -> kinds.addAll(GapKind.listTrueKinds(held, expectedVersion)));
  }
}
