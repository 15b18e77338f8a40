package dev.catchup.connector.contract;

import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Observes and disturbs the server behind a connector, for {@link StoreSafetyContract}. The
 * contract skips the test of each method that returns empty. {@link StoreProxy} implements most of
 * them for a protocol over TCP.
 */
public interface ServerProbe {
  /** A condition of the server that lasts until it is closed. */
  interface Fault extends AutoCloseable {
    /** Returns the number of requests or connections that the fault has affected. */
    long countAffectedRequests() throws Exception;

    @Override
    void close() throws IOException;
  }

  /** Counts what readers hold on the server: sessions, temporary slots, cursors, snapshots. */
  int countHeldResources() throws Exception;

  /** Makes the server accept requests and answer none. Configure a short request timeout. */
  default Optional<Fault> stallRequests() throws Exception {
    return Optional.empty();
  }

  /** Makes the server push back as under overload, as with HTTP 429 or a connection limit. */
  default Optional<Fault> rejectRequests() throws Exception {
    return Optional.empty();
  }

  /**
   * Returns the size of the largest response so far, or empty if the server streams its responses
   * under flow control and so never holds one in memory.
   */
  default OptionalLong findMaxResponseByteCount() throws Exception {
    return OptionalLong.empty();
  }
}
