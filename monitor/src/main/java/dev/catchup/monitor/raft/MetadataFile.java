package dev.catchup.monitor.raft;

import dev.catchup.config.DurableFiles;
import dev.catchup.core.recovery.LogMetadata;
import dev.catchup.protocol.RecoveryCodec;
import dev.catchup.protocol.v1.LogMetadataProto;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link LogMetadata} on a monitor's disk. A damaged file counts as lost. Thread-safe.
 */
final class MetadataFile {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataFile.class);

  private final Path path;
  private volatile LogMetadata metadata = LogMetadata.NONE;

  MetadataFile(Path dataDirectory) {
    path = dataDirectory.resolve("log-metadata");
    try {
      if (Files.exists(path)) {
        metadata =
            RecoveryCodec.decodeMetadata(LogMetadataProto.parseFrom(Files.readAllBytes(path)));
      }
    } catch (IOException e) {
      LOG.warn("Ignoring {}: {}", path, e.toString());
    }
  }

  LogMetadata getMetadata() {
    return metadata;
  }

  synchronized void mergeMetadata(LogMetadata update) throws IOException {
    writeMetadata(metadata.merge(update));
  }

  /** Must be called while the log is empty, since the next entries may be of another log. */
  synchronized void clearLogId() throws IOException {
    writeMetadata(new LogMetadata(LogMetadata.NO_ID, metadata.announcedPosition()));
  }

  private void writeMetadata(LogMetadata newMetadata) throws IOException {
    if (!newMetadata.equals(metadata)) {
      DurableFiles.replaceFile(path, RecoveryCodec.encodeMetadata(newMetadata).toByteArray());
      metadata = newMetadata;
    }
  }
}
