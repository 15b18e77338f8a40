package dev.catchup.connector.lucene.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ScrubberTest {
  /** Linux supports direct I/O on tmpfs since 6.6, and never on procfs. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void readsFromFileSystemWithoutDirectIo() throws IOException {
    Path directory = Path.of("/proc/self");
    try (Scrubber scrubber = new Scrubber(directory, true);
        FileChannel channel = scrubber.openChannel(directory.resolve("status"))) {
      assertThat(channel.read(ByteBuffer.allocate(10))).isEqualTo(10);
    }
  }
}
