package dev.catchup.agent.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.spi.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpareCapacityTest {
  private static final ShardId SAME_SERVER = ShardId.of(99);
  private static final ShardId OTHER_SERVER = ShardId.of(100);

  private final ManualLoop loop = new ManualLoop();
  private final List<ShardState> shards = new ArrayList<>();
  private boolean isStarved;
  private final SpareCapacity capacity =
      new SpareCapacity(
          () -> isStarved,
          () -> shards.stream().map(ShardState::getHandle),
          shard -> "server-" + shard.number() / 100,
          loop);

  @Test
  void addsNoReaderToServerThatMayBeTheCause() {
    addShards(1);
    readHeadsAfter(1, shards);

    assertThat(capacity.permitsTakeover(SAME_SERVER, false)).isTrue();
    assertThat(capacity.permitsTakeover(OTHER_SERVER, false)).isFalse();
    assertThat(capacity.permitsTakeover(OTHER_SERVER, true)).isTrue();
  }

  @Test
  void rarelyRepeatsAnAttemptThatHasMovedNothing() {
    addShards(1);
    int permitCount = 0;
    for (int second = 0; second < 240; second++) {
      readHeadsAfter(1, shards);
      permitCount += capacity.permitsTakeover(SAME_SERVER, false) ? 1 : 0;
    }

    assertThat(permitCount).isEqualTo(20);
    assertThat(capacity.permitsTakeover(SAME_SERVER, true)).isTrue();
  }

  @Test
  void refusesWhileStarvedAndShortlyAfterwards() {
    isStarved = true;
    assertThat(capacity.permitsTakeover(SAME_SERVER, true)).isFalse();

    isStarved = false;
    loop.advanceTime(Duration.ofSeconds(2));
    assertThat(capacity.permitsTakeover(SAME_SERVER, true)).isFalse();

    loop.advanceTime(Duration.ofSeconds(1));
    assertThat(capacity.permitsTakeover(SAME_SERVER, true)).isTrue();
  }

  @Test
  void refusesIfOverATenthOfItsOwnReadableShardsAreLate() {
    addShards(12);
    readHeadsAfter(1, shards);
    for (ShardState failed : shards.subList(10, 12)) {
      failed.getHandle().run(shard -> shard.markUnavailable(new Problem(Reason.PAUSED, "")));
    }

    readHeadsAfter(2, shards.subList(0, 9));
    assertThat(capacity.permitsTakeover(SAME_SERVER, true)).isTrue();

    readHeadsAfter(2, shards.subList(0, 8));
    assertThat(capacity.permitsTakeover(SAME_SERVER, true)).isFalse();
  }

  private void addShards(int count) {
    for (int number = 0; number < count; number++) {
      ShardState shard = loop.createShard(ShardId.of(number), loop);
      shard.beginHistory(AuditStreamTest.createRecords());
      shards.add(shard);
    }
  }

  private void readHeadsAfter(int seconds, List<ShardState> read) {
    loop.advanceTime(Duration.ofSeconds(seconds));
    read.forEach(shard -> ManualLoop.acceptHead(shard, -1, ""));
  }
}
