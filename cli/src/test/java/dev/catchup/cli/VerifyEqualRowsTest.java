package dev.catchup.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A table without a key, whose number of equal rows changes during the verification. */
class VerifyEqualRowsTest extends VerifyTestBase {
  private static final String INSERT = "INSERT INTO %1$s VALUES (1)";
  private static final String DELETE =
      "DELETE FROM %1$s WHERE ctid = (SELECT ctid FROM %1$s WHERE value = 1 LIMIT 1)";

  @ParameterizedTest
  @CsvSource({
    "true, 1, MISSING unexpected",
    "true, -1, MISSING absent",
    "false, 1, MISSING unexpected",
    "false, -1, MISSING absent",
    "true, 0, CAUGHT_UP"
  })
  void comparesCountsAtOnePosition(boolean isRising, int surplus, String expected)
      throws Exception {
    String table = "rows_%s_%d".formatted(isRising, surplus + 1);
    createTable(table);
    if (surplus != 0) {
      subscriber.executeSql((surplus > 0 ? INSERT : DELETE).formatted(table));
    }

    List<String> results =
        runDuringWrites(
            (isRising ? INSERT : DELETE).formatted(table),
            () -> summarizeResults(runVerify("postgres", subscriber, "--json", "--table", table)));

    assertThat(results).singleElement().asString().startsWith(table + " " + expected);
  }

  @Test
  void needsNoLogWhileOnlyOtherRowsAreWritten() throws Exception {
    createTable("resting");

    List<String> results =
        runDuringWrites(
            "INSERT INTO resting SELECT max(value) + 1 FROM resting",
            () -> summarizeResults(runVerify("reader", subscriber, "--json", "--table=resting")));

    assertThat(results).containsExactly("resting CAUGHT_UP");
  }

  private static void createTable(String table) throws Exception {
    createTables(
        "CREATE TABLE %1$s (value int); ALTER TABLE %1$s REPLICA IDENTITY FULL".formatted(table));
    writeRows(
        "INSERT INTO %s SELECT least(i %% 100, 1) FROM generate_series(1, 20000) i"
            .formatted(table));
  }

  private static <T> T runDuringWrites(String sql, Callable<T> action) throws Exception {
    AtomicBoolean isDone = new AtomicBoolean();
    FutureTask<Void> writer =
        new FutureTask<>(
            () -> {
              try (Connection connection = primary.openConnection();
                  Statement statement = connection.createStatement()) {
                while (!isDone.get()) {
                  statement.execute(sql + "; SELECT pg_sleep(0.01)");
                }
              }
              return null;
            });
    Thread.ofPlatform().start(writer);
    try {
      return action.call();
    } finally {
      isDone.set(true);
      writer.get();
    }
  }
}
