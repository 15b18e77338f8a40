package dev.catchup.connector.rocksdb;

import java.util.Locale;

/** An SST file of the default column family, as the MANIFEST describes it. */
record TableFile(
    long number, long size, KeyRange keyRange, long smallestSequence, long largestSequence) {
  String getName() {
    return String.format(Locale.ROOT, "%06d.sst", number);
  }
}
