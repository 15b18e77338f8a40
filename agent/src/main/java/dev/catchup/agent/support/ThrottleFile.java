package dev.catchup.agent.support;

import dev.catchup.config.DurableFiles;
import dev.catchup.protocol.v1.StoredThrottlesProto;
import dev.catchup.protocol.v1.ThrottleProto;
import dev.catchup.protocol.v1.ThrottlesRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the last published throttles through a restart. A failure is only logged, as monitors
 * publish them again. Thread-safe.
 */
final class ThrottleFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThrottleFile.class);

  private final Path path;
  private final Lock writeLock = new ReentrantLock();
  private List<ThrottleProto> storedThrottles = List.of();
  private boolean isFailing;

  ThrottleFile(Path dataDirectory) {
    path = dataDirectory.resolve("throttles");
  }

  /** Returns the stored throttles as a monitor would publish them now. Must precede any write. */
  ThrottlesRequest readThrottles() {
    ThrottlesRequest.Builder request = ThrottlesRequest.newBuilder();
    try {
      if (Files.exists(path)) {
        StoredThrottlesProto stored = StoredThrottlesProto.parseFrom(Files.readAllBytes(path));
        storedThrottles = stored.getThrottlesList();
        request
            .addAllThrottles(storedThrottles)
            .setTimeMillis(System.currentTimeMillis() + stored.getClockOffsetMillis());
      }
    } catch (IOException e) {
      LOGGER.warn("Ignoring {}: {}", path, e.toString());
    }
    return request.build();
  }

  void writeThrottles(ThrottlesRequest request) {
    // Publications repeat, so none needs to queue behind a stalled disk.
    if (!writeLock.tryLock()) {
      return;
    }
    try {
      if (!request.getThrottlesList().equals(storedThrottles)) {
        DurableFiles.replaceFile(
            path,
            StoredThrottlesProto.newBuilder()
                .addAllThrottles(request.getThrottlesList())
                .setClockOffsetMillis(request.getTimeMillis() - System.currentTimeMillis())
                .build()
                .toByteArray());
        storedThrottles = request.getThrottlesList();
        isFailing = false;
      }
    } catch (IOException e) {
      if (!isFailing) {
        LOGGER.warn("Cannot write {}: {}", path, e.toString());
      }
      isFailing = true;
    } finally {
      writeLock.unlock();
    }
  }
}
