package dev.catchup.connector.kafka.log;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** One way to read a file: through the page cache, or from the disk. */
public interface ChannelOpener {
  FileChannel openChannel(Path file) throws IOException;
}
