package dev.catchup.testbed.runner.generate;

import dev.catchup.testbed.common.copyhost.KeyPick;
import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.scenario.FaultKind;
import dev.catchup.testbed.common.scenario.Names;
import dev.catchup.testbed.common.scenario.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws a topology, applier settings and overlapping faults from a seed. */
final class ScenarioGenerator {
  private static final int SHARD_COUNT = 8;
  private static final int DURATION_SECONDS = 60;
  private static final int FAULT_COUNT = 24;

  /** The load can reach its rate only if it outlasts each outage of a broker, and the restart. */
  private static final int BROKER_RECOVERY_SECONDS = 20;

  /** Higher seeds add several shards per fault, repeats, large counts and damaged brokers. */
  static final long MAX_PLAIN_SEED = 100;

  private final long seed;
  private final boolean isWidened;
  private final SplittableRandom random;
  private final Topology topology;

  /** If set, the only broker that fails, so that the other two keep every committed entry. */
  private final @Nullable String damagedBrokerTarget;

  private int loadSeconds = DURATION_SECONDS;

  ScenarioGenerator(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    topology =
        new Topology(
            SHARD_COUNT,
            chooseValue(1, 3, 3),
            chooseValue(1, 2, 3),
            chooseValue(1, 3, 3, 5),
            null,
            0);
    isWidened = seed > MAX_PLAIN_SEED;
    damagedBrokerTarget =
        topology.sourceNodeCount() == 3 && chooseWidening() ? generateNode(Role.SOURCE) : null;
  }

  String generateScenario() {
    List<String> lines = new ArrayList<>();
    lines.add("seed: " + seed);
    lines.add(
        "topology: {shards: %d, source_nodes: %d, copy_hosts: %d, monitors: %d%s}"
            .formatted(
                SHARD_COUNT,
                topology.sourceNodeCount(),
                topology.copyHostCount(),
                topology.monitorCount(),
                chooseValue("", "", ", log_retention: 15s")));
    lines.add(
        "workload: {initial_records: 8000, writes_per_second: 1000, shard_skew: 0.9,"
            + " key_skew: 0.99, idle_shard_fraction: 0.2, status_queries_per_second: 20"
            + (chooseWidening() ? ", hot_shards: {count: 1, writes_per_second: 1000}}" : "}"));
    lines.add("appliers:");
    Stream.of(View.values()).map(this::generateApplier).forEach(lines::add);
    lines.add("faults:");
    random.ints(FAULT_COUNT, 1, DURATION_SECONDS).sorted().boxed().toList().stream()
        .map(this::generateFault)
        .forEach(lines::add);
    if (damagedBrokerTarget != null) {
      lines.add(generateBrokerDamage(damagedBrokerTarget));
    }
    lines.add(1, "duration: " + loadSeconds + "s");
    // Gaps that remain are overdue by then, and there is time left to check that findings close.
    lines.add("  - {at: %ds, kind: repair}".formatted(loadSeconds + 45));
    return String.join("\n", lines) + "\n";
  }

  private String generateApplier(View view) {
    return "  %s: {workers: %d, watermark: %s, coalesce: %b}"
        .formatted(
            view.getName(),
            chooseValue(1, 4),
            chooseValue("contiguous", "max_applied"),
            random.nextBoolean());
  }

  private String generateFault(int timeSeconds) {
    FaultKind kind = chooseValue(FaultKind.values());
    String fields = generateFields(kind, timeSeconds);
    if (fields.startsWith("view") && chooseWidening()) {
      fields += ", repeat: {every: %ds, times: 3}".formatted(chooseValue(1, 6));
    }
    return formatFault(timeSeconds, kind, fields);
  }

  private String generateBrokerDamage(String target) {
    int timeSeconds = random.nextInt(1, DURATION_SECONDS);
    int durationSeconds = chooseValue(2, 8);
    String outage = target + ", duration: " + durationSeconds + "s";
    extendLoadPastOutage(timeSeconds + durationSeconds);
    return chooseValue(
        formatFault(
            timeSeconds,
            FaultKind.FLIP_STORED_BIT,
            target + ", pick: cold, shard: " + random.nextInt(SHARD_COUNT)),
        formatFault(timeSeconds, FaultKind.WIPE_DISK, outage),
        formatFault(timeSeconds, FaultKind.RESTORE_OLD_DISK, outage + ", age: 20s"));
  }

  private static String formatFault(int timeSeconds, FaultKind kind, String fields) {
    return "  - {at: %ds, kind: %s, %s}".formatted(timeSeconds, Names.formatConstant(kind), fields);
  }

  private String generateSeveralShards() {
    String shardList = random.ints(0, SHARD_COUNT).distinct().limit(3).boxed().toList().toString();
    return "shard: " + chooseValue("all", shardList);
  }

  private String generateFields(FaultKind kind, int timeSeconds) {
    String shard = "shard: " + random.nextInt(SHARD_COUNT);
    String viewShard =
        "view: "
            + chooseValue(View.values()).getName()
            + ", "
            + (chooseWidening() ? generateSeveralShards() : shard);
    String count = ", count: " + (chooseWidening() ? 400 : chooseValue(1, 1, 3, 20));
    String pick = ", pick: " + Names.formatConstant(chooseValue(KeyPick.values()));
    int durationSeconds = chooseValue(2, 8, 15, 35);
    String duration = ", duration: " + durationSeconds + "s";
    String age = ", age: " + chooseValue(5, 20, 60) + "s";
    return switch (kind) {
      case SKIP_ENTRY,
          SKIP_DELETE,
          SKIP_KEY,
          CRASH_AFTER_CURSOR,
          DELETE_RECORD,
          CORRUPT_RECORD,
          DUPLICATE_RECORD ->
          viewShard + count + pick;
      case FLIP_STORED_BIT -> viewShard + pick;
      case INSERT_UNEXPECTED_RECORD, REWIND_WATERMARK, ADVANCE_WATERMARK, REPAIR ->
          viewShard + count;
      case RESTORE_OLD_SNAPSHOT -> viewShard + age;
      case DELAY_APPLY -> viewShard + ", delay: " + chooseValue(3, 15, 40) + "s" + duration;
      case STALL_WORKER -> viewShard + duration;
      case SET_RATE ->
          shard + ", writes_per_second: " + chooseValue(5, 500) + chooseValue(count, duration);
      case SOURCE_FAILOVER -> chooseValue("shard: all", viewShard + count);
      case MOVE_SHARD -> viewShard + ", " + generateTarget(Role.COPY_HOST);
      case KILL, PAUSE -> generateOutageTarget(timeSeconds + durationSeconds) + duration;
      case PARTITION ->
          generateOutageTarget(timeSeconds + durationSeconds)
              + duration
              + chooseValue("", ", from: sources", ", from: monitors");
      case WIPE_DISK -> generateDiskTarget() + duration;
      case RESTORE_OLD_DISK -> generateDiskTarget() + age + duration;
      case SKEW_CLOCK ->
          generateTarget(Role.values()) + ", offset: " + chooseValue("-1h", "30s") + duration;
    };
  }

  private String generateOutageTarget(int endSeconds) {
    Role role = chooseValue(Role.values());
    if (role != Role.SOURCE) {
      return generateNode(role);
    }
    extendLoadPastOutage(endSeconds);
    return damagedBrokerTarget == null ? generateNode(role) : damagedBrokerTarget;
  }

  private void extendLoadPastOutage(int endSeconds) {
    loadSeconds = Math.max(loadSeconds, endSeconds + BROKER_RECOVERY_SECONDS);
  }

  /** Excludes brokers: the source could lose committed entries, and the ground truth with them. */
  private String generateDiskTarget() {
    return generateTarget(Role.COPY_HOST, Role.SOURCE_AGENT, Role.COPY_AGENT, Role.MONITOR);
  }

  private String generateTarget(Role... roles) {
    return generateNode(chooseValue(roles));
  }

  private String generateNode(Role role) {
    String index = Integer.toString(random.nextInt(topology.getNodeCount(role)));
    return "target: \"%s:%s\""
        .formatted(
            Names.formatConstant(role),
            role == Role.MONITOR ? chooseValue(index, "leader", "all") : index);
  }

  /** Draws no random number for a plain seed, whose scenario must stay reproducible. */
  private boolean chooseWidening() {
    return isWidened && random.nextInt(3) == 0;
  }

  @SafeVarargs
  private <T> T chooseValue(T... values) {
    return values[random.nextInt(values.length)];
  }
}
