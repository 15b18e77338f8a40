package dev.catchup.agent.copy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.placement.KeyHolder;
import dev.catchup.core.placement.Placement;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.protocol.v1.AuditRequest;
import dev.catchup.protocol.v1.KeyLookupRequest;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.KeyId;
import java.io.IOException;
import java.util.ArrayList;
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
 * its content. So is every key that a round has found incorrect, before another can confirm it.
 */
final class RecordPlacer {
  /** Bounds the work of one request, in keys times shards. */
  private static final int MAX_LOOKUP_COUNT = 1 << 21;

  private static final int MAX_KEY_COUNT = 1 << 15;

  /** A finding closes if its key moves; the next keys take their turn as these close. */
  private static final int MAX_CONFIRMED_KEY_COUNT = 256;

  /** The keys per read whose order is looked up in the source's store, with a request for each. */
  private static final int MAX_ORDERED_KEY_COUNT = 128;

  private final Map<Integer, AuditedShard> shards;
  private final SourceAgentClient client;
  private final KeyLookupRequest header;
  private final OverwrittenVersions overwritten;
  private final PlacedRecords records;
  private final int batchKeyCount;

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
    batchKeyCount = Math.clamp(MAX_LOOKUP_COUNT / shards.size(), 1, MAX_KEY_COUNT);
  }

  OverwrittenVersions getOverwrittenVersions() {
    return overwritten;
  }

  void readChanges(CopyReader reader) throws IOException {
    records.dropSettledKeys();
    reader.readChanges(records);
    Set<KeyId> doubtfulKeys = new LinkedHashSet<>();
    for (List<KeyId> keys : Iterables.partition(records.listPendingKeys(), batchKeyCount)) {
      if (!placeWrittenKeys(keys, doubtfulKeys)) {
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
    for (List<KeyId> keys : Iterables.partition(doubtfulKeys, batchKeyCount)) {
      if (!placeDoubtfulKeys(
          keys, gapShardsByKey, undecided, new LocateCall(shards, header, true))) {
        return;
      }
    }
    if (!undecided.isEmpty()) {
      orderVersions(undecided, gapShardsByKey);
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
  private boolean placeWrittenKeys(List<KeyId> keys, Set<KeyId> doubtfulKeys) {
    LocateCall call = new LocateCall(shards, header, false);
    for (KeyId key : keys) {
      List<Integer> presentShards = records.listShards(key);
      if (presentShards.size() == 1) {
        call.addRecord(presentShards.getFirst(), key, records.getFingerprint(key));
      } else if (presentShards.isEmpty()) {
        call.addRecordForAllShards(key, records.getFingerprint(key));
      }
    }
    if (!sendRequests(call)) {
      return false;
    }
    for (KeyId key : keys) {
      if (call.getHolders(key).stream().noneMatch(KeyHolder::hasMatch)) {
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
    keys.forEach(key -> call.addRecordForAllShards(key, records.getFingerprint(key)));
    if (!sendRequests(call)) {
      return false;
    }
    Optional<Problem> failure = call.getProblems().values().stream().findFirst();
    for (KeyId key : keys) {
      Set<Integer> gapShards = gapShardsByKey.get(key);
      if (failure.isPresent()) {
        // The key may have moved to a shard that has not answered.
        gapShards.forEach(shard -> skipRound(shard, failure.get()));
        if (records.listShards(key).isEmpty() && !call.getHolders(key).isEmpty()) {
          placeRecord(key, call);
        }
        continue;
      }
      Placement placement = placeRecord(key, call);
      records.settleRecord(key);
      if (placement.undecided().stream().anyMatch(holder -> gapShards.contains(holder.shard()))) {
        undecided.put(key, placement);
      }
    }
    return true;
  }

  /** Returns false if no shard has answered. One that has not may be missing its records. */
  private boolean sendRequests(LocateCall call) {
    call.sendRequests(client);
    call.getProblems().forEach(this::skipRound);
    return call.getProblems().size() < shards.size();
  }

  private Placement placeRecord(KeyId key, LocateCall call) {
    List<KeyHolder> holders = new ArrayList<>(call.getHolders(key));
    for (int shard : overwritten.listShards(key)) {
      if (!holders.removeIf(
              holder -> holder.shard() == shard && overwritten.containsVersion(key, holder))
          && !call.getProblems().containsKey(shard)) {
        overwritten.removeVersion(key, shard);
        records.showRecord(shard, key, Fingerprints.ABSENT);
      }
    }
    Placement placement = Placement.placeRecord(holders);
    records.moveRecord(
        key, placement.shards().isEmpty() ? chooseShardOfUnknownKey(key) : placement.shards());
    for (KeyHolder holder : placement.overwritten()) {
      overwritten.addVersion(key, holder);
      records.showRecord(holder.shard(), key, holder.fingerprint());
    }
    return placement;
  }

  /** A record that no shard has is unexpected where it was, or else in the lowest shard. */
  private List<Integer> chooseShardOfUnknownKey(KeyId key) {
    List<Integer> overwrittenShards = overwritten.listShards(key);
    return Stream.concat(records.listShards(key).stream(), shards.keySet().stream().sorted())
        .filter(shard -> !overwrittenShards.contains(shard))
        .limit(1)
        .toList();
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
