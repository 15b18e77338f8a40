package dev.catchup.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigWatcherTest {
  private final List<String> deliveredNames = new CopyOnWriteArrayList<>();
  @TempDir Path directory;
  @TempDir Path stagingDirectory;
  private Path file;
  private ConfigWatcher watcher;

  @BeforeEach
  void createWatcher() throws IOException {
    file = SampleConfig.writeText(directory, SampleConfig.readText());
    watcher = new ConfigWatcher(file, _ -> true);
  }

  @AfterEach
  void closeWatcher() {
    watcher.close();
  }

  @Test
  void deliversChangeMadeBeforePollingStarted() throws IOException {
    renameCluster("second");

    watcher.startPolling(config -> deliveredNames.add(config.name()));

    assertThat(watcher.getInitialConfig().name()).isEqualTo("ledgerfield");
    await().untilAsserted(() -> assertThat(deliveredNames).containsExactly("second"));
  }

  @Test
  void keepsPollingAfterPluginFailsToLink() throws IOException {
    List<ConfigStatus> statuses = new CopyOnWriteArrayList<>();
    watcher.reportStatusTo(statuses::add);
    watcher.startPolling(
        config -> {
          if (config.name().equals("second")) {
            throw new NoClassDefFoundError("plugin/Driver");
          }
          deliveredNames.add(config.name());
        });

    renameCluster("second");
    await().until(() -> statuses.getLast().rejection() != null);
    renameCluster("third");

    await().untilAsserted(() -> assertThat(deliveredNames).containsExactly("third"));
  }

  @Test
  void deliversEachStableVersionOnce() throws IOException {
    pollFile(3);
    renameCluster("transient");
    pollFile(1);
    renameCluster("stable");
    pollFile(5);

    assertThat(deliveredNames).containsExactly("stable");
  }

  @Test
  void ignoresInvalidAndDeletedFile() throws IOException {
    renameCluster("[invalid");
    pollFile(2);
    Files.delete(file);
    pollFile(2);
    renameCluster("repaired");
    pollFile(2);

    assertThat(deliveredNames).containsExactly("repaired");
  }

  @Test
  void reportsRejectionUntilAValidVersionIsLoaded() throws IOException {
    List<ConfigStatus> statuses = new ArrayList<>();
    watcher.reportStatusTo(statuses::add);
    renameCluster("[invalid");
    pollFile(2);
    renameCluster("repaired");
    pollFile(2);

    assertThat(statuses)
        .map(status -> status.rejection() != null)
        .containsExactly(false, true, false);
    assertThat(statuses.get(1).rejection()).contains("invalid YAML");
    assertThat(statuses.get(1).digest())
        .isEqualTo(statuses.get(0).digest())
        .isNotEqualTo(statuses.get(2).digest());
  }

  @Test
  void continuesAfterConsumerFailure() throws IOException {
    renameCluster("second");
    pollFile(1);
    watcher.pollFile(
        _ -> {
          throw new IllegalStateException("injected failure");
        });
    renameCluster("third");
    pollFile(2);

    assertThat(deliveredNames).containsExactly("third");
  }

  @Test
  void ignoresRemovalByStalledWriter() throws IOException {
    SampleConfig.writeVariant(directory, "0-799", "0-700");
    pollFile(ConfigWatcher.REMOVAL_POLL_COUNT);
    SampleConfig.writeVariant(directory, "ledgerfield", "complete");
    pollFile(2);

    assertThat(deliveredNames).containsExactly("complete");
  }

  @Test
  void deliversRemovalInPlaceOnceItIsStable() throws IOException {
    SampleConfig.writeVariant(directory, "0-799", "0-700");
    pollFile(3 * ConfigWatcher.REMOVAL_POLL_COUNT);

    assertThat(deliveredNames).hasSize(1);
  }

  @Test
  void deliversRemovalByRenameWithoutDelay() throws IOException {
    Path stagedFile = SampleConfig.writeVariant(stagingDirectory, "0-799", "0-700");
    Files.move(stagedFile, file, StandardCopyOption.ATOMIC_MOVE);
    pollFile(2);

    assertThat(deliveredNames).hasSize(1);
  }

  @Test
  void ignoresRemovalByStalledWriterOfANewFile() throws IOException {
    Files.move(file, stagingDirectory.resolve("backup.yaml"));
    SampleConfig.writeVariant(directory, "0-799", "0-700");

    watcher.startPolling(config -> deliveredNames.add(config.name()));

    await().during(Duration.ofSeconds(2)).until(deliveredNames::isEmpty);
  }

  @Test
  void ignoresHalfWrittenProjection() throws IOException {
    SampleConfig.writeVariant(directory, "title: string", "");
    pollFile(ConfigWatcher.REMOVAL_POLL_COUNT);

    assertThat(deliveredNames).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "topic: documents, topic: doc",
    "path: stores/listing, path: stores",
    "'0-499,700', 0-499"
  })
  void delaysHalfWrittenStore(String original, String replacement) throws IOException {
    SampleConfig.writeVariant(directory, original, replacement);

    pollFile(ConfigWatcher.REMOVAL_POLL_COUNT);
    assertThat(deliveredNames).isEmpty();
    pollFile(ConfigWatcher.REMOVAL_POLL_COUNT);
    assertThat(deliveredNames).hasSize(1);
  }

  @Test
  void loadsTheFileAgainAfterItsModeChanges() throws IOException {
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r-----"));
    pollFile(2);

    assertThat(deliveredNames).hasSize(1);
  }

  private void pollFile(int pollCount) {
    for (int poll = 0; poll < pollCount; poll++) {
      watcher.pollFile(config -> deliveredNames.add(config.name()));
    }
  }

  private void renameCluster(String name) throws IOException {
    Path stagedFile = SampleConfig.writeVariant(stagingDirectory, "ledgerfield", name);
    Files.move(stagedFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
