package dev.catchup.benchmarks;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.KeyId;

/** An order-independent sum of the rows of a reader that adds and removes them. */
final class RowSum implements CopySink {
  private long sum;

  static long computeTerm(KeyId key, long rowHash) {
    return Fingerprints.computeRowTerm(key.high() + key.low() + rowHash);
  }

  long getSum() {
    return sum;
  }

  @Override
  public void resetShard(int shard) {}

  @Override
  public void setWatermark(int shard, long position) {}

  @Override
  public void addRow(int shard, KeyId key, long position, long rowHash) {
    sum += computeTerm(key, rowHash);
  }

  @Override
  public void removeRow(int shard, KeyId key, long rowHash) {
    sum -= computeTerm(key, rowHash);
  }

  @Override
  public void putRecord(int shard, KeyId key, long position, long rowHash) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void deleteRecord(int shard, KeyId key) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void putRow(int shard, KeyId rowId, KeyId key, long position, long rowHash) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void deleteRow(int shard, KeyId rowId) {
    throw new UnsupportedOperationException();
  }
}
