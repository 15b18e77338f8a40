package dev.catchup.testbed.runner.load;

import static dev.catchup.testbed.runner.cluster.PostgresServers.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.scenario.Durations;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.runner.support.TestbedException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Writes the workload of a one-shard scenario to a table, with a transaction for each write. */
public final class PostgresLoad implements AutoCloseable {
  /** Far more than are busy at once, so that a write seldom waits for a connection. */
  private static final int CONNECTION_COUNT = 64;

  private static final int INITIAL_BATCH_SIZE = 10_000;
  private static final String DELETE = "DELETE FROM " + TABLE + " WHERE key = ?";
  private static final String UPSERT =
      "INSERT INTO "
          + TABLE
          + " VALUES (?, ?::jsonb) ON CONFLICT (key) DO UPDATE SET document = excluded.document";

  private final Scenario scenario;
  private final String url;
  private final ShardLoad shard;
  private final List<Thread> threads = new ArrayList<>();
  private final AtomicReference<@Nullable SQLException> firstFailure = new AtomicReference<>();
  private @Nullable LoadMeter meter;

  public PostgresLoad(Scenario scenario, String url) {
    this.scenario = scenario;
    this.url = url;
    shard =
        new ShardLoad(
            0,
            new ShardWrites(0, scenario.workload(), new SplittableRandom(scenario.seed())),
            new ShardSchedule(
                scenario.workload().getTotalWritesPerSecond(),
                0,
                Durations.convertToSeconds(scenario.duration())));
  }

  public void writeInitialRecords() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        PreparedStatement upsert = connection.prepareStatement(UPSERT)) {
      for (long index = 0; index < scenario.workload().initialRecordCount(); index++) {
        bindWrite(upsert, shard.writes.createInitialWrite(index)).addBatch();
        if (index % INITIAL_BATCH_SIZE == 0) {
          upsert.executeBatch();
        }
      }
      upsert.executeBatch();
    }
  }

  public void startLoad(LoadGenerator.LatencyListener listener) {
    LoadMeter newMeter = new LoadMeter(scenario.duration(), (_, _, _, _, _) -> {}, listener);
    meter = newMeter;
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      threads.add(
          Thread.ofPlatform().name("load-" + index).daemon().start(() -> sendWrites(newMeter)));
    }
  }

  private void sendWrites(LoadMeter meter) {
    try (Connection connection = DriverManager.getConnection(url);
        PreparedStatement upsert = connection.prepareStatement(UPSERT);
        PreparedStatement delete = connection.prepareStatement(DELETE)) {
      for (ShardLoad.DueWrite due = takeNextWrite(); due != null; due = takeNextWrite()) {
        while (meter.getTime() < due.time()) {
          if (Thread.currentThread().isInterrupted()) {
            return;
          }
          LockSupport.parkNanos((long) ((due.time() - meter.getTime()) * 1e9));
        }
        bindWrite(due.write().value == null ? delete : upsert, due.write()).executeUpdate();
        meter.recordLatency(due.time());
      }
    } catch (SQLException e) {
      firstFailure.compareAndSet(null, e);
    }
  }

  /** Returns null once the load has ended. */
  private synchronized ShardLoad.@Nullable DueWrite takeNextWrite() {
    return Thread.currentThread().isInterrupted() || shard.getNextTime() == ShardSchedule.NEVER
        ? null
        : shard.takeNextWrite();
  }

  private static PreparedStatement bindWrite(PreparedStatement statement, ShardWrites.Write write)
      throws SQLException {
    statement.setString(1, write.key);
    if (write.value != null) {
      statement.setString(2, new String(write.value, UTF_8));
    }
    return statement;
  }

  public void requireNoFailure() {
    SQLException failure = firstFailure.get();
    if (failure != null) {
      throw new TestbedException("A write to the primary failed: " + failure.getMessage(), failure);
    }
  }

  /** Stops writing, and returns when every write that was sent has committed. */
  public LoadResult stopLoad() throws InterruptedException {
    close();
    for (Thread thread : threads) {
      thread.join();
    }
    requireNoFailure();
    shard.schedule.skipWritesBefore(ShardSchedule.NEVER);
    return requireNonNull(meter).createResult(shard.schedule.getRequestedCount());
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
