package dev.catchup.core.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.command.Batch;
import dev.catchup.core.command.Command;
import dev.catchup.core.inventory.ViewShard;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommandBacklogTest {
  private static final List<Command> COMMANDS =
      IntStream.range(0, 5)
          .<Command>mapToObj(shard -> new Command.RemoveViewShard(new ViewShard("view", shard)))
          .toList();

  private final CommandBacklog backlog = new CommandBacklog();
  private int comparisonCount;

  @Test
  void comparesOnceForAllBatchesAndRepeatsALostBatch() {
    assertThat(planBatch().commands()).isEqualTo(COMMANDS.subList(0, 2));
    for (int from = 0; from < COMMANDS.size(); from += 2) {
      Batch batch = planBatch();
      assertThat(batch.commands()).isEqualTo(COMMANDS.subList(from, Math.min(from + 2, 5)));
      backlog.recordBatch(batch);
    }

    assertThat(comparisonCount).isEqualTo(1);
    assertThat(backlog.isEmpty()).isTrue();
  }

  @Test
  void comparesAgainAfterABatchOfAnotherLeader() {
    planBatch();
    backlog.recordBatch(new Batch(0, 0, COMMANDS.subList(4, 5)));

    assertThat(planBatch().commands()).isEqualTo(COMMANDS.subList(0, 2));
    assertThat(comparisonCount).isEqualTo(2);
  }

  private Batch planBatch() {
    backlog.beginBatch();
    List<Command> commands =
        backlog.planCommands(
            MonitorFixture.VIEW_SHARD,
            2,
            () -> {
              comparisonCount++;
              return COMMANDS;
            });
    backlog.endBatch(commands);
    return new Batch(0, 0, commands);
  }
}
