package dev.catchup.connector.postgresql.copy;

import dev.catchup.connector.postgresql.feed.ChangeFeed;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardProblem;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Optional;
import java.util.OptionalLong;

/** How far the applier of one followed table has come, by the copy's {@link WatermarkSource}. */
final class TableProgress {
  private final PostgresCopy copy;
  private final boolean isListed;
  private final SubscriptionProgress subscription = new SubscriptionProgress();
  private Optional<String> unreadyRelation = Optional.empty();

  /** Empty also if the table has a key, and so needs no exact position. */
  private Optional<SourceSubscription> sourceSubscription = Optional.empty();

  TableProgress(PostgresCopy copy, boolean isListed) {
    this.copy = copy;
    this.isListed = isListed;
  }

  SubscriptionProgress getSubscription() {
    return subscription;
  }

  /** Precedes the read of the server's status. */
  void readCatalog(SubscriptionCatalog catalog, TableSchema schema)
      throws SQLException, IOException {
    if (copy.watermarkSource() == WatermarkSource.SUBSCRIPTION) {
      subscription.readWorkerStatus(catalog, schema);
    }
    unreadyRelation =
        isListed ? catalog.findUnreadyRelation(schema) : subscription.findUnreadyRelation();
    sourceSubscription =
        copy.numbersEqualRows(schema)
            ? SourceSubscription.findSubscription(copy, catalog, schema)
            : Optional.empty();
  }

  /** Returns the watermark, after {@code feed} has reached the head of {@code status}. */
  OptionalLong updateWatermark(ServerStatus status, ChangeFeed feed) {
    return switch (copy.watermarkSource()) {
      case SUBSCRIPTION -> OptionalLong.of(subscription.updateWatermark(status, feed));
      case REPLAY -> OptionalLong.of(feed.getPosition());
      case INFERRED -> OptionalLong.empty();
    };
  }

  /** Returns the position of the rows that {@code feed} has delivered at its head, or NONE. */
  long findExactPosition(ChangeFeed feed) {
    return copy.watermarkSource() == WatermarkSource.REPLAY
        ? feed.getPosition()
        : sourceSubscription.map(each -> each.findExactPosition(feed)).orElse(Positions.NONE);
  }

  Optional<ShardProblem> findProblem() {
    return subscription.isProgressHidden()
        ? Optional.of(ShardProblem.unavailable(SubscriptionProgress.HIDDEN_PROGRESS_DETAIL))
        : unreadyRelation.map(
            name ->
                ShardProblem.unavailable(
                    "the subscription has not finished the initial synchronization of %s; if this lasts, see the subscriber's log"
                        .formatted(name)));
  }
}
