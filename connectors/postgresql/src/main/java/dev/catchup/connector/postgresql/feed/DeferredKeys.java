package dev.catchup.connector.postgresql.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.catchup.connector.postgresql.table.Row;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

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

  /** A row from before the transaction, and the row with another key that updates made of it. */
  private record KeyUpdate(Row before, Row after) {}

  private DeferredKeys() {}

  /**
   * Replaces the changes of one transaction by at most a truncation and one change per key, or by
   * the updates of keys in an order in which no two rows share one.
   */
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
    Map<Long, KeyUpdate> updatesByNewKey =
        isTruncated ? Map.of() : findKeyUpdates(changes, balances);
    changes.clear();
    if (isTruncated) {
      changes.add(new Change.Truncate(commit));
    }
    addKeyUpdates(updatesByNewKey, changesByKey, changes, commit);
    changes.addAll(changesByKey.values());
  }

  private static Map<Long, KeyUpdate> findKeyUpdates(
      List<Change> changes, Map<Long, RowBalance> balances) {
    Map<Long, Row> originsByHash = new LinkedHashMap<>();
    for (Change change : changes) {
      if (change instanceof Change.Delete(_, Row row, Row successor)) {
        Row origin = originsByHash.remove(row.computeHash());
        if (successor != null) {
          originsByHash.put(successor.computeHash(), origin == null ? row : origin);
        }
      }
    }
    Map<Long, KeyUpdate> updatesByNewKey = new LinkedHashMap<>();
    Set<Long> oldKeys = new HashSet<>();
    originsByHash.forEach(
        (hash, origin) -> {
          RowBalance after = requireNonNull(balances.get(hash));
          if (after.count() > 0
              && requireNonNull(balances.get(origin.computeHash())).count() < 0
              && origin.hashKey() != after.row().hashKey()
              && oldKeys.add(origin.hashKey())) {
            updatesByNewKey.put(after.row().hashKey(), new KeyUpdate(origin, after.row()));
          }
        });
    return updatesByNewKey;
  }

  /**
   * Follows each chain of updates back from the key that no other row has left, and removes their
   * keys from {@code changesByKey}. In a cycle, every key keeps a row.
   */
  private static void addKeyUpdates(
      Map<Long, KeyUpdate> updatesByNewKey,
      Map<Long, Change> changesByKey,
      List<Change> changes,
      Change.Commit commit) {
    Set<Long> oldKeys =
        updatesByNewKey.values().stream()
            .map(update -> update.before().hashKey())
            .collect(Collectors.toSet());
    for (long lastKey : Sets.difference(updatesByNewKey.keySet(), oldKeys)) {
      long freeKey = lastKey;
      if (changesByKey.get(lastKey) instanceof Change.Put(_, Row row, boolean isInsert)
          && !isInsert) {
        changes.add(new Change.Delete(commit, row));
      }
      for (KeyUpdate update; (update = updatesByNewKey.get(freeKey)) != null; ) {
        changes.add(new Change.Delete(commit, update.before(), update.after()));
        changes.add(new Change.Put(commit, update.after(), true));
        changesByKey.remove(freeKey);
        freeKey = update.before().hashKey();
      }
      if (changesByKey.remove(freeKey) instanceof Change.Put inserted) {
        changes.add(new Change.Put(commit, inserted.row(), true));
      }
    }
  }

  private static void addBalance(Map<Long, RowBalance> balances, Row row, int count) {
    balances.merge(
        row.computeHash(),
        new RowBalance(row, count, count < 0),
        (earlier, _) -> new RowBalance(row, earlier.count() + count, earlier.hasExisted()));
  }
}
