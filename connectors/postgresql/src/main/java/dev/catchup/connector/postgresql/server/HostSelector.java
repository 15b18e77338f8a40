package dev.catchup.connector.postgresql.server;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Finds the present primary among the hosts of a URL. A former primary may still run, so every host
 * is asked, each on a thread of its own. Thread-safe.
 */
final class HostSelector {
  /** Connects to one host, without making the session read-only. */
  interface Opener {
    Connection openConnection(String hostUrl) throws SQLException;
  }

  /**
   * The result of one probe.
   *
   * @param timeline 0 on a standby
   * @param isReadOnly false if only the role is read-only
   * @param startTime of the server, which tells two addresses of one server from two servers
   */
  private record HostState(
      String url, String systemId, long timeline, boolean isReadOnly, String startTime) {
    boolean isPrimary() {
      return timeline > 0;
    }

    /** Either may be the source: a standby is also promoted for a test, or by mistake. */
    boolean conflictsWith(HostState selected) {
      return isPrimary() && !isReadOnly && !startTime.equals(selected.startTime);
    }

    /** Between two systems, as after a logical migration, only the fencing tells the direction. */
    boolean supersedes(HostState other) {
      return (systemId.equals(other.systemId) || !other.isPrimary())
          ? timeline > other.timeline
          : !isReadOnly && other.isReadOnly;
    }
  }

  private static final String QUERY =
      """
      SELECT system_identifier, CASE WHEN pg_is_in_recovery() THEN 0
          ELSE ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint END,
        (SELECT setting::bool AND source NOT IN ('user', 'database user', 'client')
          FROM pg_settings WHERE name = 'default_transaction_read_only'),
        extract(epoch FROM pg_postmaster_start_time())
      FROM pg_control_system()
      """;

  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** How long a host may delay the selection of another one that is a primary. */
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A second primary that stops answering may only be restarting, for this long. */
  private static final long RESTART_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final List<Host> hosts;
  private final Opener opener;
  private final Map<String, Long> timelinesBySystemId = new ConcurrentHashMap<>();

  HostSelector(List<String> hostUrls, Opener opener) {
    hosts = hostUrls.stream().map(Host::new).toList();
    this.opener = opener;
  }

  /** Records that a primary has been on {@code timeline}. */
  void recordTimeline(String systemId, long timeline) {
    timelinesBySystemId.merge(systemId, timeline, Math::max);
  }

  /** Returns the URL of the primary, or of a standby if every host is one. */
  synchronized String selectUrl() throws SQLException {
    startProbes();
    while (hosts.stream().anyMatch(this::needsWait)) {
      if (Thread.currentThread().isInterrupted()) {
        throw new SQLException("interrupted while selecting a host");
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
    }
    List<HostState> states = listNewStates();
    HostState best =
        states.stream().reduce((first, next) -> next.supersedes(first) ? next : first).orElse(null);
    boolean isComplete = states.size() == hosts.size();
    if (best == null || (!isComplete && !best.isPrimary())) {
      throw hosts.stream()
          .map(host -> host.failure)
          .filter(Objects::nonNull)
          .findFirst()
          .orElseGet(() -> new SQLException("no host of the URL answers as a primary"));
    }
    long knownTimeline = timelinesBySystemId.getOrDefault(best.systemId(), 0L);
    if (!isComplete && best.timeline() < knownTimeline) {
      throw new SQLException(
          "the only primary that answers is on timeline %d, which timeline %d has replaced; if the host that does not answer is gone, remove it from the URL"
              .formatted(best.timeline(), knownTimeline));
    }
    if (!isComplete && best.isReadOnly()) {
      throw new SQLException(
          "the only primary that answers is read-only, so the host that does not answer may have replaced it");
    }
    for (Host host : hosts) {
      HostState other = host.state;
      if (other != null) {
        host.conflictEndNanos = System.nanoTime() + (other.conflictsWith(best) ? RESTART_NANOS : 0);
      }
    }
    if (hosts.stream().anyMatch(host -> System.nanoTime() - host.conflictEndNanos < 0)) {
      throw new SQLException(
          "the URL has two writable primaries; stop the one that is not the source, make it read-only with default_transaction_read_only, or remove it from the URL");
    }
    if (best.isPrimary()) {
      timelinesBySystemId.put(best.systemId(), best.timeline());
    }
    return best.url();
  }

  void startProbes() {
    hosts.forEach(host -> host.startProbe(0));
  }

  boolean isProbing() {
    return hosts.stream().anyMatch(host -> host.isProbing);
  }

  /** Does not block: the answer is that of the last probes. */
  boolean isSuperseded(String hostUrl) {
    hosts.forEach(host -> host.startProbe(CHECK_INTERVAL_NANOS));
    List<HostState> states =
        hosts.stream().map(host -> host.state).filter(Objects::nonNull).toList();
    boolean hasSilentHost = hosts.stream().anyMatch(host -> host.failure != null);
    return states.stream()
        .filter(own -> own.url().equals(hostUrl))
        .anyMatch(
            own ->
                (own.isReadOnly() && hasSilentHost)
                    || states.stream()
                        .anyMatch(other -> other.supersedes(own) || other.conflictsWith(own)));
  }

  private boolean needsWait(Host host) {
    return host.isProbing
        && (System.nanoTime() - host.startNanos < GRACE_NANOS
            || listNewStates().stream().noneMatch(HostState::isPrimary));
  }

  private List<HostState> listNewStates() {
    return hosts.stream()
        .filter(host -> !host.isProbing && host.failure == null)
        .map(host -> host.state)
        .filter(Objects::nonNull)
        .toList();
  }

  private final class Host {
    private final String url;
    private volatile long startNanos = System.nanoTime() - CHECK_INTERVAL_NANOS;
    private volatile boolean isProbing;

    /** The result of the last probe that has ended. */
    private volatile @Nullable HostState state;

    private volatile @Nullable SQLException failure;

    /** Until then it counts as a second primary. Only a selection uses it. */
    private long conflictEndNanos = System.nanoTime();

    Host(String url) {
      this.url = url;
    }

    synchronized void startProbe(long minIntervalNanos) {
      if (!isProbing && System.nanoTime() - startNanos >= minIntervalNanos) {
        startNanos = System.nanoTime();
        isProbing = true;
        Thread.ofPlatform().daemon().name("postgresql-host-probe").start(this::runProbe);
      }
    }

    private void runProbe() {
      try (Connection connection = opener.openConnection(url);
          Statement statement = connection.createStatement()) {
        ResultSet result = statement.executeQuery(QUERY);
        result.next();
        state =
            new HostState(
                url,
                result.getString(1),
                result.getLong(2),
                result.getBoolean(3),
                result.getString(4));
        failure = null;
      } catch (SQLException e) {
        state = null;
        failure = e;
      } finally {
        isProbing = false;
      }
    }
  }
}
