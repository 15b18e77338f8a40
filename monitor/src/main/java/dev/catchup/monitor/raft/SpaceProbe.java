package dev.catchup.monitor.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Measures the free space that a directory can use. */
public interface SpaceProbe {
  SpaceProbe FILE_SYSTEM = directory -> Files.getFileStore(directory).getUsableSpace();

  long getUsableBytes(Path directory) throws IOException;
}
