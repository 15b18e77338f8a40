package dev.catchup.connector.opensearch.follow;

import dev.catchup.connector.opensearch.document.DocumentFormat;
import dev.catchup.connector.opensearch.document.IndexRequirements;
import dev.catchup.connector.opensearch.http.Endpoint;
import dev.catchup.connector.opensearch.http.RestClient;
import dev.catchup.connector.opensearch.metadata.IndexSettings;
import dev.catchup.connector.opensearch.metadata.ReplicaStats;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The options of one copy; see {@link ReplicaStats#fetchAll} for {@code replicaNumber}. */
public record IndexOptions(
    Endpoint endpoint, String index, @Nullable Long replicaNumber, DocumentFormat format) {
  /** Fetches the settings of the index, and refuses one that cannot be audited. */
  public IndexSettings fetchCheckedSettings(RestClient client) throws IOException {
    IndexSettings settings = IndexSettings.fetchSettings(client, index);
    IndexRequirements.checkIndex(client, settings, format);
    return settings;
  }
}
