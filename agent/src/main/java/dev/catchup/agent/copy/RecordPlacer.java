package dev.catchup.agent.copy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.gap.GapTable;
import dev.catchup.core.placement.KeyHolder;
import dev.catchup.core.placement.Placement;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.protocol.v1.AuditRequest;
import dev.catchup.protocol.v1.KeyLookupRequest;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.KeyId;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Assigns the records of a store with {@link ShardStorage#UNLABELED} to source shards, between each
 * read and its rounds. A written key is looked up in its present shard, and in all if that lacks
 * its content. So is every key that a round has found incorrect, before another can confirm it, and
 * every key that another shard deletes.
 */
final class RecordPlacer {
  /** Bounds the work of one request, in keys times shards. */
  private static final int MAX_LOOKUP_COUNT = 1 << 21;

  private static final int MAX_KEY_COUNT = 1 << 15;

  /** The next keys take their turn as these are repaired. */
  private static final int MAX_CONFIRMED_KEY_COUNT = 256;

  /** The keys per read whose order is looked up in the source's store, with a request for each. */
  private static final int MAX_ORDERED_KEY_COUNT = 128;

  private final Map<Integer, AuditedShard> shards;
  private final SourceAgentClient client;
  private final KeyLookupRequest header;
  private final OverwrittenVersions overwritten;
  private final PlacedRecords records;
  private final OverwriteTracker overwriteTracker;
  private final int batchKeyCount;
  private final DeleteFeed deleteFeed;

  /**
   * The keys to look up in all shards. Each stays until all shards have answered, and its versions
   * are ordered.
   */
  private Set<KeyId> doubtfulKeys = new LinkedHashSet<>();

  private final UnclaimedEntries unclaimedEntries;

  RecordPlacer(
      Map<Integer, AuditedShard> shards,
      SourceAgentClient client,
      AuditRequest roundHeader,
      boolean hasTtl,
      OverwrittenVersions overwritten) {
    this.shards = shards;
    this.client = client;
    this.overwritten = overwritten;
    header =
        KeyLookupRequest.newBuilder()
            .setProtocolVersion(roundHeader.getProtocolVersion())
            .setAgentName(roundHeader.getAgentName())
            .setView(roundHeader.getView())
            .setProjectionFingerprint(roundHeader.getProjectionFingerprint())
            .build();
    records = new PlacedRecords(shards, hasTtl, overwritten);
    overwriteTracker = new OverwriteTracker(overwritten, records);
    unclaimedEntries = new UnclaimedEntries(records, overwritten);
    batchKeyCount = Math.clamp(MAX_LOOKUP_COUNT / shards.size(), 1, MAX_KEY_COUNT);
    shards.values().forEach(shard -> shard.setUnmovedKeys(Set.of()));
    deleteFeed = new DeleteFeed(shards, client, header, records, overwritten, batchKeyCount);
  }

  OverwrittenVersions getOverwrittenVersions() {
    return overwritten;
  }

  void readChanges(CopyReader reader) throws IOException {
    records.dropSettledKeys();
    reader.readChanges(records);
    doubtfulKeys = new LinkedHashSet<>(doubtfulKeys); // Releases the table of a flood.
    deleteFeed.readDeletes(doubtfulKeys, unclaimedEntries.listLimitedShards());
    unclaimedEntries.collectClaimedKeys(doubtfulKeys);
    placeKeys();
    unclaimedEntries.limitVerifiedPositions(shards.values());
  }

  private void placeKeys() {
    for (List<KeyId> keys : Iterables.partition(records.listPendingKeys(), batchKeyCount)) {
      if (!placeWrittenKeys(keys)) {
        return;
      }
    }
    SetMultimap<KeyId, Integer> gapShardsByKey = HashMultimap.create();
    for (AuditedShard shard : shards.values()) {
      shard.listUnconfirmedKeys().forEach(key -> gapShardsByKey.put(key, shard.getNumber()));
      doubtfulKeys.addAll(
          shard
              .getOutcome()
              .callTable(table -> table.listIncorrectKeys(true, MAX_CONFIRMED_KEY_COUNT)));
    }
    doubtfulKeys.addAll(gapShardsByKey.keySet());
    Map<KeyId, Placement> undecided = new LinkedHashMap<>();
    for (List<KeyId> keys : Iterables.partition(List.copyOf(doubtfulKeys), batchKeyCount)) {
      if (!placeDoubtfulKeys(
          keys, gapShardsByKey, undecided, new LocateCall(shards, header, true))) {
        return;
      }
    }
    if (!undecided.isEmpty()) {
      orderVersions(undecided, gapShardsByKey);
    }
    findUnmovedKeys();
  }

  /**
   * A key that has left the shard of its finding is repaired unless the copy lacks it in another.
   */
  private void findUnmovedKeys() {
    KeyMoves moves = new KeyMoves(shards);
    Set<KeyId> keys = new HashSet<>();
    for (AuditedShard shard : shards.values()) {
      int maxCount = batchKeyCount - keys.size();
      List<KeyId> removedKeys =
          shard.getOutcome().callTable(table -> table.listRemovedKeys(maxCount));
      keys.addAll(removedKeys);
      moves.recordRemovals(shard.getNumber(), removedKeys);
    }
    if (!keys.isEmpty()) {
      LocateCall call = new LocateCall(shards, header, true);
      keys.forEach(key -> records.addRecordTo(call, key));
      boolean isAnswered = sendRequests(call) && call.getProblems().isEmpty();
      moves.findHeirs(call);
      keys.removeIf(key -> !isAnswered || isMissingInOtherShard(key, call));
    }
    shards.values().forEach(shard -> shard.setUnmovedKeys(keys));
    moves.publishMoves();
  }

  private boolean isMissingInOtherShard(KeyId key, LocateCall call) {
    List<KeyHolder> liveHolders =
        call.getHolders(key).stream()
            .filter(holder -> holder.fingerprint() != Fingerprints.ABSENT)
            .filter(holder -> !overwritten.containsVersion(key, holder))
            .toList();
    return !liveHolders.isEmpty()
        && (records.getFingerprint(key) == Fingerprints.ABSENT
            || liveHolders.stream().noneMatch(KeyHolder::hasMatch));
  }

  private void acceptHistory(int shard, String historyId) {
    for (KeyId key : overwritten.changeHistory(shard, historyId)) {
      if (!records.listShards(key).contains(shard)) {
        records.showRecord(shard, key, Fingerprints.ABSENT);
      }
      doubtfulKeys.add(key);
    }
  }

  /** Compares the commit times in the source's store, for as many keys as one read may. */
  private void orderVersions(
      Map<KeyId, Placement> undecided, SetMultimap<KeyId, Integer> gapShardsByKey) {
    List<KeyId> keys = undecided.keySet().stream().limit(MAX_ORDERED_KEY_COUNT).toList();
    LocateCall call = new LocateCall(shards, header, true);
    call.requestExactTimes();
    Map<KeyId, Placement> conflicts = new LinkedHashMap<>();
    placeDoubtfulKeys(keys, gapShardsByKey, conflicts, call);
    conflicts
        .values()
        .forEach(
            placement ->
                placement
                    .undecided()
                    .forEach(
                        holder -> skipRound(holder.shard(), describeConflict(holder, placement))));
    keys.forEach(undecided::remove);
    Problem progress =
        new Problem(
            Reason.REBUILDING,
            "the copy agent has yet to order the versions of %d keys that are in several shards"
                .formatted(undecided.size()));
    undecided
        .values()
        .forEach(
            placement ->
                placement.undecided().forEach(holder -> skipRound(holder.shard(), progress)));
  }

  /** Settles the keys whose content the source has, without waiting for its head. */
  private boolean placeWrittenKeys(List<KeyId> keys) {
    LocateCall call = new LocateCall(shards, header, false);
    for (KeyId key : keys) {
      List<Integer> presentShards = records.listShards(key);
      if (presentShards.size() == 1) {
        call.addRecord(
            presentShards.getFirst(), key, records.getFingerprint(key, presentShards.getFirst()));
      } else if (presentShards.isEmpty()) {
        records.addRecordTo(call, key);
      }
    }
    if (!sendRequests(call)) {
      return false;
    }
    for (KeyId key : keys) {
      if (records.isProvisional(key)
          || unclaimedEntries.containsKey(key)
          || overwriteTracker.isSuccessorUnapplied(key, call.getHolders(key))
          || call.getHolders(key).stream().noneMatch(KeyHolder::hasMatch)) {
        doubtfulKeys.add(key);
        continue;
      }
      if (records.listShards(key).isEmpty()) {
        placeRecord(key, call);
      }
      records.settleRecord(key);
    }
    return true;
  }

  /**
   * Adds to {@code undecided} each key that has a gap in a shard whose version may be the older.
   */
  private boolean placeDoubtfulKeys(
      List<KeyId> keys,
      SetMultimap<KeyId, Integer> gapShardsByKey,
      Map<KeyId, Placement> undecided,
      LocateCall call) {
    keys.forEach(key -> records.addRecordTo(call, key));
    if (!sendRequests(call)) {
      return false;
    }

    Optional<Problem> failure = call.getProblems().values().stream().findFirst();
    for (KeyId key : keys) {
      Set<Integer> gapShards = gapShardsByKey.get(key);
      if (failure.isPresent()) {
        if (mayBeExcusedElsewhere(key, call)) {
          gapShards.forEach(shard -> skipRound(shard, failure.get()));
        }
        if (records.listShards(key).isEmpty()
            && (!call.getHolders(key).isEmpty()
                || streamGapShards(key, false).findAny().isPresent())) {
          placeRecord(key, call);
        }
        continue;
      }
      doubtfulKeys.remove(key);
      Placement placement = placeRecord(key, call);
      records.settleRecord(key);
      skipRoundsIfUncommitted(key, call, gapShards);
      if (placement.undecided().stream()
          .anyMatch(holder -> holder.hasMatch() || gapShards.contains(holder.shard()))) {
        undecided.put(key, placement);
      }
    }
    return true;
  }

  /**
   * Returns whether a shard that has not answered may explain what the copy holds for {@code key}.
   * No table explains the absence of another's row.
   */
  private boolean mayBeExcusedElsewhere(KeyId key, LocateCall call) {
    return records.getFingerprint(key) != Fingerprints.ABSENT
        || call.getHolders(key).stream().allMatch(KeyHolder::isOrdered);
  }

  /** Returns false if no shard has answered. One that has not may be missing its records. */
  private boolean sendRequests(LocateCall call) {
    call.sendRequests(client);
    call.skipFailedShards();
    call.getExtents().forEach((shard, extent) -> acceptHistory(shard, extent.getHistoryId()));
    return call.getProblems().size() < shards.size();
  }

  /**
   * The copy may hold a write of a transaction that is open in a shard which the key is moving to.
   */
  private void skipRoundsIfUncommitted(KeyId key, LocateCall call, Set<Integer> gapShards) {
    List<KeyHolder> holders = call.getHolders(key);
    List<Integer> pendingShards = call.getPendingShards(key);
    if (pendingShards.isEmpty() || holders.stream().anyMatch(KeyHolder::hasMatch)) {
      return;
    }
    Problem problem =
        new Problem(
            Reason.OPEN_TRANSACTION,
            "a differing key cannot be checked until the open transaction that may have written it in shard %d ends"
                .formatted(pendingShards.getFirst()));
    holders.stream()
        .map(KeyHolder::shard)
        .filter(shard -> gapShards.contains(shard) && !pendingShards.contains(shard))
        .forEach(shard -> skipRound(shard, problem));
  }

  private Placement placeRecord(KeyId key, LocateCall call) {
    List<KeyHolder> allHolders = call.getHolders(key);
    List<Integer> findingShards =
        allHolders.size() > 1 || !overwritten.listShards(key).isEmpty()
            ? streamGapShards(key, true).toList()
            : List.of();
    List<KeyHolder> holders =
        overwriteTracker.selectHolders(
            key,
            Placement.selectAppliedVersions(allHolders),
            call.getExtents(),
            !findingShards.isEmpty());
    boolean isStored = records.getFingerprint(key) != Fingerprints.ABSENT;
    List<KeyHolder> matched = isStored ? Placement.matchUndecodableVersions(holders) : holders;
    Placement placement =
        Placement.placeRecord(matched, this::isClaimed).retainFindings(matched, findingShards);
    boolean isUnknown = placement.shards().isEmpty();
    List<Integer> knownShards = isUnknown ? findEarlierShard(key) : placement.shards();
    if (knownShards.isEmpty() || (!isUnknown && mayHoldTrimmedVersion(key, holders, call))) {
      records.moveRecord(key, chooseShardOfUnknownKey(key, call), true);
    } else {
      records.moveRecord(key, knownShards, false);
    }
    placement.overwritten().forEach(holder -> overwriteTracker.showVersion(key, holder));
    overwriteTracker.recordSuccessor(key, holders, placement);
    // A finding defers the end of an overwrite until a round has closed it.
    if (placement.undecided().stream().anyMatch(KeyHolder::hasMatch)
        || (!findingShards.isEmpty() && overwriteTracker.isSuccessorUnapplied(key, allHolders))) {
      doubtfulKeys.add(key);
    }
    trackUnclaimedEntries(key, holders, allHolders);
    return placement;
  }

  /** Returns whether the copy may only be behind the move of {@code key} out of a trimmed shard. */
  private boolean mayHoldTrimmedVersion(KeyId key, List<KeyHolder> holders, LocateCall call) {
    if (holders.stream().anyMatch(holder -> holder.hasMatch() || isClaimed(holder))) {
      return false;
    }
    List<Integer> trimmedShards = streamTrimmedShards(call).toList();
    return !trimmedShards.isEmpty()
        && holders.stream().noneMatch(holder -> trimmedShards.contains(holder.shard()))
        && streamGapShards(key, false).findAny().isEmpty();
  }

  private void trackUnclaimedEntries(
      KeyId key, List<KeyHolder> holders, List<KeyHolder> allHolders) {
    List<Integer> presentShards = records.listShards(key);
    List<KeyHolder> deletes =
        holders.stream()
            .filter(
                holder ->
                    holder.isOrderedDelete()
                        && records.getFingerprint(key) != Fingerprints.ABSENT
                        && !isClaimed(holder)
                        && !presentShards.contains(holder.shard()))
            .toList();
    unclaimedEntries.setEntries(key, allHolders);
    for (KeyHolder delete : deletes) {
      if (records.findStoredWatermark(delete.shard()).isEmpty()
          && holders.stream()
              .filter(holder -> presentShards.contains(holder.shard()))
              .allMatch(delete::followsLiveVersion)) {
        doubtfulKeys.add(key);
        skipRound(
            delete.shard(),
            new Problem(
                Reason.RECORD_OVERDUE,
                "the copy holds another shard's version of the key that position %d deletes; the copy has no watermark, so the delete may be late or lost"
                    .formatted(delete.position())));
      }
    }
  }

  /**
   * Returns the shards that had a key which all have forgotten, as the gap tables or an earlier
   * lookup show.
   */
  private List<Integer> findEarlierShard(KeyId key) {
    List<Integer> findingShards =
        streamGapShards(key, true).filter(shard -> !overwritten.containsKey(key, shard)).toList();
    if (!findingShards.isEmpty()) {
      return findingShards;
    }
    List<Integer> presentShards = records.listShards(key);
    Stream<Integer> earlierShards =
        presentShards.isEmpty()
            ? streamGapShards(key, false)
            : presentShards.stream().filter(_ -> !records.isProvisional(key));
    return selectFirstShard(key, earlierShards);
  }

  /**
   * Returns a shard that may have written the record unobserved: in an open transaction, in a
   * trimmed part of its log, or between the watermark and its history. Without one, the record is
   * unexpected in every shard, and the lowest reports it.
   */
  private List<Integer> chooseShardOfUnknownKey(KeyId key, LocateCall call) {
    return selectFirstShard(
        key,
        Streams.concat(
            call.getPendingShards(key).stream().sorted(),
            streamTrimmedShards(call),
            call.getExtents().entrySet().stream()
                .filter(entry -> entry.getValue().getHistoryFloor() > getWatermark(entry.getKey()))
                .map(Map.Entry::getKey),
            shards.keySet().stream().sorted()));
  }

  private List<Integer> selectFirstShard(KeyId key, Stream<Integer> candidates) {
    List<Integer> overwrittenShards = overwritten.listShards(key);
    return candidates.filter(shard -> !overwrittenShards.contains(shard)).limit(1).toList();
  }

  private Stream<Integer> streamGapShards(KeyId key, boolean needsGroup) {
    return shards.values().stream()
        .filter(shard -> shard.getOutcome().callTable(table -> table.hasGap(key, needsGroup)))
        .map(AuditedShard::getNumber);
  }

  private static Stream<Integer> streamTrimmedShards(LocateCall call) {
    return call.getExtents().entrySet().stream()
        .filter(entry -> entry.getValue().getFirstPosition() > 0)
        .map(Map.Entry::getKey);
  }

  private boolean isClaimed(KeyHolder holder) {
    return unclaimedEntries.isClaimed(holder);
  }

  /** Returns the stored watermark, or else the inferred one. */
  private long getWatermark(int shard) {
    return records
        .findStoredWatermark(shard)
        .orElseGet(
            () -> requireNonNull(shards.get(shard)).getOutcome().callTable(GapTable::getWatermark));
  }

  private void skipRound(int shard, Problem problem) {
    requireNonNull(shards.get(shard)).skipNextRoundIfReadable(problem);
  }

  private static Problem describeConflict(KeyHolder holder, Placement placement) {
    return new Problem(
        Reason.CONFIGURATION_MISMATCH,
        ("the copy holds one record for the key at position %d, and has it from the shards %s. Which version is newer is not known;"
                + " delete the key in the shard that it has left, and write it again in the other")
            .formatted(holder.position(), placement.shards()));
  }
}
