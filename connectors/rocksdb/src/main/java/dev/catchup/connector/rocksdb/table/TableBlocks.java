package dev.catchup.connector.rocksdb.table;

import com.github.luben.zstd.Zstd;
import dev.catchup.connector.rocksdb.key.Bytes;
import dev.catchup.connector.rocksdb.log.ByteDecoder;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Factory;
import org.xerial.snappy.Snappy;

/** Decodes the blocks of a block-based SST file, without verifying their checksums. */
final class TableBlocks implements Closeable {
  /** The compression type and the checksum, which follow each block. */
  static final int TRAILER_SIZE = 5;

  /** Bounds the allocation for a damaged size. */
  private static final int MAX_BLOCK_SIZE = 32 << 20;

  private static final int UNCOMPRESSED = 0;
  private static final int SNAPPY = 1;
  private static final int LZ4 = 4;
  private static final int LZ4_HC = 5;
  private static final int ZSTD = 7;
  private static final long HASH_INDEX_FLAG = 1L << 31;
  private static final long UNIFORM_KEYS_FLAG = 1L << 29;

  /** The location of a block, without its trailer. */
  record Handle(long offset, long size) {
    static Handle decode(ByteDecoder decoder) throws IOException {
      return new Handle(decoder.readVarint(), decoder.readVarint());
    }
  }

  /** Receives a block's entries; must not retain {@code key}. */
  interface EntryVisitor {
    void visitEntry(Bytes key, Bytes value) throws IOException;
  }

  private final RandomAccessFile file;

  TableBlocks(Path path) throws IOException {
    file = new RandomAccessFile(path.toFile(), "r");
  }

  long getFileSize() throws IOException {
    return file.length();
  }

  Bytes readBytes(long offset, long size) throws IOException {
    byte[] bytes = allocateBlock(size);
    file.seek(offset);
    file.readFully(bytes);
    return Bytes.wrap(bytes);
  }

  /** Visits a block whose entries state the length of their value, which all but an index do. */
  void visitEntries(Handle handle, EntryVisitor visitor) throws IOException {
    byte[] key = new byte[0];
    for (ByteDecoder entries = readEntries(handle); entries.hasRemaining(); ) {
      int sharedLength = (int) Math.min(entries.readVarint(), key.length);
      long suffixLength = entries.readVarint();
      long valueLength = entries.readVarint();
      Bytes suffix = entries.readBytes(suffixLength);
      int keyLength = sharedLength + suffix.length();
      if (keyLength > key.length) {
        key = Arrays.copyOf(key, keyLength);
      }
      System.arraycopy(suffix.array(), suffix.offset(), key, sharedLength, suffix.length());
      visitor.visitEntry(new Bytes(key, 0, keyLength), entries.readBytes(valueLength));
    }
  }

  /** Returns the block without the restart offsets and the hash index at its end. */
  ByteDecoder readEntries(Handle handle) throws IOException {
    Bytes block = readBlock(handle);
    int end = block.length() - Integer.BYTES;
    long footer = new ByteDecoder(block.slice(end, block.length())).readFixed(Integer.BYTES);
    if ((footer & HASH_INDEX_FLAG) != 0) {
      Bytes bucketCount = block.slice(end - Short.BYTES, end);
      end -= Short.BYTES + (int) new ByteDecoder(bucketCount).readFixed(Short.BYTES);
    }
    // Any other flag makes the length negative, which readBytes refuses.
    long restartCount = footer & ~(HASH_INDEX_FLAG | UNIFORM_KEYS_FLAG);
    return new ByteDecoder(new ByteDecoder(block).readBytes(end - restartCount * Integer.BYTES));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private Bytes readBlock(Handle handle) throws IOException {
    Bytes stored = readBytes(handle.offset(), handle.size() + 1);
    int size = stored.length() - 1;
    int compressionType = stored.getByte(size);
    if (compressionType == UNCOMPRESSED) {
      return stored.slice(0, size);
    }
    ByteDecoder decoder = new ByteDecoder(stored.slice(0, size));
    byte[] block = allocateBlock(decoder.readVarint());
    Bytes input = decoder.readRemaining();
    long length =
        switch (compressionType) {
          // The size prefix is a part of Snappy's own format.
          case SNAPPY -> Snappy.uncompress(stored.array(), 0, size, block, 0);
          case LZ4, LZ4_HC ->
              LZ4Factory.safeInstance()
                  .safeDecompressor()
                  .decompress(input.array(), input.offset(), input.length(), block, 0);
          case ZSTD ->
              Zstd.decompressByteArray(
                  block, 0, block.length, input.array(), input.offset(), input.length());
          default -> throw new IOException("unsupported compressionType=" + compressionType);
        };
    return new ByteDecoder(Bytes.wrap(block)).readBytes(length);
  }

  private static byte[] allocateBlock(long size) throws IOException {
    if (size < 0 || size > MAX_BLOCK_SIZE) {
      throw new IOException("block size must be 0 to %d, got %d".formatted(MAX_BLOCK_SIZE, size));
    }
    return new byte[(int) size];
  }
}
