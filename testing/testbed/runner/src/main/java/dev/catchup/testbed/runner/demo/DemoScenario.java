package dev.catchup.testbed.runner.demo;

import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.common.scenario.ScenarioParser;
import dev.catchup.testbed.runner.cluster.Machine;
import java.util.Locale;

/** The scenario of the demo. Its three faults hit different copy hosts, so all stay visible. */
final class DemoScenario {
  static final int LAGGING_SHARD = 0;
  static final int UNREACHABLE_SHARD = 0;
  static final int DELAY_SECONDS = 40;
  private static final int LARGE_SHARD_COUNT = 1_000;

  private DemoScenario() {}

  static int chooseShardCount(Machine machine) {
    return machine.isSmall() ? 32 : 256;
  }

  static int chooseMissingShard(int shardCount) {
    return shardCount > 3 ? 3 : 0;
  }

  static Scenario createScenario(int shardCount, Machine machine) {
    int copyHostCount = shardCount >= LARGE_SHARD_COUNT && !machine.isSmall() ? 8 : 3;
    int initialRecordCount = Math.max(20_000, shardCount * 100);
    int writesPerSecond = machine.isSmall() ? 300 : 1_000;
    return ScenarioParser.parseText(
        "demo",
        String.format(
            Locale.ROOT,
            """
        duration: 300d
        topology: {shards: %d, source_nodes: 3, copy_hosts: %d, monitors: 3, log_retention: 2h}
        workload:
          initial_records: %d
          writes_per_second: %d
          shard_skew: 1
          key_skew: 0.99
          mix: {insert: 0.1, update: 0.8, delete: 0.1}
        faults:
          - {at: 1s, kind: delay_apply, view: listing, shard: %d, delay: %ds}
          - {at: 1s, kind: skip_entry, view: search, shard: %d, pick: cold}
          - {at: 1s, kind: kill, target: "copy_host:0", duration: 300d}
        """,
            shardCount,
            copyHostCount,
            initialRecordCount,
            writesPerSecond,
            LAGGING_SHARD,
            DELAY_SECONDS,
            chooseMissingShard(shardCount)));
  }
}
