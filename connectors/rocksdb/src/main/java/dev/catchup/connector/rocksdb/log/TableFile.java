package dev.catchup.connector.rocksdb.log;

import dev.catchup.connector.rocksdb.key.KeyRange;
import java.util.Locale;

/** An SST file of the default column family, as the MANIFEST describes it. */
public record TableFile(
    long number, long size, KeyRange keyRange, long smallestSequence, long largestSequence) {
  public String getName() {
    return String.format(Locale.ROOT, "%06d.sst", number);
  }
}
