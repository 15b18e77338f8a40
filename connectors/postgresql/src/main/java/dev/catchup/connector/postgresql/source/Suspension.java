package dev.catchup.connector.postgresql.source;

import dev.catchup.connector.postgresql.feed.ServerSession;
import dev.catchup.connector.postgresql.table.SchemaReader;
import dev.catchup.connector.postgresql.table.TableLocation;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.connector.support.pacing.PacingClock;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.SourceEvent;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time in which a reader's agent takes its entries from a peer. A failure of the server is not
 * a problem of the shards then: it can only cost the {@link SpareSlot}.
 */
final class Suspension implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Suspension.class);
  private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private final List<TableLocation> locations;

  /** The tables that cannot be audited, and so are not suspended. */
  private final List<TableLocation> refusedTables;

  private final @Nullable String durableName;
  private final SharedFeed feed;
  private final PacingClock clock;

  /** The last checkpoint of each shard; at first only its history. */
  private final Map<ShardId, ResumePoint> checkpoints = new HashMap<>();

  private @Nullable SpareSlot spare;
  private long checkNanos;

  /** Connects while {@code streaming} still has the reader's slot. */
  Suspension(ServerSession streaming, List<SourceTable> tables, SharedFeed feed, PacingClock clock)
      throws SQLException, IOException {
    this.feed = feed;
    this.clock = clock;
    checkNanos = clock.readNanos();
    locations = tables.stream().map(SourceTable::getLocation).toList();
    durableName = streaming.getSlot().isDurable() ? streaming.getSlot().getName() : null;
    refusedTables =
        tables.stream().filter(SourceTable::hasFailed).map(SourceTable::getLocation).toList();
    Optional<String> failingName = findAcceptableTable(streaming);
    if (failingName.isPresent()) {
      throw new IOException(
          "only a read shows when table %s recovers".formatted(failingName.get()));
    }
    for (SourceTable table : tables.stream().filter(SourceTable::canSuspend).toList()) {
      String historyId = table.getStarter().getHorizon().getHistoryId();
      checkpoints.put(
          table.getShard(), new ResumePoint(historyId, table.getCheckpointPosition(), ""));
    }
    SpareSlot opened = connect();
    try {
      if (durableName == null) {
        opened.copyOwnSlot(streaming.getSlot().getName());
      }
    } catch (SQLException e) {
      opened.close();
      throw e;
    }
    spare = opened;
  }

  /** Returns null if the slot is temporary. */
  @Nullable String getDurableName() {
    return durableName;
  }

  Set<ShardId> listShards() {
    return Set.copyOf(checkpoints.keySet());
  }

  void acknowledgeCheckpoint(ShardId shard, ResumePoint point) {
    checkpoints.computeIfPresent(
        shard,
        (_, last) ->
            point.historyId().equals(last.historyId()) && point.position() > last.position()
                ? point
                : last);
  }

  /** Asks the server only every few seconds. {@code listener} gets the events for all shards. */
  void maintainSlot(Consumer<SourceEvent> listener) {
    if (clock.readNanos() - checkNanos < 0) {
      return;
    }
    checkNanos = clock.readNanos() + CHECK_INTERVAL_NANOS;
    try {
      SpareSlot current = spare == null ? connect() : spare;
      spare = current;
      feed.setSlotHost(new SharedFeed.SlotHost(current.getSession()));
      if (current.maintainSlot(
          checkpoints.values().stream().mapToLong(ResumePoint::position).min().orElseThrow())) {
        listener.accept(new SourceEvent.CheckpointRequest());
      }
      // The problem makes the agent resume, so that it gets that table's history too.
      findAcceptableTable(current.getSession())
          .map(name -> ShardProblem.rebuilding("it starts to read table " + name))
          .ifPresent(problem -> listener.accept(new SourceEvent.Interruption(problem)));
    } catch (SQLException | IOException e) {
      LOGGER.info("Cannot maintain the spare replication slot: {}", e.getMessage());
      close();
    }
  }

  /** Ends the suspension. Returns null if the reader must connect again. */
  @Nullable ServerSession releaseSession() {
    try {
      return spare == null ? null : spare.releaseSession();
    } catch (SQLException e) {
      LOGGER.info("Cannot use the session of the spare replication slot: {}", e.getMessage());
      close();
      return null;
    }
  }

  @Override
  public void close() {
    feed.setSlotHost(null);
    if (spare != null) {
      spare.close();
      spare = null;
    }
  }

  /** Returns the name of a refused table whose definition and privileges now permit an audit. */
  private Optional<String> findAcceptableTable(ServerSession session) throws SQLException {
    for (TableLocation table : refusedTables) {
      try {
        TableSchema schema = SchemaReader.readSchema(session.getConnection(), table.name(), "");
        if (schema.relations().isReadable(session.getConnection())) {
          return Optional.of(table.name());
        }
      } catch (SQLException | IOException e) {
        if (session.getConnection().isClosed()) {
          throw new SQLException(e.getMessage(), e);
        }
      }
    }
    return Optional.empty();
  }

  private SpareSlot connect() throws SQLException, IOException {
    ServerSession session = ServerSession.openSession(locations);
    try {
      return new SpareSlot(session, durableName);
    } catch (SQLException e) {
      session.close();
      throw e;
    }
  }
}
