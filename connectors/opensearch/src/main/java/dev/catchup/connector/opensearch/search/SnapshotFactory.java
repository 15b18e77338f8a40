package dev.catchup.connector.opensearch.search;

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

  private final DocumentLister lister = new DocumentLister();

  private @Nullable PointInTime undeleted;

  public SnapshotFactory(RestClient client) {
    this.client = client;
  }

  public ReplicaSnapshot openSnapshot(Replica replica, SearchScope scope) throws IOException {
    // After a second failure its node is probably gone; otherwise the point in time expires.
    close();
    undeleted = null;
    undeleted = PointInTime.createPointInTime(client, replica, scope.settings().filters());
    return new ReplicaSnapshot(undeleted, scope, lister, this::close);
  }

  @Override
  public void close() {
    if (undeleted != null && undeleted.tryDelete()) {
      undeleted = null;
    }
  }
}
