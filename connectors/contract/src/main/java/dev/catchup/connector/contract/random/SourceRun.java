package dev.catchup.connector.contract.random;

import static dev.catchup.connector.contract.copy.CopyFollower.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.LogRetention;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One seed of {@link RandomizedSourceContract}. */
final class SourceRun implements AutoCloseable {
  private static final int KEY_COUNT = 12;

  /** The peer's state stays outdated in most steps. */
  private static final long PEER_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final SourceFixture fixture;
  private final Scenario scenario;
  private final Map<ShardId, FollowedLog> emptyLogs = new TreeMap<>();

  /** The model: the value of each record. */
  private final Map<ModelKey, String> records = new TreeMap<>();

  private final List<Map<ShardId, FollowedLog>> checkpoints = new ArrayList<>();
  private @Nullable Map<ModelKey, String> snapshotRecords;

  /** Of the agents, with the one that the steps use first. */
  private final List<String> agentNames;

  private final Map<String, LogFollower> followersByName = new TreeMap<>();
  private int lastValue;

  SourceRun(SourceFixture fixture, long seed, boolean hasPeer) throws Exception {
    this.fixture = fixture;
    scenario = new Scenario(seed);
    for (int shard = 0; shard < fixture.getShardCount(); shard++) {
      emptyLogs.put(ShardId.of(shard), new FollowedLog(fixture.hasCrossShardEntries()));
    }
    checkpoints.add(emptyLogs);
    agentNames = new ArrayList<>(hasPeer ? List.of("follower", "peer") : List.of("follower"));
    for (String name : agentNames) {
      startFollower(name, emptyLogs);
    }
  }

  void runSteps(int stepCount) {
    scenario.addStep(12, "write", () -> writeRecords(drawKeys(), true));
    scenario.addStep(4, "delete", () -> writeRecords(drawKeys(), false));
    scenario.addStep(6, "verify", () -> verifyFollower(getFollower()));
    scenario.addOptionalStep(3, "poll once", () -> pollOnce(getFollower()));
    scenario.addOptionalStep(1, "verify a new reader", this::verifyNewReader);
    scenario.addOptionalStep(
        3, "checkpoint", () -> checkpoints.add(getFollower().createCheckpoint()));
    scenario.addOptionalStep(3, "resume the last checkpoint", () -> restart(checkpoints.getLast()));
    scenario.addOptionalStep(
        1, "resume any checkpoint", () -> restart(scenario.drawElement(checkpoints)));
    scenario.addOptionalStep(1, "restart without state", () -> restart(emptyLogs));
    scenario.addOptionalStep(1, "recreate the store", () -> clearStore(fixture::recreateStore));
    fixture
        .findTruncation()
        .ifPresent(
            truncation -> scenario.addOptionalStep(1, "truncate", () -> clearStore(truncation)));
    fixture
        .findBackup()
        .ifPresent(
            backup -> {
              scenario.addOptionalStep(
                  1, "restore the last snapshot", () -> restoreSnapshot(backup));
              scenario.addOptionalStep(
                  1, "replace with a sibling", () -> replaceWithSibling(backup));
              scenario.addStep(1, "save a snapshot", () -> saveSnapshot(backup));
            });
    fixture
        .listOperations()
        .forEach(operation -> scenario.addOptionalStep(1, operation.name(), operation.action()));
    if (agentNames.size() > 1) {
      scenario.addStep(6, "change to the peer", () -> Collections.rotate(agentNames, 1));
      scenario.addOptionalStep(
          2,
          "resume the peer's state",
          () -> restart(getFollower(agentNames.getLast()).createCheckpoint()));
    }
    scenario.runSteps(
        stepCount,
        new StoreOperation(
            "verify, and verify a new reader",
            () -> {
              followersByName.values().forEach(this::verifyFollower);
              verifyNewReader();
            }));
  }

  @Override
  public void close() throws Exception {
    for (LogFollower follower : followersByName.values()) {
      follower.close();
    }
    if (fixture.configureSource() instanceof LogRetention retention) {
      agentNames.forEach(name -> waitUntil(() -> retention.dropDurableReader(name)));
    }
  }

  private List<ModelKey> drawKeys() {
    return ModelKey.drawKeys(scenario, fixture.getShardCount(), KEY_COUNT, 4);
  }

  private void writeRecords(List<ModelKey> keys, boolean hasValue) throws Exception {
    for (ModelKey key : keys) {
      String value = hasValue ? Integer.toString(++lastValue) : null;
      scenario.recordDetail(key.name() + "=" + value);
      fixture.commitEntry(
          key.shard(), key.name(), value == null ? null : FollowedLog.formatDocument(value));
      records.compute(key, (_, _) -> value);
    }
  }

  private void clearStore(StoreOperation.Action action) throws Exception {
    action.run();
    records.clear();
  }

  private void saveSnapshot(SourceFixture.Backup backup) throws Exception {
    backup.saveSnapshot();
    snapshotRecords = Map.copyOf(records);
  }

  private void restoreSnapshot(SourceFixture.Backup backup) throws Exception {
    Map<ModelKey, String> restoredRecords = snapshotRecords;
    if (restoredRecords != null) {
      clearStore(backup::restoreSnapshot);
      records.putAll(restoredRecords);
    }
  }

  /** The two stores have equal positions, and differ only in their values. */
  private void replaceWithSibling(SourceFixture.Backup backup) throws Exception {
    List<ModelKey> keys = drawKeys();
    saveSnapshot(backup);
    restoreSnapshot(backup);
    writeRecords(keys, true);
    verifyFollower(getFollower());
    checkpoints.add(getFollower().createCheckpoint());
    restoreSnapshot(backup);
    writeRecords(keys, true);
  }

  private void restart(Map<ShardId, FollowedLog> checkpoint) throws Exception {
    getFollower().close();
    startFollower(agentNames.getFirst(), checkpoint);
  }

  private void startFollower(String name, Map<ShardId, FollowedLog> checkpoint) throws Exception {
    Supplier<Map<ShardId, FollowedLog>> peerLogs =
        () ->
            agentNames.stream()
                .filter(other -> !other.equals(name))
                .map(other -> getFollower(other).getLogs())
                .findFirst()
                .orElse(Map.of());
    followersByName.put(
        name, new LogFollower(fixture.configureSource(), name, checkpoint, peerLogs));
  }

  private LogFollower getFollower() {
    return getFollower(agentNames.getFirst());
  }

  private LogFollower getFollower(String name) {
    return requireNonNull(followersByName.get(name));
  }

  private static void pollOnce(LogFollower follower) {
    try {
      follower.pollReader();
    } catch (IOException _) {
      // The next poll continues after the last delivered entry.
    }
  }

  private void verifyNewReader() throws Exception {
    try (LogFollower scan = new LogFollower(fixture.configureSource(), null, emptyLogs, Map::of)) {
      verifyFollower(scan);
    }
  }

  /** The first head that follows the last write must be right: a later one is too late for P1. */
  private void verifyFollower(LogFollower verified) {
    long startNanos = System.nanoTime();
    Map<ShardId, Map<String, String>> firstRecords = new TreeMap<>();
    waitUntil(
        () -> {
          verified.pollReader();
          // A reader may wait for the snapshot of its peer.
          if (agentNames.size() > 1 && System.nanoTime() - startNanos > PEER_DELAY_NANOS) {
            followersByName.values().stream()
                .filter(follower -> !follower.equals(verified))
                .forEach(SourceRun::pollOnce);
          }
          verified
              .getLogs()
              .forEach(
                  (shard, log) -> {
                    if (log.hasHeadSince(startNanos)) {
                      firstRecords.computeIfAbsent(shard, _ -> log.computeRecords());
                    }
                  });
          assertThat(firstRecords)
              .as("shards with a new head, of %s", verified.getLogs())
              .hasSameSizeAs(emptyLogs);
        });
    firstRecords.forEach(
        (shard, actual) -> {
          Map<String, String> expected =
              new TreeMap<>(ModelKey.selectShard(records, shard.number()));
          // Such a version gives no wrong answer, but a later head must have its value.
          expected.replaceAll(
              (key, value) ->
                  FollowedLog.UNDECODABLE.equals(actual.get(key))
                      ? FollowedLog.UNDECODABLE
                      : value);
          assertThat(actual).as("records of shard %s", shard).isEqualTo(expected);
          if (actual.containsValue(FollowedLog.UNDECODABLE)) {
            waitUntil(
                () -> {
                  verified.pollReader();
                  assertThat(requireNonNull(verified.getLogs().get(shard)).computeRecords())
                      .isEqualTo(ModelKey.selectShard(records, shard.number()));
                });
          }
        });
  }
}
