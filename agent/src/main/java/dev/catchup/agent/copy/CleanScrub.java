package dev.catchup.agent.copy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.catchup.agent.copy.audit.CopyShard;
import dev.catchup.agent.support.Environment;
import dev.catchup.core.report.ScrubScope;
import dev.catchup.protocol.ScrubScopeCodec;
import dev.catchup.protocol.v1.SavedScrubProto;
import dev.catchup.spi.ScrubCoverage;
import dev.catchup.spi.ShardId;
import java.util.Collection;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A scrub pass after which some shards had no difference. After a restart, their verdicts need not
 * wait for the next pass, and state the time of this one.
 */
record CleanScrub(Set<ShardId> shards, long startNanos, ScrubCoverage coverage) {
  /** Returns the oldest of the passes that the results without a difference reflect. */
  static Optional<CleanScrub> findScrub(Collection<CopyShard> candidates) {
    Set<ShardId> shards = new HashSet<>();
    ReadTime oldest = null;
    for (CopyShard shard : candidates) {
      ReadTime read = shard.getOutcome().findCleanRead();
      if (read != null && read.storageCheckedNanos().isPresent()) {
        shards.add(shard.getId());
        oldest = oldest == null || getPassNanos(read) - getPassNanos(oldest) < 0 ? read : oldest;
      }
    }
    return Optional.ofNullable(oldest)
        .map(read -> new CleanScrub(shards, getPassNanos(read), read.coverage()));
  }

  /** Takes the higher age of the two clocks, since either may have been set back meanwhile. */
  static Optional<CleanScrub> decodeScrub(SavedScrubProto proto, Environment environment) {
    long nowNanos = environment.readNanos();
    long wallAgeNanos = MILLISECONDS.toNanos(environment.readWallMillis() - proto.getWallMillis());
    long ageNanos = Math.max(wallAgeNanos, nowNanos - proto.getMonotonicNanos());
    if (proto.getShardsCount() == 0 || wallAgeNanos < 0) {
      return Optional.empty();
    }
    return Optional.of(
        new CleanScrub(
            proto.getShardsList().stream().map(ShardId::parse).collect(Collectors.toSet()),
            nowNanos - ageNanos,
            ScrubScopeCodec.decodeScope(proto.getScope()).coverage()));
  }

  SavedScrubProto encodeScrub(Environment environment) {
    long ageMillis = NANOSECONDS.toMillis(environment.computeAgeNanos(startNanos)) + 1;
    return SavedScrubProto.newBuilder()
        .addAllShards(shards.stream().map(ShardId::toString).toList())
        .setWallMillis(environment.readWallMillis() - ageMillis)
        .setMonotonicNanos(startNanos)
        .setScope(ScrubScopeCodec.encodeScope(new ScrubScope(coverage, 0, 0)))
        .build();
  }

  private static long getPassNanos(ReadTime read) {
    return read.storageCheckedNanos().orElseThrow();
  }
}
