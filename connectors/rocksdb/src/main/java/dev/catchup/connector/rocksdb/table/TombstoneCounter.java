package dev.catchup.connector.rocksdb.table;

import dev.catchup.connector.rocksdb.key.Bytes;
import dev.catchup.connector.rocksdb.log.ByteDecoder;
import dev.catchup.connector.rocksdb.table.TableBlocks.Handle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the SingleDelete tombstones of an SST file. The table properties count them together with
 * plain deletes, and the engine's Java binding does not expose the type of an entry.
 */
public final class TombstoneCounter {
  private static final int FOOTER_SIZE = 53;
  private static final int FOOTER_METAINDEX_SIZE_OFFSET = 13;
  private static final int FOOTER_VERSION_OFFSET = 41;

  /** From this format_version on, the footer holds no block handles. */
  private static final int MIN_VERSION_WITHOUT_HANDLES = 6;

  private static final int PARTITIONED_INDEX = 2;
  private static final int INDEX_WITH_FIRST_KEYS = 3;
  private static final int PLAIN_DELETE = 0;

  private final TableBlocks blocks;
  private final Map<String, Bytes> metadata = new HashMap<>();
  private long plainDeleteCount;

  private TombstoneCounter(TableBlocks blocks) {
    this.blocks = blocks;
  }

  /**
   * Reads the data blocks only if the file has point tombstones.
   *
   * @throws IOException if the file is gone, is damaged or has an unsupported encoding
   */
  public static long countSingleDeletes(Path path) throws IOException {
    try (TableBlocks blocks = new TableBlocks(path)) {
      return new TombstoneCounter(blocks).countSingleDeletes();
    } catch (RuntimeException e) {
      throw new IOException("cannot decode " + path, e);
    }
  }

  private long countSingleDeletes() throws IOException {
    Handle index = readMetadata();
    long tombstoneCount =
        getMetadata("rocksdb.deleted.keys").readVarint()
            - getMetadata("rocksdb.num.range-deletions").readVarint();
    if (tombstoneCount == 0) {
      return 0;
    }
    boolean isPartitioned = getIndexType() == PARTITIONED_INDEX;
    for (Handle partition : isPartitioned ? readIndex(index) : List.of(index)) {
      for (Handle dataBlock : readIndex(partition)) {
        blocks.visitEntries(dataBlock, (key, _) -> countKey(key));
      }
    }
    return tombstoneCount - plainDeleteCount;
  }

  /** An internal key ends with its type and seven bytes of its sequence number. */
  private void countKey(Bytes internalKey) {
    if (internalKey.getByte(internalKey.length() - Long.BYTES) == PLAIN_DELETE) {
      plainDeleteCount++;
    }
  }

  /** Reads the metaindex and the properties, and returns the handle of the index. */
  private Handle readMetadata() throws IOException {
    long footerOffset = blocks.getFileSize() - FOOTER_SIZE;
    Bytes footer = blocks.readBytes(footerOffset, FOOTER_SIZE);
    Handle index;
    if (decodeInteger(footer, FOOTER_VERSION_OFFSET) < MIN_VERSION_WITHOUT_HANDLES) {
      ByteDecoder handles = new ByteDecoder(footer.slice(1, FOOTER_VERSION_OFFSET));
      addMetadata(Handle.decode(handles));
      index = Handle.decode(handles);
    } else {
      long size = decodeInteger(footer, FOOTER_METAINDEX_SIZE_OFFSET);
      addMetadata(new Handle(footerOffset - TableBlocks.TRAILER_SIZE - size, size));
      index = Handle.decode(getMetadata("rocksdb.index"));
    }
    addMetadata(Handle.decode(getMetadata("rocksdb.properties")));
    return index;
  }

  private List<Handle> readIndex(Handle index) throws IOException {
    boolean hasDeltas = getMetadata("rocksdb.index.value.is.delta.encoded").readVarint() != 0;
    boolean hasFirstKeys = getIndexType() == INDEX_WITH_FIRST_KEYS;
    List<Handle> handles = new ArrayList<>();
    for (ByteDecoder entries = blocks.readEntries(index); entries.hasRemaining(); ) {
      long sharedLength = entries.readVarint();
      long suffixLength = entries.readVarint();
      if (!hasDeltas) {
        entries.readVarint(); // value length
      }
      entries.readBytes(suffixLength);
      if (hasDeltas && sharedLength > 0) {
        Handle previous = handles.getLast();
        long zigzagDelta = entries.readVarint();
        handles.add(
            new Handle(
                previous.offset() + previous.size() + TableBlocks.TRAILER_SIZE,
                previous.size() + ((zigzagDelta >>> 1) ^ -(zigzagDelta & 1))));
      } else {
        handles.add(Handle.decode(entries));
      }
      if (hasFirstKeys) {
        entries.readLengthPrefixed();
      }
    }
    return handles;
  }

  private long getIndexType() throws IOException {
    return getMetadata("rocksdb.block.based.table.index.type").readFixed(Integer.BYTES);
  }

  private void addMetadata(Handle block) throws IOException {
    blocks.visitEntries(block, (name, value) -> metadata.put(name.decodeText(), value));
  }

  private ByteDecoder getMetadata(String name) throws IOException {
    Bytes value = metadata.get(name);
    if (value == null) {
      throw new IOException("the SST file lacks " + name);
    }
    return new ByteDecoder(value);
  }

  private static long decodeInteger(Bytes bytes, int offset) throws IOException {
    return new ByteDecoder(bytes.slice(offset, bytes.length())).readFixed(Integer.BYTES);
  }
}
