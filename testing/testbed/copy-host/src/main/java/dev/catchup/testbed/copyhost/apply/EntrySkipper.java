package dev.catchup.testbed.copyhost.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.testbed.common.copyhost.DataFaultKind;
import dev.catchup.testbed.common.copyhost.KeyPick;
import dev.catchup.testbed.common.copyhost.StoredRow;
import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.common.document.KeyKind;
import dev.catchup.testbed.common.events.Damage;
import dev.catchup.testbed.copyhost.source.LogEntry;
import dev.catchup.testbed.copyhost.store.RowProjector;
import dev.catchup.testbed.copyhost.store.ViewStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Drops the entries that armed faults select. The caller holds the view's apply lock. */
final class EntrySkipper {
  private final View view;
  private final ViewStore store;
  private final DamageRegistry damage;
  private final KeyMatcher keyMatcher;

  EntrySkipper(View view, ViewStore store, DamageRegistry damage, KeyMatcher keyMatcher) {
    this.view = view;
    this.store = store;
    this.damage = damage;
    this.keyMatcher = keyMatcher;
  }

  /** Returns the entries to apply. */
  List<LogEntry> filterEntries(ViewShard shard, List<LogEntry> entries) throws IOException {
    ArmedFaults faults = shard.getFaults();
    if (faults.skips().isEmpty()
        && faults.dropThrough() < entries.getFirst().position()
        && damage.getEntries(shard.getId()).isEmpty()) {
      return entries;
    }
    Map<Long, Integer> faultIdByPosition = new LinkedHashMap<>();
    List<LogEntry> remaining = dropStandingSkips(shard, entries, faultIdByPosition);
    List<ArmedFaults.Skip> unfinishedSkips = new ArrayList<>();
    for (ArmedFaults.Skip skip : faults.skips()) {
      int countBefore = skip.remainingCount();
      int count = countBefore - dropMatches(shard.getId(), skip, remaining, faultIdByPosition);
      remaining.removeIf(entry -> faultIdByPosition.containsKey(entry.position()));
      if (count > 0) {
        unfinishedSkips.add(
            new ArmedFaults.Skip(skip.faultId(), skip.kind(), skip.pick(), skip.keys(), count));
      }
    }
    recordOverwrites(shard.getId(), remaining);
    damage.flush();
    if (!faultIdByPosition.isEmpty()) {
      store.journalOperations(
          journal ->
              faultIdByPosition.forEach(
                  (position, faultId) -> journal.addSkipped(shard.getId(), position, faultId)));
    }
    if (!unfinishedSkips.equals(faults.skips())) {
      shard.recordSkip(entries.getLast().position());
      shard.saveFaults(faults.withSkips(unfinishedSkips));
    }
    return remaining;
  }

  /** Drops the entries below a cursor that was advanced, and the writes of skipped keys. */
  private List<LogEntry> dropStandingSkips(
      ViewShard shard, List<LogEntry> entries, Map<Long, Integer> faultIdByPosition)
      throws IOException {
    List<LogEntry> remaining = new ArrayList<>();
    for (LogEntry entry : entries) {
      int skipFaultId = getSkipFaultId(shard.getId(), entry.key());
      if (entry.position() <= shard.getFaults().dropThrough()) {
        damage.recordDamage(shard.getId(), entry.key(), entry.position(), Damage.NO_FAULT, null);
      } else if (skipFaultId != Damage.NO_FAULT) {
        faultIdByPosition.put(entry.position(), skipFaultId);
      } else {
        remaining.add(entry);
      }
    }
    return remaining;
  }

  /** Returns how much of the skip's count the entries consumed. */
  private int dropMatches(
      int shard,
      ArmedFaults.Skip skip,
      List<LogEntry> entries,
      Map<Long, Integer> faultIdByPosition)
      throws IOException {
    boolean isDeleteOnly = skip.kind() == DataFaultKind.SKIP_DELETE;
    Predicate<String> keyFilter = keyMatcher.createPredicate(shard, skip.pick(), skip.keys());
    if (isDeleteOnly && skip.pick() == KeyPick.COLD && skip.keys().isEmpty()) {
      keyFilter = keyFilter.or(KeyKind.COLD_DELETABLE::matchesKey);
    }
    Predicate<String> isCandidate = keyFilter;
    List<LogEntry> candidates = entries.stream().filter(e -> isCandidate.test(e.key())).toList();
    Map<String, List<String>> currentRows = readCurrentRows(shard, candidates);
    int consumedCount = 0;
    for (LogEntry entry : candidates) {
      if (getSkipFaultId(shard, entry.key()) == skip.faultId()) {
        faultIdByPosition.put(entry.position(), skip.faultId());
      } else if (consumedCount < skip.remainingCount()) {
        List<String> rows = projectRows(entry);
        if ((isDeleteOnly && entry.value() != null)
            || rows.equals(currentRows.getOrDefault(entry.key(), List.of()))) {
          currentRows.put(entry.key(), rows);
          continue;
        }
        int keyFaultId = skip.kind() == DataFaultKind.SKIP_KEY ? skip.faultId() : Damage.NO_FAULT;
        damage.recordDamage(shard, entry.key(), entry.position(), keyFaultId, null);
        faultIdByPosition.put(entry.position(), skip.faultId());
        consumedCount++;
      }
    }
    return consumedCount;
  }

  /** A newer entry replaces the damaged rows, but does not restore a flipped bit. */
  private void recordOverwrites(int shard, List<LogEntry> appliedEntries) throws IOException {
    Map<String, DamageRegistry.Entry> damagedKeys = damage.getEntries(shard);
    for (LogEntry entry : appliedEntries) {
      DamageRegistry.Entry damaged = damagedKeys.get(entry.key());
      if (damaged != null
          && damaged.isDamaged()
          && damaged.flip() == null
          && damaged.position() <= entry.position()) {
        damage.recordRepair(shard, entry.key());
      }
    }
  }

  private Map<String, List<String>> readCurrentRows(int shard, List<LogEntry> entries)
      throws IOException {
    Map<String, List<String>> rowsByKey = new HashMap<>();
    if (!entries.isEmpty()) {
      store
          .readRecords(shard, entries.stream().map(LogEntry::key).toList())
          .forEach((key, rows) -> rowsByKey.put(key, rows.stream().map(StoredRow::json).toList()));
    }
    return rowsByKey;
  }

  private List<String> projectRows(LogEntry entry) {
    return RowProjector.projectValue(view, entry.value()).stream()
        .map(row -> new String(row, UTF_8))
        .toList();
  }

  private int getSkipFaultId(int shard, String key) {
    DamageRegistry.Entry entry = damage.getEntries(shard).get(key);
    return entry == null ? Damage.NO_FAULT : entry.skipFaultId();
  }
}
