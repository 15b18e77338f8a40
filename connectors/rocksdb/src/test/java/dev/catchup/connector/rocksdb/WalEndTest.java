package dev.catchup.connector.rocksdb;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.copy.CopyFollower;
import dev.catchup.projection.FieldDeclaration;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.spi.FieldType;
import dev.catchup.spi.ViewDefinition;
import dev.catchup.spi.copy.CopyCondition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Damage to the last record of the WAL, which no later record proves. */
class WalEndTest extends StoreTestBase {
  private static final String LAST_KEY = "d/0/last";

  /** Of a batch with one put: a sequence number, a count, a type and the key's length. */
  private static final int BATCH_PREFIX_LENGTH = 14;

  @ParameterizedTest
  @CsvSource({
    "0, payload, false",
    "0, payload, true",
    "0, length, false",
    "0, zeros, false",
    "0, truncation, false",
    "2, payload, false",
    "2, length, false"
  })
  void reportsDamageUntilFlush(int recycledFileCount, String damage, boolean isBuffered)
      throws Exception {
    try (CopyFollower follower = writeAndFollow(recycledFileCount, isBuffered)) {
      assertThat(findDamage(follower)).isEmpty();
      damageLastRecord(damage, recycledFileCount > 0 ? 11 : 7);
      follower.completeScrubPass();

      follower.readUntil(() -> assertThat(findDamage(follower)).isPresent());
      assertThat(follower.getRecorder().getRows(0)).hasSize(1);

      store.flush();
      follower.readChanges();
      assertThat(findDamage(follower)).isEmpty();
      assertThat(follower.getRecorder().getRows(0)).hasSize(2);
    }
  }

  @Test
  @ExpectedToFail(value = "L23", withExceptions = ConditionTimeoutException.class)
  void reportsErasedHeaderInRecycledFile() throws Exception {
    try (CopyFollower follower = writeAndFollow(2, false)) {
      damageLastRecord("zeros", 11);
      follower.completeScrubPass();

      CopyFollower.waitUntil(
          Duration.ofSeconds(5),
          () -> {
            follower.readChanges();
            assertThat(findDamage(follower)).isPresent();
          });
    }
  }

  private CopyFollower writeAndFollow(int recycledFileCount, boolean isBuffered) throws Exception {
    openStore(
        Map.of(
            "recycle_log_file_num", String.valueOf(recycledFileCount),
            "manual_wal_flush", String.valueOf(isBuffered),
            "wal_recovery_mode", "kPointInTimeRecovery"),
        _ -> {});
    for (int i = 0; i < 3; i++) {
      putEntries(1, 100, "flushed");
      store.flush();
    }
    store.put("d/0/first", "{\"_position\":1}");
    store.put(LAST_KEY, "{\"_position\":2}");
    store.getDatabase().flushWal(false);
    Projection projection =
        new Projection(null, null, List.of(new FieldDeclaration("title", FieldType.STRING)));
    CopyFollower follower =
        new CopyFollower(
            new RocksDbConnector()
                .configure(
                    new MapOptions(
                        Map.of("path", store.directory, "key_layout", "d/{shard}/{key}")),
                    new ViewDefinition(projection.getFields(), false, 2)),
            Set.of(0),
            Hashers.createRowHasher(projection, 7));
    follower.readChanges();
    return follower;
  }

  private void damageLastRecord(String damage, int headerLength) throws IOException {
    Path wal = store.findNewestWal();
    byte[] bytes = Files.readAllBytes(wal);
    int keyIndex = new String(bytes, ISO_8859_1).indexOf(LAST_KEY);
    int headerIndex = keyIndex - BATCH_PREFIX_LENGTH - headerLength;
    switch (damage) {
      case "payload" -> bytes[keyIndex] ^= 1;
      case "length" -> bytes[headerIndex + 5] ^= 1;
      case "zeros" -> Arrays.fill(bytes, headerIndex, bytes.length, (byte) 0);
      default -> bytes = Arrays.copyOf(bytes, keyIndex);
    }
    Files.write(wal, bytes, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING);
  }

  private static Optional<CopyCondition.StorageDamaged> findDamage(CopyFollower follower) {
    return follower.getStatus(0).findCondition(CopyCondition.StorageDamaged.class);
  }
}
