package dev.catchup.connector.postgresql.feed;

import dev.catchup.connector.postgresql.table.Row;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reduces a transaction to its net effect, for a table with a deferrable key. Such a table can have
 * two rows with one key until the commit, as in {@code SET id = id + 1}, so only whole rows tell
 * which of them a change concerns. The decoder makes each update a delete and an insert.
 */
final class DeferredKeys {
  /**
   * The changes of the rows with one content.
   *
   * @param count how many more of them the table has than before the transaction
   * @param hasExisted whether the first change was a delete
   */
  private record RowBalance(Row row, int count, boolean hasExisted) {}

  private DeferredKeys() {}

  /** Replaces the changes of one transaction by at most a truncation and one change per key. */
  static void reduceChanges(List<Change> changes, Change.Commit commit) {
    Map<Long, RowBalance> balances = new LinkedHashMap<>();
    boolean isTruncated = false;
    for (Change change : changes) {
      switch (change) {
        case Change.Put put -> addBalance(balances, put.row(), 1);
        case Change.Delete delete -> addBalance(balances, delete.row(), -1);
        case Change.Move _ -> throw new IllegalStateException("the changes are reduced already");
        case Change.Truncate _ -> {
          balances.clear();
          isTruncated = true;
        }
      }
    }
    Map<Long, Change> changesByKey = new LinkedHashMap<>();
    balances.values().stream()
        .filter(balance -> balance.count() < 0)
        .map(RowBalance::row)
        .forEach(row -> changesByKey.put(row.hashKey(), new Change.Delete(commit, row)));
    balances.values().stream()
        .filter(balance -> balance.count() > 0)
        .map(RowBalance::row)
        .forEach(
            row ->
                changesByKey.compute(
                    row.hashKey(), (_, delete) -> new Change.Put(commit, row, delete == null)));
    // An update that changes no read column still moves the tuple, so a scan may miss the row.
    balances.values().stream()
        .filter(balance -> balance.count() == 0 && balance.hasExisted())
        .map(RowBalance::row)
        .forEach(
            row -> changesByKey.putIfAbsent(row.hashKey(), new Change.Put(commit, row, false)));
    balances.values().stream()
        .filter(balance -> balance.count() == 0)
        .map(RowBalance::row)
        .forEach(row -> changesByKey.putIfAbsent(row.hashKey(), new Change.Move(commit, row)));
    changes.clear();
    if (isTruncated) {
      changes.add(new Change.Truncate(commit));
    }
    changes.addAll(changesByKey.values());
  }

  private static void addBalance(Map<Long, RowBalance> balances, Row row, int count) {
    balances.merge(
        row.computeHash(),
        new RowBalance(row, count, count < 0),
        (earlier, _) -> new RowBalance(row, earlier.count() + count, earlier.hasExisted()));
  }
}
