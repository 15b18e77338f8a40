package dev.catchup.agent.copy;

import dev.catchup.agent.copy.audit.CopyShard;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.ConcurrentKeyListing;
import dev.catchup.spi.copy.KeyListing;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks up the names of keys that the source never had. Confined to the store's reading thread. */
final class KeyNamer {
  private interface KeyFinder {
    Map<KeyId, byte[]> findKeys(ShardId shard, Set<KeyId> keys) throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(KeyNamer.class);

  /** Each lookup scans a shard, so no further one starts after this time. */
  private static final Duration SLICE_DURATION = Duration.ofMillis(200);

  private final AuditedStore store;
  private final StoreReader reader;
  private final Executor executor;

  /** Confined to {@code concurrentSearch}. */
  private final RowHasher hasher;

  private Future<?> concurrentSearch = CompletableFuture.completedFuture(null);
  private long dueNanos = System.nanoTime();

  KeyNamer(AuditedStore store, StoreReader reader, RowHasher hasher, Executor executor) {
    this.hasher = hasher;
    this.executor = executor;
    this.store = store;
    this.reader = reader;
  }

  static Map<KeyId, byte[]> findKeys(
      KeyListing listing, RowHasher hasher, ShardId shard, Set<KeyId> keys) throws IOException {
    Map<KeyId, byte[]> names = new HashMap<>();
    listing.listKeys(
        shard,
        key -> {
          KeyId id = hasher.hashKey(key, 0, key.length);
          if (keys.contains(id)) {
            names.put(id, key.clone());
          }
        });
    return names;
  }

  /** Spends about one slice in each {@code interval}. */
  void nameKeysIfDue(Duration interval) {
    long startNanos = System.nanoTime();
    if (startNanos - dueNanos < 0 || !concurrentSearch.isDone()) {
      return;
    }
    dueNanos = startNanos + interval.toNanos() / 2;
    Map<CopyShard, Set<KeyId>> searches = store.getLoop().callEvent(this::listSearches);
    if (!searches.isEmpty()
        && reader.findKeyListing().orElse(null) instanceof ConcurrentKeyListing listing) {
      KeyFinder finder = (shard, keys) -> findKeys(listing, hasher, shard, keys);
      FutureTask<?> task =
          new FutureTask<>(
              () -> searches.forEach((shard, keys) -> nameKeys(finder, shard, keys)), true);
      concurrentSearch = task;
      executor.execute(task);
      return;
    }
    for (Map.Entry<CopyShard, Set<KeyId>> search : searches.entrySet()) {
      nameKeys(reader::findKeys, search.getKey(), search.getValue());
      if (System.nanoTime() - startNanos > SLICE_DURATION.toNanos()) {
        dueNanos = startNanos + interval.toNanos();
        return;
      }
    }
  }

  void cancelSearch() {
    concurrentSearch.cancel(true);
  }

  private Map<CopyShard, Set<KeyId>> listSearches() {
    Map<CopyShard, Set<KeyId>> keysByShard = new LinkedHashMap<>();
    for (CopyShard shard : store.getAudit().listShardsWithGaps()) {
      Set<KeyId> keys = new HashSet<>(shard.getTable().listKeysToSearch());
      keys.addAll(shard.getGaps().getUnreadKeys().listKeysToSearch());
      if (!keys.isEmpty()) {
        keysByShard.put(shard, keys);
      }
    }
    return keysByShard;
  }

  private void nameKeys(KeyFinder finder, CopyShard shard, Set<KeyId> keys) {
    try {
      Map<KeyId, byte[]> foundKeys = finder.findKeys(shard.getId(), keys);
      store.getLoop().runEvent(() -> shard.getGaps().recordKeyNames(keys, foundKeys));
    } catch (IOException e) {
      // Closing the reader would cost a scan of the whole store; the next slice tries again.
      LOGGER.debug("Cannot list the keys of view {}", store.getHeader().getView(), e);
    }
  }
}
