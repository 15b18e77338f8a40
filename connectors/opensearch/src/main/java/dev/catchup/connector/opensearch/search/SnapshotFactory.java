package dev.catchup.connector.opensearch.search;

import dev.catchup.connector.opensearch.document.DocumentFormat;
import dev.catchup.connector.opensearch.http.RestClient;
import dev.catchup.connector.opensearch.metadata.Replica;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Opens snapshots for one thread, one at a time. A point in time that could not be deleted is
 * deleted before the next is created, so that none accumulate.
 */
public final class SnapshotFactory implements AutoCloseable {
  private final RestClient client;
  private final DocumentFormat format;
  private final DocumentLister lister = new DocumentLister();
  private volatile int maxHitCount = 1;
  private @Nullable PointInTime undeleted;

  public SnapshotFactory(RestClient client, DocumentFormat format) {
    this.client = client;
    this.format = format;
  }

  /** Applies the index's limit to later snapshots; any thread may call this. */
  public void setMaxHitCount(int count) {
    maxHitCount = count;
  }

  public ReplicaSnapshot openSnapshot(Replica replica) throws IOException {
    // After a second failure its node is probably gone; otherwise the point in time expires.
    close();
    undeleted = null;
    undeleted = PointInTime.createPointInTime(client, replica);
    return new ReplicaSnapshot(
        undeleted, replica.index(), maxHitCount, format, lister, this::close);
  }

  @Override
  public void close() {
    if (undeleted != null && undeleted.tryDelete()) {
      undeleted = null;
    }
  }
}
