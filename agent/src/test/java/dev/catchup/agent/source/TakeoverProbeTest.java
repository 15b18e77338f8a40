package dev.catchup.agent.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.catchup.agent.source.FeedReceiver.Mode;
import dev.catchup.spi.ShardId;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A standby that follows its peer, and is asked whether it is current. */
class TakeoverProbeTest {
  private static final ShardId SHARD = ShardId.of(0);

  private final ManualLoop loop = new ManualLoop();
  private final ShardState shard = loop.createShard(SHARD, loop);
  private final TestStream client = new TestStream(_ -> shard.getHandle(), loop, loop);

  @BeforeEach
  void startFollowing() {
    shard.beginHistory(AuditStreamTest.createRecords());
    ManualLoop.acceptHead(shard, -1, "");
    shard.getHandle().run(state -> state.getFeedReceiver().startFollowing(() -> {}));
    loop.advanceTime(Duration.ofMillis(100));
    assertThat(getMode()).isEqualTo(Mode.FOLLOWING);
  }

  @Test
  void readsTheSourceAndIsCurrentAtItsOwnNextHead() {
    long id = client.sendProbe("view", SHARD);
    assertThat(getMode()).isEqualTo(Mode.READING);
    assertThat(client.listReplies(id)).isEmpty();

    ManualLoop.acceptHead(shard, -1, "");

    assertThat(isCurrent(id)).isTrue();
    assertThat(shard.getRounds().streamSessions()).isEmpty();
  }

  @Test
  void isNotCurrentWithoutAHeadInTimeAndMayFollowAgain() {
    long id = client.sendProbe("view", SHARD);

    loop.advanceTime(FeedReceiver.MIN_DELAY);
    ManualLoop.acceptHead(shard, -1, "");

    assertThat(isCurrent(id)).isFalse();
    assertThat(getMode()).isEqualTo(Mode.ELIGIBLE);
  }

  @Test
  void keepsFollowingWithoutSpareCapacity() {
    client.permitsTakeover = false;

    assertThat(isCurrent(client.sendProbe("view", SHARD))).isFalse();
    assertThat(getMode()).isEqualTo(Mode.FOLLOWING);
  }

  private Mode getMode() {
    return shard.getHandle().getSummary().feedMode();
  }

  private boolean isCurrent(long id) {
    return Iterables.getOnlyElement(client.listReplies(id)).getIsCurrent();
  }
}
