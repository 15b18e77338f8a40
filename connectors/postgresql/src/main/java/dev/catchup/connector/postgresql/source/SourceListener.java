package dev.catchup.connector.postgresql.source;

import com.google.common.collect.Maps;
import dev.catchup.connector.postgresql.feed.Change;
import dev.catchup.connector.postgresql.feed.RowListener;
import dev.catchup.connector.postgresql.feed.TableSession;
import dev.catchup.connector.postgresql.feed.TableSnapshot;
import dev.catchup.connector.postgresql.table.SchemaSignature;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.connector.support.pacing.ReadBudget;
import dev.catchup.connector.support.value.NumberForm;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.source.SourceBatch;
import dev.catchup.spi.source.SourceEntry;
import dev.catchup.spi.source.SourceEvent;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Passes the rows and the schema of a session's table to a source agent. */
record SourceListener(SourceBatch.Shard shard, TableSession session, TransactionHorizon horizon)
    implements RowListener {
  private static final long PROGRESS_UNIT_COUNT = 1_000_000;

  @Override
  public void beginSnapshot(TableSnapshot snapshot) {
    horizon.beginSnapshot(snapshot);
    TableSchema schema = snapshot.schema();
    shard.addEvent(
        new SourceEvent.SnapshotStart(
            snapshot.historyId(), snapshot.position(), Set.copyOf(schema.listColumnNames())));
    shard.addEvent(new SourceEvent.Schema(describeSchema(session, schema, snapshot.position())));
  }

  @Override
  public void dateRow(byte[] key, int xmin) {
    if (horizon.isDelivered(xmin)) {
      shard.addEvent(new SourceEvent.UnchangedRecord(key));
    }
  }

  @Override
  public void finishSnapshot(long position) {
    shard.addEvent(new SourceEvent.Compaction(position));
  }

  @Override
  public void putRow(Change.Commit commit, byte[] key, byte @Nullable [] document) {
    shard.appendEntry(commit.getPosition(), key, document, convertTime(commit));
  }

  @Override
  public void beginKeyUpdate() {
    shard.beginKeyUpdate();
  }

  @Override
  public void putUnreadableRow(Change.Commit commit, byte[] key, byte @Nullable [] laterDocument) {
    shard.addEvent(
        new SourceEvent.UndecodableEntry(
            commit.getPosition(),
            key,
            "the feed omitted an unchanged TOAST value, which was replaced before the agent read it;"
                + " REPLICA IDENTITY FULL avoids this",
            convertTime(commit)));
  }

  @Override
  public void deleteAllRows(Change.Commit commit) {
    shard.addEvent(new SourceEvent.Truncation(commit.getPosition(), convertTime(commit)));
  }

  @Override
  public void changeColumns(TableSchema schema, SchemaSignature.Difference difference)
      throws SQLException {
    long position = session.readStatus().head();
    Set<String> names = Set.copyOf(schema.listColumnNames());
    shard.addEvent(
        new SourceEvent.MemberChange(names, difference.changedNames(), difference.addedNames()));
    shard.addEvent(new SourceEvent.Schema(describeSchema(session, schema, position)));
  }

  @Override
  public BitSet findHeldRows(List<SourceEntry> rows) {
    BitSet indexes = shard.findContradictions(rows);
    indexes.flip(0, rows.size());
    return indexes;
  }

  @Override
  public boolean isDelivered(int xmin) {
    return horizon.isDelivered(xmin);
  }

  /** States that {@code readFraction} of {@code subject} has been read. */
  void reportProgress(ReadBudget budget, String subject, double readFraction) {
    shard.setProblem(ShardProblem.rebuilding(budget.describeProgress(subject, readFraction)));
    shard.addEvent(
        new SourceEvent.Backlog((long) (readFraction * PROGRESS_UNIT_COUNT), PROGRESS_UNIT_COUNT));
  }

  private long convertTime(Change.Commit commit) {
    return commit.convertTime(session.getServer().getSettings().clockLead());
  }

  private static SourceSchema describeSchema(
      TableSession session, TableSchema schema, long position) {
    return new SourceSchema(
        session.formatStoreIds(schema),
        position,
        schema.columns().stream()
            .map(
                column ->
                    new SourceSchema.Member(
                        column.name(),
                        column.keyForm().isRetyped() ? NumberForm.SHORTEST_TYPE : column.type(),
                        column.initialValue() != null,
                        column.describeEquality()))
            .toList(),
        schema.isMultiset()
            ? Stream.concat(schema.listKeyNames().stream(), Stream.of(SourceSchema.ROW_HASH_KEY))
                .toList()
            : schema.listKeyNames(),
        schema.initialValues(),
        Maps.filterKeys(schema.expressions(), name -> !schema.listColumnNames().contains(name)));
  }
}
