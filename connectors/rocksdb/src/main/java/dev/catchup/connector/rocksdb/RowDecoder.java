package dev.catchup.connector.rocksdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.connector.rocksdb.follow.EntryListener;
import dev.catchup.connector.rocksdb.key.Bytes;
import dev.catchup.connector.rocksdb.key.KeyLayout;
import dev.catchup.connector.rocksdb.key.KeySpace;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.Field;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Converts storage entries to the rows and watermarks of a {@link CopySink}. */
final class RowDecoder {
  private static final byte[] MALFORMED_KEY_PREFIX = "(key outside key_layout) ".getBytes(UTF_8);

  private final RocksDbCopy copy;
  private final KeySpace keySpace;
  private final RowHasher hasher;
  private final RowHasher.JsonRowHasher valueHasher;
  private final int keyPartIndex;

  /** For each placeholder, the index of its field, or -1. */
  private final int[] fieldIndexes;

  private final Map<Integer, Long> lastWatermarks = new HashMap<>();
  private final BitSet claimingShards = new BitSet();

  /** The shards whose watermark is in a damaged block, and was never read. */
  private final BitSet unknownWatermarkShards = new BitSet();

  private boolean hasDecodedRow;

  RowDecoder(RocksDbCopy copy, KeySpace keySpace, RowHasher hasher) {
    this.copy = copy;
    this.keySpace = keySpace;
    this.hasher = hasher;
    List<String> placeholders = copy.rowLayout().getPlaceholderNames();
    List<String> fieldNames = hasher.getFields().stream().map(Field::name).toList();
    keyPartIndex = placeholders.indexOf(KeyLayout.KEY);
    fieldIndexes = placeholders.stream().mapToInt(fieldNames::indexOf).toArray();
    BitSet keyFields = new BitSet();
    Arrays.stream(fieldIndexes).filter(index -> index >= 0).forEach(keyFields::set);
    valueHasher = hasher.createJsonRowHasher(copy.positionField(), keyFields);
  }

  /** {@code valueExtractor} removes what the engine has added to a value. */
  EntryListener createListener(CopySink sink, UnaryOperator<Bytes> valueExtractor) {
    return new EntryListener() {
      @Override
      public void resetShard(int shard) {
        if (sink.getWatermark(shard) > Positions.BEFORE_FIRST) {
          lastWatermarks.putIfAbsent(shard, sink.getWatermark(shard));
        }
        sink.resetShard(shard);
        claimingShards.clear(shard);
        unknownWatermarkShards.clear(shard);
        if (copy.watermarkLayout() != null) {
          sink.setWatermark(shard, Positions.BEFORE_FIRST);
        }
      }

      @Override
      public void putEntry(int shard, Bytes key, Bytes storedValue) {
        Bytes value = valueExtractor.apply(storedValue);
        if (keySpace.isWatermarkKey(key)) {
          setWatermark(
              sink, shard, copy.watermarkValue().parseWatermark(value.decodeText().strip()));
        } else {
          putRow(sink, shard, key, value);
        }
      }

      @Override
      public void deleteEntry(int shard, Bytes key) {
        if (keySpace.isWatermarkKey(key)) {
          setWatermark(sink, shard, OptionalLong.empty());
        } else if (hasOneRowPerRecord()) {
          sink.deleteRecord(shard, hashKey(extractRecordKey(key)));
        } else {
          sink.deleteKeyedRow(shard, hashKey(extractRecordKey(key)), hashKey(key).low());
        }
      }

      @Override
      public void markEntriesUnreadable(int shard) {
        sink.markRowsUnreadable(shard);
      }

      // Keeps the last claim, so that lost records are reported as missing and not as lag.
      @Override
      public void markWatermarkUnreadable(int shard) {
        unknownWatermarkShards.set(shard, !lastWatermarks.containsKey(shard));
        sink.setWatermark(shard, lastWatermarks.getOrDefault(shard, Positions.BEFORE_FIRST));
      }
    };
  }

  /** Names the watermark key of each shard for which no position has been decoded. */
  void reportAbsentWatermarks(CopySink sink, Set<Integer> shards) throws IOException {
    for (int shard : shards) {
      if (unknownWatermarkShards.get(shard)) {
        sink.markUnavailable(shard, "the shard's watermark is in a damaged or lost SST file");
      } else if (!claimingShards.get(shard)) {
        keySpace
            .findWatermarkKey(shard)
            .ifPresent(key -> sink.markWatermarkAbsent(shard, Bytes.wrap(key).decodeText()));
      }
    }
  }

  void writeWatermarks(DataOutput output) throws IOException {
    output.writeInt(lastWatermarks.size());
    for (Map.Entry<Integer, Long> entry : lastWatermarks.entrySet()) {
      output.writeInt(entry.getKey());
      output.writeLong(entry.getValue());
    }
  }

  void restoreWatermarks(DataInput input) throws IOException {
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      lastWatermarks.put(input.readInt(), input.readLong());
    }
  }

  boolean hasDecodedRow() {
    return hasDecodedRow;
  }

  RowFields hashFields(Bytes storageKey, Bytes value) {
    RowFields fields = valueHasher.hashFields(value.array(), value.offset(), value.length());
    Bytes[] parts = copy.rowLayout().splitKey(storageKey);
    for (int i = 0; parts != null && i < parts.length; i++) {
      if (fieldIndexes[i] >= 0) {
        fields =
            fields.withField(
                hasher.getFields().get(fieldIndexes[i]).name(),
                hasher.hashString(fieldIndexes[i], parts[i].decodeText()));
      }
    }
    return fields;
  }

  Bytes extractRecordKey(Bytes storageKey) {
    return selectRecordKey(storageKey, copy.rowLayout().splitKey(storageKey));
  }

  /** A storage key that does not fit the layout stands for a record that nobody committed. */
  private Bytes selectRecordKey(Bytes storageKey, Bytes @Nullable [] parts) {
    if (parts != null) {
      return parts[keyPartIndex];
    }
    return Bytes.wrap(
        ByteBuffer.allocate(MALFORMED_KEY_PREFIX.length + storageKey.length())
            .put(MALFORMED_KEY_PREFIX)
            .put(storageKey.toArray())
            .array());
  }

  private void putRow(CopySink sink, int shard, Bytes storageKey, Bytes value) {
    hasDecodedRow = true;
    Bytes[] parts = copy.rowLayout().splitKey(storageKey);
    KeyId key = hashKey(selectRecordKey(storageKey, parts));
    RowHasher.JsonRow row = valueHasher.hashRow(value.array(), value.offset(), value.length());
    if (hasOneRowPerRecord()) {
      sink.putRecord(shard, key, row.position(), row.hash());
    } else {
      long rowHash = row.hash() + (parts == null ? 0 : hashKeyFields(parts));
      sink.putKeyedRow(shard, key, hashKey(storageKey).low(), row.position(), rowHash);
    }
  }

  private long hashKeyFields(Bytes[] parts) {
    long hash = 0;
    for (int i = 0; i < parts.length; i++) {
      if (fieldIndexes[i] >= 0) {
        hash += hasher.hashString(fieldIndexes[i], parts[i].decodeText());
      }
    }
    return hash;
  }

  private boolean hasOneRowPerRecord() {
    return fieldIndexes.length == 1;
  }

  private KeyId hashKey(Bytes key) {
    return hasher.hashKey(key.array(), key.offset(), key.length());
  }

  private void setWatermark(CopySink sink, int shard, OptionalLong storedPosition) {
    long position = storedPosition.orElse(Positions.BEFORE_FIRST);
    claimingShards.set(shard, storedPosition.isPresent());
    lastWatermarks.put(shard, position);
    unknownWatermarkShards.clear(shard);
    sink.setWatermark(shard, position);
  }
}
