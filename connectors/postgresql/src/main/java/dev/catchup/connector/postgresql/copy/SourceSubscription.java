package dev.catchup.connector.postgresql.copy;

import dev.catchup.connector.postgresql.feed.ChangeFeed;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.Positions;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * The one subscription that writes a table, if its positions are known to be the source's.
 *
 * @param synchronizedPosition where the last initial copy of the table's relations ended
 */
record SourceSubscription(String originName, long synchronizedPosition) {

  static Optional<SourceSubscription> findSubscription(
      PostgresCopy copy, SubscriptionCatalog catalog, TableSchema schema) throws SQLException {
    boolean isDeclared = copy.watermarkSource() == WatermarkSource.SUBSCRIPTION;
    if (!isDeclared && copy.watermarkSlotName().isEmpty()) {
      return Optional.empty();
    }
    List<SubscriptionCatalog.Relation> relations = catalog.listRelations(schema);
    if (relations.isEmpty()) {
      return Optional.empty();
    }
    SubscriptionCatalog.Relation first = relations.getFirst();
    long synchronizedPosition = 0;
    for (SubscriptionCatalog.Relation relation : relations) {
      if (!relation.isReady() || !relation.originName().equals(first.originName())) {
        return Optional.empty();
      }
      synchronizedPosition = Math.max(synchronizedPosition, relation.synchronizedPosition());
    }
    return isDeclared || first.slotName().equals(copy.watermarkSlotName())
        ? Optional.of(new SourceSubscription(first.originName(), synchronizedPosition))
        : Optional.empty();
  }

  /** Returns the position of the rows that {@code feed} has delivered at its head, or NONE. */
  long findExactPosition(ChangeFeed feed) {
    return feed.findExactOriginPosition(originName).stream()
        .map(position -> Math.max(position, synchronizedPosition))
        .findFirst()
        .orElse(Positions.NONE);
  }

  long getOid() {
    return Long.parseLong(originName.substring("pg_".length()));
  }
}
