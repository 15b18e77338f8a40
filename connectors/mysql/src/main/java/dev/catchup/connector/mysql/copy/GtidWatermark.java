package dev.catchup.connector.mysql.copy;

import com.github.shyiko.mysql.binlog.network.ErrorCode;
import com.github.shyiko.mysql.binlog.network.ServerException;
import dev.catchup.connector.mysql.binlog.GtidSet;
import dev.catchup.connector.mysql.binlog.LogOffset;
import dev.catchup.connector.mysql.server.HostSelector;
import dev.catchup.connector.mysql.server.ServerOptions;
import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.support.pacing.Backoff;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.copy.Watermark;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Converts a copy's GTID set to a position. Only the source's own set tells which of the copy's
 * transactions are the source's, since a promoted replica's writes have that replica's UUID.
 */
public final class GtidWatermark implements Closeable {
  /** {@code sql} selects the set on the copy's server. */
  public record Query(String sql, ServerOptions source) {}

  private static final long TOPOLOGY_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int MAX_FILES_PER_READ = 64;

  private final String sql;
  private final boolean requiresBinlog;
  private final HostSelector sourceHosts;
  private final Backoff backoff =
      new Backoff(Duration.ofMillis(250), Duration.ofSeconds(10), System::nanoTime);
  private final SourceOrder order = new SourceOrder();
  private final RelayProgress relay = new RelayProgress();
  private final BinlogOrder binlogOrder;
  private final UpstreamCheck upstreamCheck;
  private OptionalLong tentativePosition = OptionalLong.empty();
  private @Nullable List<String> unreadFileNames;
  private long nextTopologyCheckNanos = System.nanoTime();

  /** What the copy had, and the source lacked, when its hosts were last probed for that reason. */
  private GtidSet probedGtids = new GtidSet();

  public GtidWatermark(Query query) {
    this(query, true);
  }

  /**
   * Unless {@code requiresBinlog}, a user who may not read the source's binlog gets a lower
   * watermark, until the copy has all that the source had at the first read.
   */
  GtidWatermark(Query query, boolean requiresBinlog) {
    this.requiresBinlog = requiresBinlog;
    sql = query.sql();
    sourceHosts = new HostSelector(query.source(), true);
    binlogOrder = new BinlogOrder(query.source());
    upstreamCheck = new UpstreamCheck(query.source().hosts());
  }

  /** A failure leaves the copy's stream open. */
  public Watermark readWatermark(Session copySession) throws IOException {
    Optional<IOException> failure = backoff.findFailure();
    if (failure.isPresent()) {
      throw failure.get();
    }
    long startNanos = System.nanoTime();
    try {
      GtidSet applied = readAppliedGtids(copySession);
      GtidSet executed = GtidSet.parse(sourceHosts.readExecutedGtids());
      GtidSet extraGtids = applied.subtract(executed);
      if (!probedGtids.containsAll(extraGtids)) {
        // They may be the writes of a second primary.
        executed = GtidSet.parse(sourceHosts.readExecutedGtids(sourceHosts.checkOtherHosts()));
        extraGtids = applied.subtract(executed);
        if (extraGtids.countOrigins() > probedGtids.countOrigins()) {
          nextTopologyCheckNanos = startNanos;
        }
        probedGtids = extraGtids;
      }
      if (extraGtids.countOrigins() > 0 && startNanos - nextTopologyCheckNanos >= 0) {
        if (requiresBinlog && sql.equals(MysqlCopy.REPLAY_QUERY)) {
          upstreamCheck.checkUpstream(copySession, sourceHosts.getSession(), applied, extraGtids);
        }
        checkExtraGtids(copySession, extraGtids);
      }
      applied = addSkippedGtids(copySession, applied, executed);
      order.addLatestPrefix(executed);
      if (order.needsEarlierPrefix(applied)) {
        try {
          readEarlierPrefixes(applied);
        } catch (ServerException e) {
          if (requiresBinlog || e.getErrorCode() != ErrorCode.ER_SPECIFIC_ACCESS_DENIED_ERROR) {
            throw e;
          }
          unreadFileNames = List.of();
        }
      }
      tentativePosition =
          !sql.equals(MysqlCopy.REPLAY_QUERY) && applied.hasHoleIn(executed)
              ? OptionalLong.of(
                  order.countAppliedPrefix(applied.addSkippedGtids(executed, applied)))
              : OptionalLong.empty();
      return Watermark.of(countAppliedPrefix(applied));
    } catch (IOException e) {
      close();
      unreadFileNames = null;
      throw backoff.recordFailure(startNanos, e);
    }
  }

  /**
   * Returns how far the applier had come at the last read, if its stored set has a hole. A skip and
   * a slow worker leave the same hole, so that position is no claim.
   */
  OptionalLong getTentativePosition() {
    return tentativePosition;
  }

  @Override
  public void close() {
    sourceHosts.close();
    binlogOrder.close();
  }

  private long countAppliedPrefix(GtidSet applied) throws IOException {
    long count = order.countAppliedPrefix(applied);
    Optional<SourceOrder.Range> range = order.findUnorderedRange(applied);
    if (range.isEmpty() || !requiresBinlog) {
      binlogOrder.close();
      return count;
    }
    return Math.max(
        count, binlogOrder.countAppliedPrefix(sourceHosts.getSession(), range.get(), applied));
  }

  /** Each file of the binlog starts with the set that the source had then. */
  private void readEarlierPrefixes(GtidSet applied) throws IOException {
    Session source = sourceHosts.getSession();
    if (unreadFileNames == null) {
      unreadFileNames =
          source.queryRows("SHOW BINARY LOGS").stream()
              .map(List::getFirst)
              .collect(Collectors.toCollection(ArrayList::new));
    }
    for (int count = 0;
        count < MAX_FILES_PER_READ
            && !unreadFileNames.isEmpty()
            && order.needsEarlierPrefix(applied);
        count++) {
      order.addEarliestPrefix(LogOffset.readEarlierGtids(source, unreadFileNames.removeLast()));
    }
  }

  /**
   * In a ring of writers, a copy's rows can be newer than the source's. The writes of a read-only
   * copy are errant instead, and the source's own are in its binlog before they are in its set.
   */
  private void checkExtraGtids(Session copy, GtidSet extraGtids) throws IOException {
    Session source = sourceHosts.getSession();
    if (source.queryRows("SHOW REPLICA STATUS").isEmpty()) {
      nextTopologyCheckNanos = System.nanoTime() + TOPOLOGY_INTERVAL_NANOS;
      return;
    }
    Set<String> excusedUuids = new HashSet<>(source.queryRows("SELECT @@server_uuid").getFirst());
    excusedUuids.addAll(
        copy.queryRows("SELECT IF(@@global.read_only, @@server_uuid, '')").getFirst());
    if (extraGtids.hasOtherServer(excusedUuids)) {
      throw new ConfigurationMismatchException(
          ("the copy has the transactions %s, which the source at %s lacks but may still receive, since it is a replica too;"
                  + " if it should not be one, run RESET REPLICA ALL on it, and otherwise let no other server accept writes")
              .formatted(extraGtids, source.getHost()));
    }
  }

  /** A hole alone is no skip: a delayed replica may be given an empty transaction in advance. */
  private GtidSet addSkippedGtids(Session copy, GtidSet applied, GtidSet executed)
      throws IOException {
    if (!sql.equals(MysqlCopy.REPLAY_QUERY) || !applied.hasHoleIn(executed)) {
      relay.clear();
      return applied;
    }
    return applied.addSkippedGtids(
        executed, relay.findUnskippedGtids(copy.queryRows("SHOW REPLICA STATUS"), applied));
  }

  private GtidSet readAppliedGtids(Session session) throws IOException {
    List<List<String>> rows = session.queryRows(sql);
    if (rows.size() > 1 || rows.stream().anyMatch(row -> row.size() > 1)) {
      throw new ConfigurationMismatchException(
          "option 'gtid_set_query' must select at most one value");
    }
    try {
      return GtidSet.parse(rows.isEmpty() ? "" : rows.getFirst().getFirst());
    } catch (IllegalArgumentException e) {
      throw new ConfigurationMismatchException(
          "the result of option 'gtid_set_query' is not a GTID set, such as UUID:1-42", e);
    }
  }
}
