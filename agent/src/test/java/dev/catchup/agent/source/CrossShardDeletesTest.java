package dev.catchup.agent.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.support.Environment;
import dev.catchup.core.audit.AuditSession;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.placement.KeyHolder;
import dev.catchup.core.source.SourceShard;
import dev.catchup.projection.Projection;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import dev.catchup.spi.Source;
import dev.catchup.spi.SourceReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The new shard deletes three keys, two of which are live in the old shard. */
class CrossShardDeletesTest {
  private static final KeyId DELETED_KEY = new KeyId(1, 1);
  private static final KeyId REWRITTEN_KEY = new KeyId(2, 2);
  private static final KeyId LOCAL_KEY = new KeyId(3, 3);

  private FollowedShard oldShard;
  private FollowedShard newShard;

  @BeforeEach
  void createShards(@TempDir Path directory) {
    ProjectionLayout layout =
        ProjectionLayout.createLayout(
            List.of(Projection.WHOLE_DOCUMENT), 1, directory, () -> 1L << 26);
    oldShard = createShard(layout);
    newShard = createShard(layout);
    appendEntry(oldShard, 0, DELETED_KEY, new long[] {1}, 30);
    appendEntry(oldShard, 1, REWRITTEN_KEY, new long[] {1}, 10);
    appendEntry(newShard, 0, DELETED_KEY, null, 20);
    appendEntry(newShard, 1, REWRITTEN_KEY, null, 20);
    appendEntry(newShard, 2, LOCAL_KEY, null, 20);
    newShard.markSynchronized(2, System.nanoTime(), "");
  }

  @Test
  void keepsOnlyTheDeleteOfAnEarlierLiveVersion() {
    assertThat(trimHistory(List.of(oldShard, newShard))).containsExactly(DELETED_KEY);
    assertThat(newShard.getState().isKeyPinned(DELETED_KEY)).isTrue();

    // Like a restart, this makes the next trim scan the index for deleted keys.
    appendEntry(newShard, 3, LOCAL_KEY, null, 5);
    newShard.markCompacted(3);
    assertThat(trimHistory(List.of(oldShard, newShard))).containsExactly(DELETED_KEY);
  }

  @Test
  void keepsTheDeleteOfAVersionWhoseShardHasLaterWrites() {
    trimHistory(List.of(oldShard));

    assertThat(trimHistory(List.of(oldShard, newShard))).containsExactly(DELETED_KEY);
  }

  @Test
  void ordersVersionsThatHaveLeftBothHistories() {
    appendEntry(newShard, 3, DELETED_KEY, new long[] {2}, 15);
    newShard.markSynchronized(3, System.nanoTime(), "");
    trimHistory(List.of(oldShard, newShard));

    assertThat(findHolder(newShard).followsLiveVersion(findHolder(oldShard))).isTrue();
    assertThat(findHolder(oldShard).followsLiveVersion(findHolder(newShard))).isFalse();
  }

  /** A restarted agent has not seen its older entries expire either. */
  @Test
  @ExpectedToFail(value = "engines-5", withExceptions = AssertionError.class)
  void ordersVersionsThatExpiredUnobserved() {
    appendEntry(newShard, 3, DELETED_KEY, new long[] {2}, 15);
    oldShard.getState().trimHistory(System.nanoTime(), 1);
    newShard.getState().trimHistory(System.nanoTime(), 3);

    assertThat(findHolder(newShard).followsLiveVersion(findHolder(oldShard))).isTrue();
  }

  @Test
  void datesNoTruncationByTheRecordThatTakesItsPosition() throws IOException {
    Source source =
        new Source() {
          @Override
          public SourceReader openReader(
              String name, Set<Integer> shards, Map<Integer, ResumePoint> points) {
            throw new UnsupportedOperationException();
          }

          @Override
          public Map<Long, Long> readCommitTimes(int shard, SortedSet<Long> positions) {
            return Map.of(0L, System.currentTimeMillis());
          }

          @Override
          public Map<Long, byte[]> readRecordKeys(int shard, SortedSet<Long> positions) {
            return Map.of(0L, new byte[] {7});
          }
        };
    StoredRecord record = new StoredRecord(DELETED_KEY, Positions.BEFORE_FIRST, 1);
    Map<StoredRecord, KeyHolder> holders = new HashMap<>(Map.of(record, findHolder(newShard)));

    new ExactTimes(source, 0, newShard).addTimes(holders, Set.of());

    assertThat(holders.get(record).followsLiveVersion(findHolder(oldShard))).isFalse();
  }

  private static KeyHolder findHolder(FollowedShard shard) {
    return KeyHolder.findHolder(
            0,
            shard.getState(),
            0,
            StoredRecord.createAbsent(DELETED_KEY),
            Positions.MAX,
            shard.readClocks())
        .orElseThrow();
  }

  @Test
  void waitsUntilEveryShardIsRead() {
    assertThat(new CrossShardDeletes(List.of(oldShard, newShard)).pinDeletes(System.nanoTime()))
        .isFalse();
    assertThat(trimHistory(List.of(oldShard, newShard))).containsExactly(DELETED_KEY);
  }

  @Test
  @ExpectedToFail(value = "K24", withExceptions = AssertionError.class)
  void keepsTheDeleteOfAVersionThatAnotherAgentFollows() {
    assertThat(trimHistory(List.of(newShard))).contains(DELETED_KEY);
  }

  /** Returns the keys that the new shard still knows as deleted. */
  private List<KeyId> trimHistory(List<FollowedShard> shards) {
    oldShard.markSynchronized(1, System.nanoTime(), "");
    long cutoffNanos = System.nanoTime();
    assertThat(new CrossShardDeletes(shards).pinDeletes(cutoffNanos)).isTrue();
    shards.forEach(shard -> shard.trimHistory(cutoffNanos, false));
    return Stream.of(DELETED_KEY, REWRITTEN_KEY, LOCAL_KEY)
        .filter(newShard.getState()::isKeyDeleted)
        .toList();
  }

  private static FollowedShard createShard(ProjectionLayout layout) {
    FollowedShard shard =
        new FollowedShard(AuditSession.createKeyLimit(1L << 30), Environment.SYSTEM);
    shard.beginHistory(new SourceShard("history", 0, 1, layout.pool()));
    return shard;
  }

  private static void appendEntry(
      FollowedShard shard, long position, KeyId key, long[] fingerprints, long ageMinutes) {
    shard.appendEntry(
        position, key, new byte[1], fingerprints, System.currentTimeMillis() - ageMinutes * 60_000);
  }
}
