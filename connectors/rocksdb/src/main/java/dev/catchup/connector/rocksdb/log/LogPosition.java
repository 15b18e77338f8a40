package dev.catchup.connector.rocksdb.log;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * The end of a record in a WAL or MANIFEST file.
 *
 * @param digest a hash of the checksums of all valid fragments before {@code offset}; it tells
 *     whether a file still holds the bytes that were read
 */
public record LogPosition(long fileNumber, long offset, long digest) {
  public static LogPosition read(DataInput input) throws IOException {
    return new LogPosition(input.readLong(), input.readLong(), input.readLong());
  }

  public void write(DataOutput output) throws IOException {
    output.writeLong(fileNumber);
    output.writeLong(offset);
    output.writeLong(digest);
  }
}
