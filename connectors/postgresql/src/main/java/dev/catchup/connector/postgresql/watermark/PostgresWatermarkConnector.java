package dev.catchup.connector.postgresql.watermark;

import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.support.WatermarkValue;
import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.WatermarkConnector;
import dev.catchup.spi.copy.WatermarkSource;
import java.util.Optional;
import java.util.Set;

/** Takes a copy's watermarks from a replication slot or from a query. */
public final class PostgresWatermarkConnector implements WatermarkConnector {
  @Override
  public String getName() {
    return "postgresql";
  }

  @Override
  public WatermarkSource configure(Options options) {
    Optional<String> slotName = options.findString("slot");
    Optional<String> sql = options.findString("query");
    if (slotName.isPresent() == sql.isPresent()) {
      throw new InvalidOptionException(
          sql.isPresent() ? "query" : "slot", "exactly one of 'slot' and 'query' is required");
    }
    WatermarkQuery query =
        sql.isPresent()
            ? new CustomQuery(sql.get(), WatermarkValue.parseOption(options))
            : new SlotQuery(slotName.orElseThrow());
    // A standby among several hosts may hold an old watermark.
    Database database = new Database(options, Database.PREFER_PRIMARY);
    return new PostgresWatermarks(database, query);
  }

  /** Returns empty unless {@code source} is of this connector, and reads a slot. */
  public static Optional<String> findSlotName(WatermarkSource source) {
    return source instanceof PostgresWatermarks(_, SlotQuery query)
        ? Optional.of(query.getSlotName())
        : Optional.empty();
  }

  private record PostgresWatermarks(Database database, WatermarkQuery query)
      implements WatermarkSource {
    @Override
    public boolean hasSharedWatermark() {
      return query instanceof SlotQuery;
    }

    @Override
    public Reader openReader(Set<ShardId> shards) {
      return new PostgresWatermarkReader(database, query, shards);
    }
  }
}
