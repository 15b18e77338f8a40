package dev.catchup.agent.source;

import com.google.common.collect.Lists;
import dev.catchup.agent.source.SourceRole.AuditedView;
import dev.catchup.agent.support.AccessPolicy;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.placement.KeyHolder;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.source.SourceShard;
import dev.catchup.protocol.PlacementCodec;
import dev.catchup.protocol.ProtocolVersion;
import dev.catchup.protocol.ReportCodec;
import dev.catchup.protocol.v1.DeleteListProto;
import dev.catchup.protocol.v1.DeleteRangeProto;
import dev.catchup.protocol.v1.KeyLookupRequest;
import dev.catchup.protocol.v1.KeyLookupResponse;
import dev.catchup.protocol.v1.ShardExtentProto;
import dev.catchup.protocol.v1.ShardLookupProto;
import dev.catchup.spi.Positions;
import dev.catchup.spi.Secrets;
import dev.catchup.spi.Source.ResumePoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Answers one request of a copy agent for the shards that hold some keys. */
final class KeyLocator {
  /** The keys that are looked up while a shard's lock is held. */
  private static final int SLICE_KEY_COUNT = 1024;

  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(3);

  private final @Nullable AuditedView view;
  private final AccessPolicy accessPolicy;
  private final KeyLookupRequest request;
  private final DeleteListing deleteListing = new DeleteListing();
  private final long arrivalNanos = System.nanoTime();
  private final KeyLookupResponse.Builder response = KeyLookupResponse.newBuilder();
  private boolean hasRequestedRead;

  KeyLocator(SourceRole role, AccessPolicy accessPolicy, KeyLookupRequest request) {
    view = role.findView(request.getView());
    this.accessPolicy = accessPolicy;
    this.request = request;
  }

  KeyLookupResponse locateKeys() throws InterruptedException {
    ProtocolVersion.checkVersion(request.getProtocolVersion());
    if (view != null && request.getNeedsNewHead()) {
      requestRead(view);
    }
    List<StoredRecord> commonRecords = PlacementCodec.decodeRecords(request.getCommonRecordsList());
    for (ShardLookupProto lookup : request.getShardsList()) {
      List<StoredRecord> records = new ArrayList<>(commonRecords);
      records.addAll(PlacementCodec.decodeRecords(lookup.getRecordsList()));
      searchShard(lookup, records)
          .ifPresent(
              problem ->
                  response.putProblems(lookup.getShard(), ReportCodec.encodeProblem(problem)));
    }
    return response.build();
  }

  private Optional<Problem> searchShard(ShardLookupProto lookup, List<StoredRecord> records)
      throws InterruptedException {
    int number = lookup.getShard();
    FollowedShard shard = view == null ? null : view.replica().findShard(number);
    if (view == null
        || shard == null
        || view.projectionFingerprint() != request.getProjectionFingerprint()
        || !accessPolicy.permitsRound(request.getAgentName(), request.getView(), number)) {
      return Optional.of(
          new Problem(
              Reason.CONFIGURATION_MISMATCH,
              "its configuration of this view-shard differs from the copy agent's"));
    }
    Optional<Problem> shardProblem = describeShard(view, shard, lookup);
    if (shardProblem.isPresent()) {
      return shardProblem;
    }
    Map<StoredRecord, KeyHolder> holders = new HashMap<>();
    Set<StoredRecord> pinnedDeletes = new HashSet<>();
    for (List<StoredRecord> slice : Lists.partition(records, SLICE_KEY_COUNT)) {
      synchronized (shard) {
        Optional<Problem> problem = waitUntilReadable(view, shard, Positions.NONE);
        if (problem.isPresent()) {
          return problem;
        }
        var clock = view.source().overwritesKeysAcrossShards() ? shard.readClocks() : null;
        for (StoredRecord record : slice) {
          KeyHolder.findHolder(
                  number,
                  shard.getState(),
                  view.policy().projection(),
                  record,
                  lookup.hasWatermark() ? lookup.getWatermark() : Positions.MAX,
                  clock)
              .ifPresent(holder -> holders.put(record, holder));
          if (shard.getState().isKeyPinned(record.key())) {
            pinnedDeletes.add(record);
          }
          if (shard.mayHavePendingEntry(record.key())) {
            response
                .addPendingHoldersBuilder()
                .setKeyHigh(record.key().high())
                .setKeyLow(record.key().low())
                .setShard(number);
          }
        }
      }
    }
    // Ordering such a delete takes requests to the store, which only an absent record is worth.
    pinnedDeletes.stream()
        .filter(record -> record.fingerprint() != Fingerprints.ABSENT)
        .forEach(holders::remove);
    removeClaimedTruncation(view, shard, lookup, holders);
    if (request.getNeedsExactTimes() && !holders.isEmpty()) {
      try {
        new ExactTimes(view.source(), number, shard).addTimes(holders, pinnedDeletes);
      } catch (IOException e) {
        return Optional.of(
            new Problem(
                Reason.SOURCE_UNREACHABLE, Secrets.redactSecrets(String.valueOf(e.getMessage()))));
      }
    }
    holders.forEach(
        (record, holder) -> response.addHolders(PlacementCodec.encodeHolder(record.key(), holder)));
    return Optional.empty();
  }

  /** Adds the extent of {@code shard} to the response, and its deletes if they are requested. */
  private Optional<Problem> describeShard(
      AuditedView audited, FollowedShard shard, ShardLookupProto lookup)
      throws InterruptedException {
    DeleteRangeProto range = lookup.getDeleteRange();
    boolean hasSharedKeys = audited.source().overwritesKeysAcrossShards();
    synchronized (shard) {
      Optional<Problem> problem =
          waitUntilReadable(
              audited,
              shard,
              hasSharedKeys && range.hasThroughPosition()
                  ? range.getThroughPosition()
                  : Positions.NONE);
      if (problem.isPresent()) {
        return problem;
      }
      SourceShard state = shard.getState();
      response.putExtents(
          lookup.getShard(),
          ShardExtentProto.newBuilder()
              .setHistoryId(state.getHistoryId())
              .setFirstPosition(state.getFirstPosition())
              .setHistoryFloor(state.getHistoryFloor())
              .build());
      if (lookup.hasDeleteRange()) {
        // A delete in one table never concerns the record of another.
        response.putDeletes(
            lookup.getShard(),
            hasSharedKeys
                ? deleteListing.listDeletes(
                    state, audited.policy().projection(), range, shard.getSynchronization().head())
                : DeleteListProto.newBuilder().setThroughPosition(Positions.MAX).build());
      }
      return Optional.empty();
    }
  }

  /**
   * Waits for a new head if the request needs one, or the present one is below {@code minHead}. The
   * caller holds the lock of {@code shard} while it relies on the answer.
   */
  private Optional<Problem> waitUntilReadable(
      AuditedView audited, FollowedShard shard, long minHead) throws InterruptedException {
    while (true) {
      Optional<Problem> problem =
          Optional.ofNullable(audited.replica().getProblem())
              .or(() -> shard.findHeadProblem(HEAD_TIMEOUT.toMillis()));
      if (problem.isPresent()) {
        return problem;
      }
      if (!shard.getState().isProjectionBuilt(audited.policy().projection())) {
        return Optional.of(ProjectionBuilder.BUILDING);
      }
      boolean needsNewHead =
          request.getNeedsNewHead() || shard.getSynchronization().head() < minHead;
      if (!needsNewHead || shard.hasHeadSince(arrivalNanos)) {
        return Optional.empty();
      }
      requestRead(audited);
      long remainingNanos = arrivalNanos + HEAD_TIMEOUT.toNanos() - System.nanoTime();
      if (remainingNanos <= 0) {
        return Optional.of(
            new Problem(Reason.SOURCE_AGENT_BEHIND, "it has not reached the head of a shard"));
      }
      TimeUnit.NANOSECONDS.timedWait(shard, remainingNanos);
    }
  }

  private void requestRead(AuditedView audited) {
    if (!hasRequestedRead) {
      hasRequestedRead = true;
      audited.replica().requestRead();
    }
  }

  /** The copy agent sees no watermark that covers such a delete, and would take it for lag. */
  private void removeClaimedTruncation(
      AuditedView audited,
      FollowedShard shard,
      ShardLookupProto lookup,
      Map<StoredRecord, KeyHolder> holders) {
    ResumePoint head =
        lookup.hasWatermark() && !holders.isEmpty()
            ? new TruncationClaims(audited, request.getView())
                .findClaimedHead(lookup.getShard(), shard, lookup.getWatermark())
            : null;
    if (head != null) {
      holders
          .values()
          .removeIf(
              holder ->
                  holder.position() == head.position()
                      && holder.isOrderedDelete()
                      && !holder.hasMatch());
    }
  }
}
