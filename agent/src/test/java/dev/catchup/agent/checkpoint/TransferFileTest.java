package dev.catchup.agent.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransferFileTest {
  @Test
  void rejectsCheckpointThatChangedInTransit(@TempDir Path path) throws IOException {
    CheckpointDirectory directory = new CheckpointDirectory(path);
    try (TransferFile sent = directory.createTransferFile(List.of("binding"));
        TransferFile received = directory.createTransferFile(List.of("binding"))) {
      sent.writeCheckpoint(output -> output.writeLong(7));
      sent.readCheckpoint(input -> assertThat(input.readLong()).isEqualTo(7));
      try (InputStream input = sent.openInput();
          OutputStream output = received.openOutput()) {
        byte[] bytes = input.readAllBytes();
        bytes[bytes.length - 5] ^= 1;
        output.write(bytes);
      }

      assertThatThrownBy(() -> received.readCheckpoint(_ -> fail("decoded a damaged checkpoint")))
          .hasMessageContaining("checksum");
    }
    assertThat(path.resolve("transfers")).isEmptyDirectory();
  }
}
