package dev.catchup.connector.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.copy.CopyFollower;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CopyConversionTest {
  @Test
  void decodesNoRowByTheSchemaFromBeforeUnloggedConversion() throws Exception {
    TableCopyFixture fixture = new TableCopyFixture();
    try (AutoCloseable _ = fixture::close;
        CopyFollower follower = createFollower(fixture);
        CopyFollower laterFollower = createFollower(fixture)) {
      fixture.server.executeSql(
          "DROP TABLE t_0",
          "CREATE TABLE t_0 (k int PRIMARY KEY, position bigint, v varchar(9) CHARSET latin1)",
          "INSERT INTO t_0 VALUES (1, 1, '')");
      follower.readUntil(() -> assertThat(follower.getRecorder().getRows(0)).hasSize(1));

      fixture.server.executeUnlogged("ALTER TABLE t_0 CONVERT TO CHARACTER SET utf8mb4");
      fixture.server.executeSql("UPDATE t_0 SET v = 'café'");

      laterFollower.readUntil(() -> assertThat(laterFollower.getRecorder().getRows(0)).hasSize(1));
      follower.readUntil(
          () ->
              assertThat(follower.getRecorder().getRows(0))
                  .isEqualTo(laterFollower.getRecorder().getRows(0)));
    }
  }

  private static CopyFollower createFollower(TableCopyFixture fixture) throws Exception {
    CopyFollower follower =
        new CopyFollower(
            fixture.configureCopy(List.of()),
            Set.of(0),
            Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, 1));
    follower.setUnavailableShardConsumer(_ -> {});
    return follower;
  }
}
