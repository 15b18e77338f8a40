package dev.catchup.connector.mysql.follow;

import dev.catchup.connector.mysql.binlog.GtidSet;
import dev.catchup.connector.mysql.server.Session;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Tracks how much of one stream a query sees. A transaction is in the binlog before its rows are
 * visible, and in gtid_executed after that. Under semi-synchronous replication the newest one is
 * hardly ever visible, so a wait that times out is continued for the same transactions.
 */
final class CommitVisibility {
  private record Target(String gtids, long position) {}

  private static final double TIMEOUT_SECONDS = 0.5;

  private final TransactionRouter router;
  private long visiblePosition = -1;
  private @Nullable Target target;

  CommitVisibility(TransactionRouter router) {
    this.router = router;
  }

  /** Returns false on timeout, and inside a transaction. */
  boolean waitUntilVisible(Session session, GtidSet executed, long position) throws IOException {
    if (router.hasOpenTransaction()) {
      return false;
    }
    while (visiblePosition < Math.min(position, router.getPosition())) {
      if (executed.containsAll(router.getGtids())) {
        visiblePosition = router.getPosition();
      } else {
        if (target == null) {
          target = new Target(router.getGtids().toString(), router.getPosition());
        }
        String query =
            "SELECT WAIT_FOR_EXECUTED_GTID_SET('%s', %s)"
                .formatted(target.gtids(), TIMEOUT_SECONDS);
        if (!session.queryRows(query).getFirst().getFirst().equals("0")) {
          return false;
        }
        visiblePosition = target.position();
      }
      target = null;
    }
    return true;
  }
}
