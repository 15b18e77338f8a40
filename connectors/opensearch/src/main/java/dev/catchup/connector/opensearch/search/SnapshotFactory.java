package dev.catchup.connector.opensearch.search;

import dev.catchup.connector.opensearch.http.RestClient;
import dev.catchup.connector.opensearch.metadata.Replica;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;

/**
 * Opens snapshots whose searches share one limit. A point in time that could not be deleted is
 * deleted before the next is created, so that none accumulate. Thread-safe.
 */
public final class SnapshotFactory implements AutoCloseable {
  private final RestClient client;
  private final int maxSearchCount;
  private final Semaphore searchPermits;
  private final DocumentLister lister = new DocumentLister();
  private final Queue<PointInTime> undeleted = new ConcurrentLinkedQueue<>();

  public SnapshotFactory(RestClient client, int maxSearchCount) {
    this.client = client;
    this.maxSearchCount = maxSearchCount;
    searchPermits = new Semaphore(maxSearchCount, true);
  }

  public ReplicaSnapshot openSnapshot(Replica replica, SearchScope scope) throws IOException {
    close();
    PointInTime pointInTime =
        PointInTime.createPointInTime(client, replica, scope.settings().filters(), searchPermits);
    return new ReplicaSnapshot(
        pointInTime,
        scope,
        maxSearchCount,
        lister,
        () -> {
          if (!pointInTime.tryDelete()) {
            undeleted.add(pointInTime);
          }
        });
  }

  @Override
  public void close() {
    for (PointInTime pointInTime; (pointInTime = undeleted.poll()) != null; ) {
      // After a second failure its node is probably gone; otherwise the point in time expires.
      var _ = pointInTime.tryDelete();
    }
  }
}
