package dev.catchup.connector.postgresql.server;

import com.google.common.collect.MapMaker;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the server of an open connection with the one that a later connection to its address has
 * reached. A DNS name or a load balancer can move while the former server stays up. Thread-safe.
 */
final class AddressCheck {
  /** {@code serverId} differs between any two running servers. */
  private record Login(Address address, String serverId, long startNanos) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(AddressCheck.class);
  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  private final HostSelector.Opener opener;
  private final Map<String, Address> addressesByUrl = new ConcurrentHashMap<>();
  private final Map<Connection, Login> loginsByConnection = new MapMaker().weakKeys().makeMap();

  /** {@code opener} must pass each connection to {@link #recordLogin}. */
  AddressCheck(HostSelector.Opener opener) {
    this.opener = opener;
  }

  /** Takes a new connection to {@code hostUrl}, whose opening began at {@code startNanos}. */
  void recordLogin(String hostUrl, Connection connection, long startNanos) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      // A standby refuses each query at the serializable level, which may be the default.
      statement.execute("SET default_transaction_isolation = 'read committed'");
      ResultSet result =
          statement.executeQuery("SELECT extract(epoch FROM pg_postmaster_start_time())");
      result.next();
      Address address = addressesByUrl.computeIfAbsent(hostUrl, Address::new);
      Login login = new Login(address, result.getString(1), startNanos);
      loginsByConnection.put(connection, login);
      address.recordLogin(login);
    }
  }

  /** Does not block: the answer is that of the last login. One that fails shows nothing. */
  boolean hasMoved(Connection connection) {
    Login own = loginsByConnection.get(connection);
    if (own == null) {
      return false;
    }
    own.address().startProbe(PROBE_INTERVAL_NANOS);
    return own.address().hasOtherServer(own);
  }

  /** Returns whether the address of {@code connection} has led to two servers within that time. */
  boolean hasChangedWithin(Connection connection, Duration duration) {
    Login own = loginsByConnection.get(connection);
    return own != null && own.address().hasChangedWithin(duration);
  }

  void startProbes() {
    addressesByUrl.values().forEach(address -> address.startProbe(0));
  }

  boolean isProbing() {
    return addressesByUrl.values().stream().anyMatch(address -> address.isProbing);
  }

  private final class Address {
    private final String url;
    private @Nullable Login latest;
    private @Nullable Long changeNanos;

    /** When the last login or probe began. */
    private long attemptNanos = System.nanoTime();

    private volatile boolean isProbing;

    Address(String url) {
      this.url = url;
    }

    synchronized void recordLogin(Login login) {
      if (latest != null && login.startNanos() - latest.startNanos() < 0) {
        return;
      }
      if (latest != null && !latest.serverId().equals(login.serverId())) {
        changeNanos = System.nanoTime();
      }
      latest = login;
      attemptNanos = login.startNanos();
    }

    synchronized boolean hasOtherServer(Login own) {
      return latest != null && !latest.serverId().equals(own.serverId());
    }

    synchronized boolean hasChangedWithin(Duration duration) {
      return changeNanos != null && System.nanoTime() - changeNanos < duration.toNanos();
    }

    synchronized void startProbe(long minIntervalNanos) {
      if (!isProbing && System.nanoTime() - attemptNanos >= minIntervalNanos) {
        attemptNanos = System.nanoTime();
        isProbing = true;
        Thread.ofPlatform().daemon().name("postgresql-address-probe").start(this::runProbe);
      }
    }

    private void runProbe() {
      try {
        opener.openConnection(url).close();
      } catch (SQLException e) {
        LOGGER.debug("Cannot probe the address of a server", e);
      } finally {
        isProbing = false;
      }
    }
  }
}
