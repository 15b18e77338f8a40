package dev.catchup.testbed.copyhost.store;

import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.common.events.Damage;
import dev.catchup.testbed.common.events.StoreWrite;
import dev.catchup.testbed.copyhost.source.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces all rows of one source record; with no rows, deletes it.
 *
 * @param rows JSON objects of the view's fields
 * @param damage what to journal if the rows are not the projection of the entry at {@code position}
 */
public record RecordWrite(
    int shard, String key, long position, List<byte[]> rows, @Nullable Damage damage) {
  public static RecordWrite createApply(View view, int shard, LogEntry entry) {
    List<byte[]> rows = RowProjector.projectValue(view, entry.value());
    return new RecordWrite(shard, entry.key(), entry.position(), rows, null);
  }

  public static RecordWrite createRemoval(int shard, String key, long position, int faultId) {
    Damage damage = new Damage(Damage.Kind.REMOVED, key, position, faultId);
    return new RecordWrite(shard, key, position, List.of(), damage);
  }

  public static RecordWrite createAlteration(
      int shard, String key, long position, List<byte[]> rows, int faultId) {
    Damage damage = new Damage(Damage.Kind.ALTERED, key, position, faultId);
    return new RecordWrite(shard, key, position, rows, damage);
  }

  void describeTo(StoreWrite journalEntry) {
    if (damage == null) {
      journalEntry.addApplied(shard, position);
    } else {
      journalEntry.addDamage(shard, damage);
    }
  }
}
