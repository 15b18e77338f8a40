package dev.catchup.connector.postgresql;

import static dev.catchup.connector.postgresql.TestSources.SHARD;
import static dev.catchup.connector.postgresql.TestSources.configureSource;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.postgresql.source.PostgresSource;
import java.io.IOException;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A reload changes the spelling of keys when it adds the first copy that is not a table. */
class KeySpellingTest {
  /** The bug operator-r10-5. */
  @Test
  void keepsItsReadersUnlessATableHasKeysInAnotherSpelling() throws Exception {
    try (TestServer server = TestServer.startPrimary();
        PostgresSource reloaded = configureSource(server.getUrl());
        PostgresSource unaffected = configureShortestKeys(server);
        PostgresSource affected = configureShortestKeys(server)) {
      server.createTable("k numeric(4, 2) PRIMARY KEY, v numeric");
      assertThat(spellKey(unaffected)).isEqualTo("1.50");
      assertThat(unaffected.adoptCredentials(reloaded)).isTrue();

      server.createTable("k numeric PRIMARY KEY, v numeric");
      assertThat(spellKey(unaffected)).isEqualTo("1.50");
      assertThat(spellKey(affected)).isEqualTo("1.5");
      assertThat(affected.adoptCredentials(reloaded)).isFalse();
      assertThat(affected.adoptCredentials(configureShortestKeys(server))).isTrue();
    }
  }

  private static PostgresSource configureShortestKeys(TestServer server) {
    return (PostgresSource) configureSource(server.getUrl()).withShortestKeys();
  }

  private static String spellKey(PostgresSource source) throws IOException {
    return new String(source.normalizeKey(Set.of(SHARD), "1.50").get(SHARD), UTF_8);
  }
}
