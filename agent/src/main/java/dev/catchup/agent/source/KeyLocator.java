package dev.catchup.agent.source;

import com.google.common.collect.Lists;
import dev.catchup.agent.source.SourceRole.AuditedView;
import dev.catchup.agent.support.AccessPolicy;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.placement.KeyHolder;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.protocol.PlacementCodec;
import dev.catchup.protocol.ProtocolVersion;
import dev.catchup.protocol.ReportCodec;
import dev.catchup.protocol.v1.KeyLookupRequest;
import dev.catchup.protocol.v1.KeyLookupResponse;
import dev.catchup.protocol.v1.ShardLookupProto;
import dev.catchup.spi.Secrets;
import dev.catchup.spi.Source;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers one request of a copy agent for the shards that hold some keys. */
final class KeyLocator {
  /** The keys that are looked up while a shard's lock is held. */
  private static final int SLICE_KEY_COUNT = 1024;

  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(3);

  private final @Nullable AuditedView view;
  private final AccessPolicy accessPolicy;
  private final KeyLookupRequest request;
  private final long arrivalNanos = System.nanoTime();
  private final KeyLookupResponse.Builder response = KeyLookupResponse.newBuilder();

  KeyLocator(SourceRole role, AccessPolicy accessPolicy, KeyLookupRequest request) {
    view = role.findView(request.getView());
    this.accessPolicy = accessPolicy;
    this.request = request;
  }

  KeyLookupResponse locateKeys() throws InterruptedException {
    ProtocolVersion.checkVersion(request.getProtocolVersion());
    if (view != null && request.getNeedsNewHead()) {
      view.replica().requestRead();
    }
    List<StoredRecord> commonRecords = PlacementCodec.decodeRecords(request.getCommonRecordsList());
    for (ShardLookupProto lookup : request.getShardsList()) {
      List<StoredRecord> records = new ArrayList<>(commonRecords);
      records.addAll(PlacementCodec.decodeRecords(lookup.getRecordsList()));
      searchShard(lookup.getShard(), records)
          .ifPresent(
              problem ->
                  response.putProblems(lookup.getShard(), ReportCodec.encodeProblem(problem)));
    }
    return response.build();
  }

  private Optional<Problem> searchShard(int number, List<StoredRecord> records)
      throws InterruptedException {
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
    Map<StoredRecord, KeyHolder> holders = new HashMap<>();
    for (List<StoredRecord> slice : Lists.partition(records, SLICE_KEY_COUNT)) {
      synchronized (shard) {
        Optional<Problem> problem = Optional.ofNullable(view.replica().getProblem());
        problem =
            problem.isPresent() ? problem : waitUntilReadable(shard, view.policy().projection());
        if (problem.isPresent()) {
          return problem;
        }
        var clock = view.source().overwritesKeysAcrossShards() ? shard.readClocks() : null;
        for (StoredRecord record : slice) {
          KeyHolder.findHolder(
                  number,
                  shard.getState(),
                  view.policy().projection(),
                  record.key(),
                  record.fingerprint(),
                  clock)
              .ifPresent(holder -> holders.put(record, holder));
        }
      }
    }
    if (request.getNeedsExactTimes() && !holders.isEmpty()) {
      try {
        addExactTimes(view.source(), number, holders);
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

  /** The caller holds the lock of {@code shard} while it relies on the answer. */
  private Optional<Problem> waitUntilReadable(FollowedShard shard, int projection)
      throws InterruptedException {
    while (true) {
      Optional<Problem> problem = shard.findHeadProblem(HEAD_TIMEOUT.toMillis());
      if (problem.isPresent()) {
        return problem;
      }
      if (!shard.getState().isProjectionBuilt(projection)) {
        return Optional.of(ProjectionBuilder.BUILDING);
      }
      if (!request.getNeedsNewHead() || shard.hasHeadSince(arrivalNanos)) {
        return Optional.empty();
      }
      long remainingNanos = arrivalNanos + HEAD_TIMEOUT.toNanos() - System.nanoTime();
      if (remainingNanos <= 0) {
        return Optional.of(
            new Problem(Reason.SOURCE_AGENT_BEHIND, "it has not reached the head of a shard"));
      }
      TimeUnit.NANOSECONDS.timedWait(shard, remainingNanos);
    }
  }

  private static void addExactTimes(Source source, int shard, Map<StoredRecord, KeyHolder> holders)
      throws IOException {
    Map<Long, Long> timesByPosition =
        source.readCommitTimes(
            shard,
            holders.values().stream()
                .map(KeyHolder::position)
                .collect(Collectors.toCollection(TreeSet::new)));
    holders.replaceAll(
        (record, holder) -> {
          Long millis = timesByPosition.get(holder.position());
          return millis == null ? holder : holder.withExactTime(millis, record.fingerprint());
        });
  }
}
