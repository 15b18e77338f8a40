package dev.catchup.connector.postgresql.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.catchup.connector.postgresql.scan.RowCursor;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.table.JsonEncoder;
import dev.catchup.connector.postgresql.table.Row;
import dev.catchup.connector.postgresql.table.RowLookup;
import dev.catchup.connector.postgresql.table.StoredRow;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.connector.support.key.RecordLayout;
import dev.catchup.connector.support.key.RecordLayout.Identity;
import dev.catchup.connector.support.value.OversizedRows;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.CopyEvent;
import dev.catchup.spi.copy.RowAnnotation;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes the rows of a table to the shards and records that they belong to. */
final class RowMapper {
  /** What must stay the same while the agent holds the rows. */
  private record Form(List<String> keyNames, Map<Integer, ShardHasher.Form> formsByShard) {}

  private final String sourceTable;
  private final Set<Integer> shards;
  private final RecordLayout layout;
  private final Form form;
  private final RowHasher hasher;
  private final Map<Integer, ShardHasher> hashersByShard = new HashMap<>();

  /** Empty unless a row's shard is not known here, and the shards differ in their forms. */
  private final List<ShardHasher> formHashers;

  /** Receives the rows that state no shard. */
  private final int defaultShard;

  private final int sourceShardCount;

  /** The feed has only the table's own key for a delete. Empty unless rows state shards. */
  private final Object2IntOpenHashMap<KeyId> shardsByRowId = new Object2IntOpenHashMap<>();

  private final Map<KeyId, String> mismatchesByRowId = new LinkedHashMap<>();
  private final OversizedRows oversizedRows = new OversizedRows();

  RowMapper(
      PostgresCopy copy,
      String sourceTable,
      Set<Integer> shards,
      CopySelector selector,
      RowHasher hasher)
      throws ConfigurationMismatchException {
    this.shards = shards;
    this.sourceTable = sourceTable;
    this.hasher = hasher;
    layout = selector.alignLayout();
    form = new Form(layout.getKeyNames(), Maps.toMap(shards, selector::chooseForm));
    Map<ShardHasher.Form, ShardHasher> hashersByForm = new HashMap<>();
    form.formsByShard()
        .forEach(
            (shard, shardForm) ->
                hashersByShard.put(
                    shard,
                    hashersByForm.computeIfAbsent(
                        shardForm,
                        _ -> new ShardHasher(hasher, copy.positionColumn(), shardForm))));
    formHashers =
        layout.hasShards() || hashersByForm.size() == 1
            ? List.of()
            : List.copyOf(hashersByForm.values());
    sourceShardCount = copy.view().sourceShardCount();
    defaultShard = layout.hasShards() ? 0 : Collections.min(shards);
    shardsByRowId.defaultReturnValue(layout.hasShards() ? RecordLayout.NO_SHARD : defaultShard);
  }

  boolean isCurrent(CopySelector selector) throws ConfigurationMismatchException {
    return form.equals(
        new Form(selector.alignLayout().getKeyNames(), Maps.toMap(shards, selector::chooseForm)));
  }

  RowHasher.JsonRowHasher getRowHasher(int shard) {
    return Objects.requireNonNull(hashersByShard.get(shard));
  }

  List<RowFields> readRecord(
      Database database, TableSchema schema, CopySelector selector, int shard, byte[] key)
      throws IOException {
    Set<String> unreadNames =
        Sets.difference(
            Set.copyOf(selector.getColumnNames()), Set.copyOf(schema.listColumnNames()));
    return readDocuments(database, schema, shard, new String(key, UTF_8)).stream()
        .map(document -> getRowHasher(shard).hashFields(document, 0, document.length))
        .map(
            row ->
                new RowFields(row.hashesByName(), Sets.union(row.uncomparedNames(), unreadNames)))
        .toList();
  }

  /** Returns why some row cannot be identified. */
  Optional<String> findMismatch() {
    return mismatchesByRowId.values().stream().findFirst();
  }

  OversizedRows getOversizedRows() {
    return oversizedRows;
  }

  void resetShards(CopyBatch batch) {
    shardsByRowId.clear();
    mismatchesByRowId.clear();
    oversizedRows.clear();
    shards.forEach(shard -> getShard(batch, shard).reset());
    if (!formHashers.isEmpty()) {
      Map<ShardId, Integer> formsByShard = new TreeMap<>();
      hashersByShard.forEach(
          (number, shardHasher) ->
              formsByShard.put(new ShardId(sourceTable, number), formHashers.indexOf(shardHasher)));
      getShard(batch, defaultShard).addEvent(new CopyEvent.HashForms(formsByShard));
    }
  }

  /** Replaces the row whose key in the table is {@code storedKey}, or deletes it. */
  void putRow(byte[] storedKey, byte @Nullable [] document, CopyBatch batch) {
    KeyId rowId = hasher.hashKey(storedKey, 0, storedKey.length);
    mismatchesByRowId.remove(rowId);
    oversizedRows.removeRow(rowId);
    Identity identity = null;
    try {
      identity = document == null ? null : identifyRow(storedKey, document);
    } catch (ConfigurationMismatchException e) {
      mismatchesByRowId.put(rowId, String.valueOf(e.getMessage()));
    }
    int previousShard = shardsByRowId.removeInt(rowId);
    if (shards.contains(previousShard) && (identity == null || identity.shard() != previousShard)) {
      if (layout.isKeyStoredId()) {
        getShard(batch, previousShard).deleteRecord(rowId);
      } else {
        getShard(batch, previousShard).deleteRow(rowId);
      }
    }
    if (document == null || identity == null) {
      return;
    }
    if (layout.hasShards()) {
      shardsByRowId.put(rowId, identity.shard());
    }
    RowHasher.JsonRow row = getRowHasher(identity.shard()).hashRow(document, 0, document.length);
    CopyBatch.Shard shard = getShard(batch, identity.shard());
    if (layout.isKeyStoredId()) {
      shard.putRecord(rowId, row.position(), row.hash());
      oversizedRows.putRow(rowId, rowId, document);
    } else {
      byte[] key = identity.key().getBytes(UTF_8);
      KeyId keyId = hasher.hashKey(key, 0, key.length);
      shard.putRow(rowId, keyId, row.position(), row.hash());
      oversizedRows.putRow(rowId, keyId, document);
    }
    shard.setLastRowCells(row.cells());
    if (!formHashers.isEmpty()) {
      shard.annotateLastRow(
          new RowAnnotation.FormHashes(
              formHashers.stream()
                  .mapToLong(formHasher -> formHasher.hashRow(document, 0, document.length).hash())
                  .toArray()));
    }
  }

  void listKeys(Connection connection, TableSchema schema, int shard, Consumer<byte[]> consumer)
      throws SQLException, IOException {
    TableSchema columns = layout.readsMembers() ? schema : schema.selectKeyColumns();
    JsonEncoder encoder = new JsonEncoder();
    Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
    try (RowCursor cursor =
        new RowCursor(connection, columns, columns.name(), RowCursor.BULK_FETCH_BYTE_COUNT)) {
      for (StoredRow stored; (stored = cursor.readRow()) != null; ) {
        if (schema.isMultiset()) {
          stored.row().setOrdinal(counts.addTo(stored.row().hashKey(), 1) + 1);
        }
        Identity identity = identifyRow(stored.row().encodeKey(), encoder.encodeRow(stored.row()));
        if (identity != null && identity.shard() == findStoredShard(shard)) {
          consumer.accept(identity.key().getBytes(UTF_8));
        }
      }
    }
  }

  /** Returns the documents of the rows that {@code shard} has for {@code key}. */
  List<byte[]> readDocuments(Database database, TableSchema schema, int shard, String key)
      throws IOException {
    Optional<String> storedId = layout.findStoredId(key, shard);
    TableSchema lookupSchema =
        storedId.isPresent()
            ? schema
            : schema.withColumns(schema.columns(), layout.getKeyMembers(), schema.initialValues());
    byte[] lookupKey = storedId.orElseGet(() -> layout.formatStoredKey(key, shard)).getBytes(UTF_8);
    List<byte[]> documents = new ArrayList<>();
    for (Row row :
        database.runQueries(
            connection -> RowLookup.readRecord(connection, lookupSchema, lookupKey))) {
      byte[] document = new JsonEncoder().encodeRow(row);
      if (new Identity(key, findStoredShard(shard))
          .equals(identifyRow(row.convertTo(schema).encodeKey(), document))) {
        documents.add(document);
      }
    }
    return documents;
  }

  private CopyBatch.Shard getShard(CopyBatch batch, int number) {
    return batch.getShard(new ShardId(sourceTable, number));
  }

  private int findStoredShard(int shard) {
    return layout.hasShards() ? shard : defaultShard;
  }

  /** Returns null for a row that the filter excludes, or that belongs to another reader. */
  private @Nullable Identity identifyRow(byte[] storedKey, byte[] document)
      throws ConfigurationMismatchException {
    Identity identity = layout.identifyRow(new String(storedKey, UTF_8), document);
    if (identity == null) {
      return null;
    }
    int shard = identity.shard() == RecordLayout.NO_SHARD ? defaultShard : identity.shard();
    if (shard >= sourceShardCount) {
      // No reader owns such a row. It is no finding, since source.shards may be outdated.
      throw new ConfigurationMismatchException(
          "a row states shard %d, but source.shards is %d; correct the row, or raise source.shards"
              .formatted(shard, sourceShardCount));
    }
    return shards.contains(shard) ? new Identity(identity.key(), shard) : null;
  }
}
