package dev.catchup.testbed.copyhost.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.testbed.common.copyhost.DataFaultKind;
import dev.catchup.testbed.common.copyhost.FaultRequest;
import dev.catchup.testbed.common.copyhost.KeyPick;
import dev.catchup.testbed.common.copyhost.StoredRow;
import dev.catchup.testbed.common.document.DocumentGenerator;
import dev.catchup.testbed.common.document.KeyKind;
import dev.catchup.testbed.common.events.Damage;
import dev.catchup.testbed.copyhost.apply.DamageRegistry;
import dev.catchup.testbed.copyhost.apply.KeyMatcher;
import dev.catchup.testbed.copyhost.apply.ViewApplier;
import dev.catchup.testbed.copyhost.store.BitFlip;
import dev.catchup.testbed.copyhost.store.RecordWrite;
import dev.catchup.testbed.copyhost.store.RowProjector;
import dev.catchup.testbed.copyhost.store.ViewStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Damages stored records of one view through the storage engine or in its files. */
final class RecordDamager {
  private static final int RECORDS_PER_WRITE = 10_000;

  /**
   * Spare candidates replace those that are deleted, or have no suitable bit, when they are due.
   */
  private static final int SPARE_CANDIDATE_COUNT = 16;

  /** A shard with this many cold keys takes too long to be scanned for each small fault. */
  private static final int MIN_CACHED_KEY_COUNT = 10_000;

  private static final String CORRUPTION_TEXT = "corrupt";

  private final ViewApplier applier;
  private final ViewStore store;
  private final DamageRegistry damage;
  private final KeyMatcher keyMatcher;
  private final Map<Integer, List<String>> coldKeysByShard = new ConcurrentHashMap<>();

  RecordDamager(ViewApplier applier, KeyMatcher keyMatcher) {
    this.applier = applier;
    this.keyMatcher = keyMatcher;
    store = applier.getStore();
    damage = applier.getDamage();
  }

  /** Returns the number of records of {@code shard} that were damaged. */
  int damageRecords(FaultRequest request, int shard) throws IOException {
    Deque<String> candidates = new ArrayDeque<>(sampleKeys(request, shard));
    AtomicInteger damagedCount = new AtomicInteger();
    while (damagedCount.get() < request.count() && !candidates.isEmpty()) {
      int batchSize = Math.min(RECORDS_PER_WRITE, request.count() - damagedCount.get());
      List<String> keys =
          Stream.generate(candidates::remove)
              .limit(Math.min(batchSize, candidates.size()))
              .toList();
      applier.runExclusive(() -> damagedCount.addAndGet(damageKeys(request, shard, keys)));
    }
    return damagedCount.get();
  }

  /**
   * Writes {@code request.count()} records that the source never had. Record {@code i} carries the
   * position {@code firstPosition + i * positionStep}. The caller holds the apply lock.
   */
  void insertUnexpectedRecords(
      FaultRequest request, int shard, long firstPosition, int positionStep) throws IOException {
    DocumentGenerator generator = new DocumentGenerator(request.faultId());
    Iterator<List<RecordWrite>> batches =
        IntStream.range(0, request.count())
            .mapToObj(
                i -> {
                  byte[] value =
                      generator.generateDocument(
                          KeyKind.UNEXPECTED,
                          DocumentGenerator.MIN_VALUE_BYTES,
                          System.currentTimeMillis());
                  return RecordWrite.createAlteration(
                      shard,
                      KeyKind.UNEXPECTED.createKey(shard, ((long) request.faultId() << 32) + i),
                      firstPosition + (long) i * positionStep,
                      RowProjector.projectValue(applier.getView(), value),
                      request.faultId());
                })
            .gather(Gatherers.windowFixed(RECORDS_PER_WRITE))
            .iterator();
    while (batches.hasNext()) {
      writeDamage(batches.next());
    }
  }

  /** Returns a seeded, uniform sample of the stored keys that the request may choose. */
  private List<String> sampleKeys(FaultRequest request, int shard) throws IOException {
    if (!request.keys().isEmpty()) {
      return request.keys();
    }
    if (request.pick() == KeyPick.HOT) {
      return List.of(KeyKind.HOT.createKey(shard, 0));
    }
    List<String> keys = new ArrayList<>(listMatchingKeys(request, shard));
    if (request.pick() != KeyPick.SAME) {
      keys.removeIf(key -> isDamaged(shard, key));
    }
    Collections.shuffle(keys, new SplittableRandom(((long) request.faultId() << 32) + shard));
    return keys.stream().limit((long) request.count() + SPARE_CANDIDATE_COUNT).toList();
  }

  private List<String> listMatchingKeys(FaultRequest request, int shard) throws IOException {
    boolean isCold = request.pick() == KeyPick.COLD;
    List<String> cachedKeys = isCold ? coldKeysByShard.get(shard) : null;
    if (cachedKeys != null && request.count() < MIN_CACHED_KEY_COUNT / 100) {
      return cachedKeys;
    }
    Predicate<String> isMatching = keyMatcher.createPredicate(shard, request.pick(), Set.of());
    Set<String> matchingKeys = new LinkedHashSet<>();
    store.scanShard(
        shard,
        row -> {
          if (isMatching.test(row.key())) {
            matchingKeys.add(row.key());
          }
        });
    List<String> keys = List.copyOf(matchingKeys);
    if (isCold && keys.size() >= MIN_CACHED_KEY_COUNT) {
      coldKeysByShard.put(shard, keys);
    }
    return keys;
  }

  private int damageKeys(FaultRequest request, int shard, List<String> keys) throws IOException {
    Collection<List<StoredRow>> records = store.readRecords(shard, keys).values();
    if (request.kind() != DataFaultKind.FLIP_STORED_BIT) {
      writeDamage(records.stream().map(rows -> createWrite(request, shard, rows)).toList());
      return records.size();
    }
    int flippedCount = 0;
    for (List<StoredRow> rows : records) {
      flippedCount += flipBit(request, shard, rows.getFirst()) ? 1 : 0;
    }
    return flippedCount;
  }

  private boolean flipBit(FaultRequest request, int shard, StoredRow row) throws IOException {
    DamageRegistry.Entry previous = damage.getEntries(shard).get(row.key());
    if (previous != null && previous.flip() != null) {
      return false;
    }
    Optional<BitFlip> flip = store.flipBit(shard, row.key(), request.faultId());
    if (flip.isPresent()) {
      damage.recordDamage(shard, row.key(), row.position(), Damage.NO_FAULT, flip.get());
      damage.flush();
    }
    return flip.isPresent();
  }

  private static RecordWrite createWrite(FaultRequest request, int shard, List<StoredRow> stored) {
    StoredRow first = stored.getFirst();
    List<String> rows = new ArrayList<>(stored.stream().map(StoredRow::json).toList());
    switch (request.kind()) {
      case CORRUPT_RECORD -> {
        int index = RowProjector.findFirstStringValue(first.json());
        rows.set(0, new StringBuilder(first.json()).insert(index, CORRUPTION_TEXT).toString());
      }
      case DUPLICATE_RECORD -> rows.addAll(List.copyOf(rows));
      default -> {
        return RecordWrite.createRemoval(shard, first.key(), first.position(), request.faultId());
      }
    }
    List<byte[]> encodedRows = rows.stream().map(row -> row.getBytes(UTF_8)).toList();
    return RecordWrite.createAlteration(
        shard, first.key(), first.position(), encodedRows, request.faultId());
  }

  /** Registers first: after a kill, a needless repair is harmless and a forgotten one is not. */
  private void writeDamage(List<RecordWrite> writes) throws IOException {
    for (RecordWrite write : writes) {
      damage.recordDamage(write.shard(), write.key(), write.position(), Damage.NO_FAULT, null);
    }
    damage.flush();
    store.writeRecords(writes);
  }

  private boolean isDamaged(int shard, String key) {
    DamageRegistry.Entry entry = damage.getEntries(shard).get(key);
    return entry != null && entry.isDamaged();
  }
}
