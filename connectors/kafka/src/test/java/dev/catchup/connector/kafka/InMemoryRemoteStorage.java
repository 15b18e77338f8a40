package dev.catchup.connector.kafka;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.server.log.remote.storage.LogSegmentData;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteStorageException;
import org.apache.kafka.server.log.remote.storage.RemoteStorageManager;

/** A broker's plugin that keeps segments in memory, and refuses those of topics named offline. */
public final class InMemoryRemoteStorage implements RemoteStorageManager {
  private final Map<Object, byte[]> filesByKey = new ConcurrentHashMap<>();

  @Override
  public Optional<RemoteLogSegmentMetadata.CustomMetadata> copyLogSegmentData(
      RemoteLogSegmentMetadata segment, LogSegmentData data) throws RemoteStorageException {
    if (segment.topicIdPartition().topic().startsWith("offline")) {
      throw new RemoteStorageException("injected failure");
    }
    var id = segment.remoteLogSegmentId();
    try {
      filesByKey.put(id, Files.readAllBytes(data.logSegment()));
      filesByKey.put(List.of(id, IndexType.OFFSET), Files.readAllBytes(data.offsetIndex()));
      filesByKey.put(List.of(id, IndexType.TIMESTAMP), Files.readAllBytes(data.timeIndex()));
    } catch (IOException e) {
      throw new RemoteStorageException(e);
    }
    return Optional.empty();
  }

  @Override
  public InputStream fetchLogSegment(RemoteLogSegmentMetadata segment, int start) {
    return fetchLogSegment(segment, start, segment.segmentSizeInBytes() - 1);
  }

  @Override
  public InputStream fetchLogSegment(RemoteLogSegmentMetadata segment, int start, int end) {
    return new ByteArrayInputStream(
        filesByKey.get(segment.remoteLogSegmentId()), start, end + 1 - start);
  }

  @Override
  public InputStream fetchIndex(RemoteLogSegmentMetadata segment, IndexType type) {
    return new ByteArrayInputStream(
        filesByKey.getOrDefault(List.of(segment.remoteLogSegmentId(), type), new byte[0]));
  }

  @Override
  public void deleteLogSegmentData(RemoteLogSegmentMetadata segment) {}

  @Override
  public void configure(Map<String, ?> settings) {}

  @Override
  public void close() {}
}
