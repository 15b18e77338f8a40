package dev.catchup.connector.postgresql;

import dev.catchup.connector.postgresql.server.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Connections that each run generated transactions until this is closed. */
final class ConcurrentWriters implements AutoCloseable {
  /** A duplicate key, a lock timeout, and a row that moved to another partition. */
  private static final Set<String> CONFLICT_STATES = Set.of("23505", "55P03", "40001");

  private final List<FutureTask<Void>> tasks = new ArrayList<>();
  private final Function<RandomGenerator, String> commandGenerator;
  private volatile boolean isClosed;

  ConcurrentWriters(
      TestServer server,
      int writerCount,
      long seed,
      Function<RandomGenerator, String> commandGenerator) {
    this.commandGenerator = commandGenerator;
    new SplittableRandom(seed)
        .splits(writerCount)
        .forEach(random -> tasks.add(new FutureTask<>(() -> runCommands(server, random))));
    tasks.forEach(Thread.ofPlatform()::start);
  }

  @Override
  public void close() throws InterruptedException, ExecutionException {
    isClosed = true;
    for (FutureTask<Void> task : tasks) {
      task.get();
    }
  }

  private Void runCommands(TestServer server, RandomGenerator random) throws Exception {
    try (Connection connection = server.openConnection()) {
      while (!isClosed) {
        try {
          Database.executeStatement(connection, commandGenerator.apply(random));
        } catch (SQLException e) {
          if (!CONFLICT_STATES.contains(e.getSQLState())) {
            throw e;
          }
        }
        Thread.sleep(Duration.ofMillis(1));
      }
    }
    return null;
  }
}
