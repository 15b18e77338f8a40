package dev.catchup.connector.rocksdb.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Collects one thread's entries, so that it rarely waits for the lock of a shared consumer. */
final class EntryBatch {
  private static final int MAX_BYTE_COUNT = 256 << 10;

  private final Object consumerLock;
  private final BiConsumer<byte[], byte[]> consumer;
  private final List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
  private long byteCount;

  EntryBatch(Object consumerLock, BiConsumer<byte[], byte[]> consumer) {
    this.consumerLock = consumerLock;
    this.consumer = consumer;
  }

  void addEntry(byte[] key, byte[] value) {
    entries.add(Map.entry(key, value));
    byteCount += (long) key.length + value.length;
    if (byteCount >= MAX_BYTE_COUNT) {
      deliverEntries();
    }
  }

  void deliverEntries() {
    synchronized (consumerLock) {
      entries.forEach(entry -> consumer.accept(entry.getKey(), entry.getValue()));
    }
    entries.clear();
    byteCount = 0;
  }
}
