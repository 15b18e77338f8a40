package dev.catchup.simulation.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.core.copy.ChangeApplier;
import dev.catchup.core.copy.CopySession;
import dev.catchup.projection.Hashers;
import dev.catchup.simulation.engine.Scheduler;
import dev.catchup.simulation.store.AuditedCopy;
import dev.catchup.simulation.store.Keys;
import dev.catchup.simulation.store.Row;
import dev.catchup.simulation.store.SourceLog;
import dev.catchup.simulation.store.StoreRead;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.CopyEvent;
import dev.catchup.spi.copy.RowChanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** The records of a joined view, which a copy agent reads as JSON with the product's hasher. */
public final class JoinCopy implements AuditedCopy {
  /** One element of the change feed. */
  private record Change(long millis, int key, List<Integer> previous, List<Integer> record) {}

  private static final ShardId SHARD = ShardId.of(0);

  private final Scheduler scheduler;
  private final JoinSource source;
  private final RecordFormat format;
  private final RowHasher.JsonRowHasher hasher;
  private final boolean hasRowIds;
  private final Row[] rows;
  private final List<Change> changes = new ArrayList<>();
  private final SourceLog emptyLog = new SourceLog("", 0);
  private long watermark = Positions.BEFORE_FIRST;

  /** With {@code hasRowIds}, the reader names stored rows by IDs instead of by their content. */
  public JoinCopy(Scheduler scheduler, JoinSource source, boolean hasRowIds) {
    this.scheduler = scheduler;
    this.source = source;
    this.hasRowIds = hasRowIds;
    format = new RecordFormat(source.getView().getTree());
    hasher =
        Hashers.createRowHasher(source.getView().getProjection(), JoinView.HASH_SEED)
            .createJsonRowHasher("", new BitSet());
    rows = new Row[source.getKeyCount()];
    Arrays.fill(rows, Row.ABSENT);
  }

  public JoinSource getSource() {
    return source;
  }

  public List<Integer> getRecord(int key) {
    return rows[key].values();
  }

  public int countChangesBefore(long millis) {
    return (int) changes.stream().filter(change -> change.millis < millis).count();
  }

  /** Lists what {@code key} held after {@code changeCount} changes, and each later content. */
  public Set<List<Integer>> listRecordsSince(int key, int changeCount) {
    Set<List<Integer>> records = new LinkedHashSet<>(List.of(getRecord(key)));
    changes.subList(changeCount, changes.size()).stream()
        .filter(change -> change.key == key)
        .forEach(change -> records.add(change.previous));
    return records;
  }

  @Override
  public long getWatermark() {
    return watermark;
  }

  @Override
  public StoreRead peekState() {
    return new StoreRead(
        scheduler.getMillis(),
        List.of(rows),
        watermark,
        0,
        emptyLog,
        source.getHead(),
        new BitSet(),
        new BitSet(),
        Map.of(),
        List.of());
  }

  @Override
  public StoreRead readState() {
    return peekState();
  }

  @Override
  public int indexChanges(CopySession session, int changeCount) {
    if (changeCount == changes.size()) {
      return changeCount;
    }
    CopyBatch batch =
        new CopyBatch(
            Set.of(SHARD),
            new CopyBatch.Consumer() {
              @Override
              public void acceptRows(ShardId shard, RowChanges rowChanges) {
                ChangeApplier.applyChanges(rowChanges, session.getIndex());
                session.getCells().applyChanges(rowChanges);
              }

              @Override
              public void acceptEvent(ShardId shard, CopyEvent event) {}
            });
    List<Change> unread =
        changeCount < 0
            ? IntStream.range(0, rows.length)
                .mapToObj(key -> new Change(0, key, List.of(), getRecord(key)))
                .toList()
            : changes.subList(changeCount, changes.size());
    unread.forEach(change -> deliverChange(change, batch.getShard(SHARD)));
    batch.flushRows();
    return changes.size();
  }

  RecordFormat getFormat() {
    return format;
  }

  void putRecord(int key, List<Integer> record) {
    List<Integer> sorted = record.stream().sorted().toList();
    if (!sorted.isEmpty() || !rows[key].isAbsent()) {
      scheduler.trace(
          () ->
              "store key="
                  + key
                  + " "
                  + format.listRows(sorted).stream().map(format::formatRow).toList());
      changes.add(new Change(scheduler.getMillis(), key, getRecord(key), sorted));
      rows[key] = new Row(Positions.BEFORE_FIRST, sorted);
    }
  }

  void setWatermark(long position) {
    if (position != watermark) {
      scheduler.trace(() -> "store watermark=" + position);
      watermark = position;
    }
  }

  private void deliverChange(Change change, CopyBatch.Shard shard) {
    KeyId key = Keys.getId(change.key);
    boolean hasOneRow = source.getView().getTree().findRowsNode() < 0;
    List<RowHasher.JsonRow> previous = hashRows(change.previous);
    for (int index = 0; index < previous.size(); index++) {
      if (!hasRowIds) {
        shard.removeRow(key, previous.get(index).hash());
      } else if (hasOneRow) {
        shard.deleteRecord(key);
      } else {
        shard.deleteKeyedRow(key, 2L * index);
      }
    }
    List<RowHasher.JsonRow> stored = hashRows(change.record);
    for (int index = 0; index < stored.size(); index++) {
      RowHasher.JsonRow row = stored.get(index);
      if (!hasRowIds) {
        shard.addRow(key, row.position(), row.hash());
      } else if (hasOneRow) {
        shard.putRecord(key, row.position(), row.hash());
      } else {
        shard.putKeyedRow(key, 2L * index, row.position(), row.hash());
      }
      shard.setLastRowCells(row.cells());
    }
  }

  private List<RowHasher.JsonRow> hashRows(List<Integer> record) {
    return format.listRows(record).stream()
        .map(row -> format.formatRow(row).getBytes(UTF_8))
        .map(json -> hasher.hashRow(json, 0, json.length))
        .toList();
  }
}
