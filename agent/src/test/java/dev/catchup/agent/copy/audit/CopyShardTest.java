package dev.catchup.agent.copy.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.copy.TestShards;
import dev.catchup.agent.support.Environment;
import dev.catchup.core.finding.FindingOffer;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.ShardId;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class CopyShardTest {
  private long nowNanos;

  private final CopyShard shard =
      TestShards.createShard(
          ShardId.of(0),
          new Environment() {
            @Override
            public long readNanos() {
              return nowNanos;
            }

            @Override
            public long readWallMillis() {
              return 0;
            }

            @Override
            public long generateId() {
              return 1;
            }
          });

  /** The reader decodes the backlog from the page cache, which hides damage on the disk. */
  @Test
  void auditsGapsOnlyAfterAPassThatFollowsTheBacklogOfItsCheckpoint() {
    shard.markRestored(false);
    nowNanos = 10;
    shard.addProblem(new Problem(Reason.REBUILDING, "backlog"));
    assertThat(shard.drainProblem(OptionalLong.empty())).isNotNull();

    nowNanos = 20;
    assertThat(shard.drainProblem(OptionalLong.of(15))).isNull();

    shard.getTable().acceptOffer(new FindingOffer(List.of(), 0, Map.of(), 1), _ -> new KeyId(1, 1));
    assertThat(shard.drainProblem(OptionalLong.of(15))).isNotNull();
    assertThat(shard.drainProblem(OptionalLong.of(20))).isNull();
  }
}
