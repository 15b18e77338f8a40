package dev.catchup.testbed.copyhost;

import static dev.catchup.testbed.common.copyhost.CopyHostJson.MAPPER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.catchup.testbed.common.copyhost.ApplierSettings.WatermarkMode;
import dev.catchup.testbed.common.copyhost.CopyHostClient;
import dev.catchup.testbed.common.copyhost.DataFaultKind;
import dev.catchup.testbed.common.copyhost.FaultRequest;
import dev.catchup.testbed.common.copyhost.KeyPick;
import dev.catchup.testbed.common.copyhost.ResyncRequest;
import dev.catchup.testbed.common.copyhost.ShardProgress;
import dev.catchup.testbed.common.copyhost.StoredRow;
import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.common.document.KeyKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ApplierTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @EnumSource(WatermarkMode.class)
  void keepsAllViewsEqualToSourceAcrossRestartAndWipe(WatermarkMode mode) throws IOException {
    try (var fixture =
        new HostFixture(directory, mode, mode == WatermarkMode.MAX_APPLIED, View.values())) {
      for (boolean wipeDisk : List.of(false, true, false)) {
        fixture.writeWorkload(3000, Duration.ZERO);
        fixture.waitUntilApplied(View.LISTING, 0);
        fixture.log.compactShard(1);
        fixture.restartHost(wipeDisk);
        fixture.writeWorkload(300, Duration.ZERO);
        for (View view : View.values()) {
          assertThat(fixture.findIncorrectKeys(view)).as(view.getName()).isEmpty();
        }
      }
    }
  }

  @Test
  void writesNothingWhileIdle() throws IOException {
    try (var fixture = new HostFixture(directory, WatermarkMode.CONTIGUOUS, false, View.values())) {
      fixture.writeWorkload(100, Duration.ZERO);
      for (View view : View.values()) {
        assertThat(fixture.findIncorrectKeys(view)).isEmpty();
      }
      long journalBytes = sumJournalBytes(fixture);
      await().during(Duration.ofMillis(500)).until(() -> sumJournalBytes(fixture) == journalBytes);
    }
  }

  @Test
  void writesNothingAfterTheAppliersStop() throws IOException {
    try (var fixture = new HostFixture(directory, WatermarkMode.CONTIGUOUS, false, View.values())) {
      fixture.writeWorkload(10_000, Duration.ZERO);
      fixture.getClient().stopAppliers();
      long journalBytes = sumJournalBytes(fixture);
      fixture.writeWorkload(100, Duration.ZERO);
      await().during(Duration.ofSeconds(1)).until(() -> sumJournalBytes(fixture) == journalBytes);
    }
  }

  @Test
  void delaysOneViewShardWithoutBlockingOthers() throws IOException {
    try (var fixture =
        new HostFixture(directory, WatermarkMode.CONTIGUOUS, false, View.LISTING, View.REPLICA_A)) {
      FaultRequest delay =
          fixture.createFault(DataFaultKind.DELAY_APPLY, View.LISTING, 0, KeyPick.RANDOM);
      fixture.getClient().injectFault(delay.withTiming(Duration.ofHours(1), Duration.ofHours(1)));
      fixture.writeWorkload(100, Duration.ofHours(2));
      long dueHead = fixture.log.getHead(0);
      fixture.writeWorkload(10_000, Duration.ZERO);
      fixture.restartHost(false);

      assertThat(fixture.findIncorrectKeys(View.REPLICA_A)).isEmpty();
      fixture.waitUntilApplied(View.LISTING, 1);
      assertThat(fixture.getProgress(View.LISTING, 0).watermark()).isEqualTo(dueHead);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DELAY_APPLY", "STALL_WORKER"})
  void catchesUpWhenFaultExpires(DataFaultKind kind) throws IOException {
    try (var fixture = new HostFixture(directory, WatermarkMode.CONTIGUOUS, false, View.LISTING)) {
      FaultRequest fault = fixture.createFault(kind, View.LISTING, 2, KeyPick.RANDOM);
      fixture.getClient().injectFault(fault.withTiming(Duration.ofHours(1), Duration.ofSeconds(2)));
      fixture.writeWorkload(12_000, Duration.ZERO);
      assertThat(fixture.findIncorrectKeys(View.LISTING)).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(WatermarkMode.class)
  void passesStalledEntriesOnlyWithMaxAppliedWatermark(WatermarkMode mode) throws IOException {
    try (var fixture = new HostFixture(directory, mode, false, View.REPLICA_A)) {
      FaultRequest stall =
          fixture.createFault(DataFaultKind.STALL_WORKER, View.REPLICA_A, 1, KeyPick.RANDOM);
      fixture.getClient().injectFault(stall.withTiming(Duration.ZERO, Duration.ofHours(1)));
      fixture.writeWorkload(200, Duration.ZERO);
      fixture.waitUntilApplied(View.REPLICA_A, 1);
      fixture.writeWorkload(200, Duration.ZERO);
      fixture.waitUntilApplied(View.REPLICA_A, 1);

      ShardProgress progress = fixture.getProgress(View.REPLICA_A, 0);
      assertThat(progress.appliedPosition()).isLessThan(50);
      assertThat(progress.watermark() > progress.appliedPosition())
          .isEqualTo(mode == WatermarkMode.MAX_APPLIED);
    }
  }

  @Test
  void servesReadsAndRefusesUnknownShard() throws IOException {
    try (var fixture = new HostFixture(directory, WatermarkMode.CONTIGUOUS, false, View.SEARCH)) {
      String key = fixture.writeKey(KeyKind.COLD);
      fixture.waitUntilApplied(View.SEARCH, 0);
      CopyHostClient client = fixture.getClient();
      List<StoredRow> rows = client.getRecord(View.SEARCH, 0, key);
      String term = MAPPER.readTree(rows.getFirst().json()).get("body").asString().split(" ", 2)[0];

      assertThat(client.isHealthy()).isTrue();
      assertThat(client.searchTerm(0, term)).isEqualTo(rows);
      assertThat(client.searchTerm(1, term)).isEmpty();
      assertThatThrownBy(() -> client.resyncKeys(new ResyncRequest(View.SEARCH, 9, List.of(key))))
          .hasMessageContainingAll("400", "shard=9");
    }
  }

  private static long sumJournalBytes(HostFixture fixture) throws IOException {
    try (Stream<Path> files = Files.walk(fixture.getSettings().journalDirectory())) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }
}
