package dev.catchup.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.monitor.state.Backup;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Random;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.json.JsonMapper;

/** Mutates the snapshot under the checksum of gzip, so that the state's decoder receives it. */
class BackupFuzzTest extends ClusterFixture {
  private static final Path BACKUP = Path.of("src/test/resources/formats/v1/backup.json");

  @Test
  @Timeout(120)
  void restoresOrRejectsAMutatedSnapshot() throws IOException {
    cluster = new TestCluster(directory, 1, SHARD_COUNT);
    byte[] original = readSnapshot();
    Random random = new Random(1);
    for (int count = 0; count < 500; count++) {
      byte[] snapshot = original.clone();
      snapshot[random.nextInt(snapshot.length)] = (byte) random.nextInt();
      wipeDisk(0);
      try {
        Backup.restoreBackup(writeBackup(snapshot), cluster.createConfig(), cluster.getNode(0));
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("cannot read the backup");
        assertThat(cluster.getNode(0).dataDirectory()).doesNotExist();
      }
    }
  }

  private static byte[] readSnapshot() throws IOException {
    byte[] compressed = JsonMapper.shared().readTree(BACKUP).get("state").get(0).binaryValue();
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(compressed))) {
      return input.readAllBytes();
    }
  }

  private Path writeBackup(byte[] snapshot) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      output.write(snapshot);
    }
    return Files.writeString(
        directory.resolve("backup.json"),
        "{\"backup_version\": 1, \"state\": [\"%s\"]}"
            .formatted(Base64.getEncoder().encodeToString(compressed.toByteArray())));
  }
}
