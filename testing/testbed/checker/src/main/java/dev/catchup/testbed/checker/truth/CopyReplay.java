package dev.catchup.testbed.checker.truth;

import dev.catchup.testbed.common.events.Damage;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Derives the truth about one view-shard on one host by replaying its writes against the log. */
final class CopyReplay implements StoreHistory.Listener {
  private final ShardLog log;
  private final KeyChains chains;
  private final CopyState state;
  private final CompactionRule compaction;
  private final GapTracker gapTracker;
  private final Timeline timeline;
  private final IntArrayList changedKeys = new IntArrayList();
  private final Queue<Long> pendingSnapshotTimes;
  private final Map<Long, Snapshot> snapshots = new HashMap<>();
  private final Int2ObjectOpenHashMap<Gap> openBitFlips = new Int2ObjectOpenHashMap<>();
  private final List<Gap> gaps = new ArrayList<>();
  private final Set<Integer> firedFaultIds = new HashSet<>();
  private final List<String> errors = new ArrayList<>();
  private Moment writeMoment = Moment.NEVER;
  private long watermark = -1;
  private int watermarkEntry = -1;

  private record Snapshot(IntArrayList heldVersions, long watermark) {}

  /** The declarations that decide which gaps matter. */
  record Settings(Projection projection, boolean isContiguous, @Nullable Duration logRetention) {}

  CopyReplay(
      ShardLog log, Settings settings, StoreHistory history, int shard, BitSet omittedWrites) {
    this.log = log;
    chains = new KeyChains(log);
    state = new CopyState(log, chains, settings.projection());
    compaction = new CompactionRule(log, chains, settings.logRetention());
    gapTracker = new GapTracker(log, chains, state, settings.isContiguous(), compaction);
    timeline = new Timeline(log, state.findLowestUnreflectedEntry(), state.listUndoneEntries());
    pendingSnapshotTimes = new ArrayDeque<>(history.getSnapshotTimes());
    history.replayShard(shard, omittedWrites, this);
    commitEntriesUntil(Limits.NEVER);
    gaps.addAll(openBitFlips.values());
    gaps.addAll(gapTracker.finishGaps());
  }

  Timeline getTimeline() {
    return timeline;
  }

  List<Gap> getGaps() {
    return gaps;
  }

  Set<Integer> getFiredFaultIds() {
    return firedFaultIds;
  }

  /** Returns where the journal contradicts the log or the store's final contents. */
  List<String> findContradictions(Map<String, Integer> finalDifferences) {
    List<String> contradictions = new ArrayList<>(errors);
    finalDifferences.keySet().forEach(chains::resolveKey);
    for (int keyId = 0; keyId < chains.countKeys(); keyId++) {
      String key = chains.getKey(keyId);
      int stored = finalDifferences.getOrDefault(key, state.getVersion(chains.getLastEntry(keyId)));
      if (stored != state.getHeldVersion(keyId)) {
        contradictions.add(
            "key=%s is %s in the store, but %s by the journal"
                .formatted(
                    key, describeVersion(stored), describeVersion(state.getHeldVersion(keyId))));
      }
    }
    return contradictions;
  }

  @Override
  public void beginWrite(long beginTime, long endTime) {
    while (!pendingSnapshotTimes.isEmpty() && pendingSnapshotTimes.element() < beginTime) {
      snapshots.put(
          pendingSnapshotTimes.remove(),
          new Snapshot(IntArrayList.wrap(state.copyHeldVersions()), watermark));
    }
    commitEntriesUntil(beginTime);
    writeMoment = new Moment(beginTime, endTime);
  }

  @Override
  public void applyEntry(long position) {
    int entry = log.findIndex(position);
    if (entry < 0 || log.positions().getLong(entry) != position) {
      errors.add("the journal applies an entry that the source log lacks: position=" + position);
      return;
    }
    commitEntriesThrough(entry);
    compaction.recordApply(entry);
    state.recordApply(entry);
    int keyId = log.keyIds().getInt(entry);
    int previousUnreflectedEntry = state.getUnreflectedEntry(keyId);
    holdVersion(keyId, state.getVersion(entry));
    gapTracker.recordApply(
        keyId, state.getUnreflectedEntry(keyId) > previousUnreflectedEntry, writeMoment);
  }

  @Override
  public void setWatermark(long newWatermark) {
    watermark = newWatermark;
    watermarkEntry = log.findIndex(newWatermark);
  }

  @Override
  public void applyDetail(StoreHistory.Detail detail) {
    switch (detail) {
      case StoreHistory.Skipped(long position, int faultId) -> {
        firedFaultIds.add(faultId);
        gapTracker.recordSkip(log.findIndex(position), faultId);
      }
      case StoreHistory.Damaged(Damage damage) -> applyDamage(damage);
      case StoreHistory.DiskRestored(long snapshotTime) -> {
        Snapshot snapshot = Objects.requireNonNull(snapshots.get(snapshotTime));
        compaction.recordDiskLoss();
        IntArrayList versions = snapshot.heldVersions();
        restoreKeys(keyId -> keyId < versions.size() ? versions.getInt(keyId) : ShardLog.ABSENT);
        setWatermark(snapshot.watermark());
        for (int keyId : openBitFlips.keySet().toIntArray()) {
          if (openBitFlips.get(keyId).start().latest() > snapshotTime) {
            endBitFlip(keyId);
          }
        }
      }
    }
  }

  @Override
  public void endWrite() {
    publishState(changedKeys.toIntArray(), writeMoment);
    changedKeys.clear();
  }

  private void applyDamage(Damage damage) {
    firedFaultIds.add(damage.faultId());
    int keyId = chains.resolveKey(damage.key());
    switch (damage.kind()) {
      case REMOVED -> damageKey(keyId, ShardLog.ABSENT, damage.storedPosition(), damage.faultId());
      case ALTERED -> damageKey(keyId, ShardLog.FOREIGN, damage.storedPosition(), damage.faultId());
      case IN_DAMAGED_BLOCK -> gaps.add(createPossibleGap(keyId));
      case BIT_FLIPPED ->
          openBitFlips.putIfAbsent(
              keyId,
              new Gap(
                  damage.key(),
                  listEqualPositions(keyId, damage.storedPosition()),
                  true,
                  Gap.Cause.BIT_FLIP,
                  Set.of(GapKind.CORRUPT, GapKind.ABSENT),
                  writeMoment.earliest(),
                  writeMoment,
                  Moment.NEVER,
                  Moment.NEVER,
                  Set.of(damage.faultId())));
    }
  }

  /** The block may hold an obsolete row, so this gap permits a finding and obliges none. */
  private Gap createPossibleGap(int keyId) {
    Moment end = new Moment(writeMoment.earliest(), Limits.NEVER);
    return new Gap(
        chains.getKey(keyId),
        listEqualPositions(keyId, -1),
        true,
        Gap.Cause.BIT_FLIP,
        Set.of(GapKind.CORRUPT, GapKind.ABSENT),
        writeMoment.earliest(),
        writeMoment,
        end,
        end,
        Set.of());
  }

  /** Returns the positions of all the key's entries that have the version which the copy holds. */
  private LongList listEqualPositions(int keyId, long storedPosition) {
    LongList positions = new LongArrayList();
    for (int entry = chains.getFirstEntry(keyId);
        entry != KeyChains.END;
        entry = chains.getNextEntry(entry)) {
      if (state.getVersion(entry) == state.getHeldVersion(keyId)) {
        positions.add(log.positions().getLong(entry));
      }
    }
    return positions.isEmpty() ? LongList.of(storedPosition) : positions;
  }

  private void restoreKeys(IntUnaryOperator versionByKey) {
    for (int keyId = 0; keyId < chains.countKeys(); keyId++) {
      int version = versionByKey.applyAsInt(keyId);
      if (version == state.getHeldVersion(keyId)) {
        continue;
      }
      holdVersion(keyId, version);
      // An old version under an equally old watermark is lag, and leaves no mark of damage.
      if (version == ShardLog.FOREIGN) {
        damageKey(keyId, version, -1, Damage.NO_FAULT);
      }
    }
  }

  private void damageKey(int keyId, int version, long storedPosition, int faultId) {
    holdVersion(keyId, version);
    long oldestWatermark = timeline.getWatermark(writeMoment.earliest() - Limits.MAX_VERDICT_AGE);
    gapTracker.recordDamage(
        keyId, new GapTracker.KeyDamage(storedPosition, faultId, log.findIndex(oldestWatermark)));
  }

  private void holdVersion(int keyId, int version) {
    state.holdVersion(keyId, version);
    changedKeys.add(keyId);
    endBitFlip(keyId);
  }

  private void endBitFlip(int keyId) {
    Gap bitFlip = openBitFlips.isEmpty() ? null : openBitFlips.remove(keyId);
    if (bitFlip != null) {
      gaps.add(bitFlip.withTimes(bitFlip.start(), writeMoment, writeMoment));
    }
  }

  /** Commits each entry at the earliest time at which it may have been committed. */
  private void commitEntriesUntil(long time) {
    for (int entry = state.getHeadEntry() + 1;
        entry < log.countEntries() && log.earliestCommitTimes().getLong(entry) <= time;
        entry++) {
      if (state.commitNextEntry() || entry <= watermarkEntry) {
        publishState(
            new int[] {log.keyIds().getInt(entry)},
            new Moment(
                log.earliestCommitTimes().getLong(entry), log.latestCommitTimes().getLong(entry)));
      }
    }
  }

  /** A write proves that the entries in it were committed, whatever their timestamps say. */
  private void commitEntriesThrough(int entry) {
    while (state.getHeadEntry() < entry) {
      state.commitNextEntry();
      changedKeys.add(log.keyIds().getInt(state.getHeadEntry()));
    }
  }

  private void publishState(int[] keyIds, Moment moment) {
    gapTracker.updateGaps(keyIds, Math.min(watermarkEntry, state.getHeadEntry()), moment);
    timeline.addStep(moment, state.findLowestPendingEntry(watermarkEntry), watermark);
  }

  private String describeVersion(int version) {
    return switch (version) {
      case ShardLog.ABSENT -> "absent";
      case ShardLog.FOREIGN -> "unlike any source version";
      default -> "as of position " + log.positions().getLong(version);
    };
  }
}
