package dev.catchup.connector.mysql;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.copy.CopyFollower;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.spi.Field;
import dev.catchup.spi.FieldType;
import dev.catchup.spi.ViewDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The source states no columns, as a topic of JSON documents does not. */
class SurrogateKeyTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "id int AUTO_INCREMENT PRIMARY KEY, code int UNIQUE, title text | true",
        "id int AUTO_INCREMENT PRIMARY KEY, code int, title char(9) UNIQUE | false",
        "id int PRIMARY KEY, code int UNIQUE, title text | false"
      })
  void refusesGeneratedKeyBesideUncomparedUniqueColumn(String columns, boolean isRefused)
      throws Exception {
    TestServer server = TestServer.resetPrimary();
    server.executeSql("CREATE TABLE t (%s)".formatted(columns));
    MapOptions options =
        new MapOptions(
            Map.of(
                "url", "mysql://%s/app".formatted(server.getAddress()),
                "user", "catchup",
                "password", "secret",
                "table", "t"));
    ViewDefinition view =
        new ViewDefinition(List.of(new Field("title", FieldType.STRING)), false, 1);

    try (CopyFollower follower =
        new CopyFollower(
            new MysqlConnector().configure(options, view),
            Set.of(0),
            Hashers.createRowHasher(new Projection(null, null, List.of()), 1))) {
      if (isRefused) {
        assertThatIOException()
            .isThrownBy(follower::readChanges)
            .withMessageContaining("unique column code");
      } else {
        assertThatCode(follower::readChanges).doesNotThrowAnyException();
      }
    }
  }
}
