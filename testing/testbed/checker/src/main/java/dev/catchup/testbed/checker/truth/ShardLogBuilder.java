package dev.catchup.testbed.checker.truth;

import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Builds a {@link ShardLog} from a shard's entries and then its copies' final rows. It keeps each
 * key's last document, and only a 64-bit fingerprint of each overwritten one.
 */
public final class ShardLogBuilder {
  private static final List<Projection> PROJECTIONS = List.of(Projection.values());
  private static final long ABSENT_FINGERPRINT = 0;

  private final LongArrayList positions = new LongArrayList();
  private final IntArrayList entryKeyIds = new IntArrayList();
  private final LongArrayList createTimes = new LongArrayList();
  private final List<String> keys = new ArrayList<>();
  private final Object2IntOpenHashMap<String> keyIds = new Object2IntOpenHashMap<>();
  private final List<Entry> lastEntries = new ArrayList<>();
  private final IntArrayList[] versions = new IntArrayList[PROJECTIONS.size()];
  private final Long2IntOpenHashMap[] versionByFingerprint =
      new Long2IntOpenHashMap[PROJECTIONS.size()];
  private final Map<String, Map<String, Integer>> finalDifferences = new ConcurrentHashMap<>();
  private final Map<String, String> readErrors = new ConcurrentHashMap<>();

  /** A committed entry; {@code json} is null for a delete. It was sent at {@code createTime}. */
  @SuppressWarnings("ArrayRecordComponent") // Millions are held; they are never compared.
  public record Entry(long position, long createTime, String key, byte @Nullable [] json) {}

  public ShardLogBuilder() {
    Arrays.setAll(versions, _ -> new IntArrayList());
    Arrays.setAll(versionByFingerprint, _ -> new Long2IntOpenHashMap());
    for (Long2IntOpenHashMap map : versionByFingerprint) {
      map.put(ABSENT_FINGERPRINT, ShardLog.ABSENT);
    }
  }

  public long getNextPosition() {
    return positions.isEmpty() ? 0 : positions.topLong() + 1;
  }

  /** Appends entries in the order of their positions. Not thread-safe. */
  public void addEntries(List<Entry> entries) {
    // One hot shard can hold a quarter of all entries, so its parsing must use all cores.
    List<long[]> fingerprints =
        entries.parallelStream().map(ShardLogBuilder::computeFingerprints).toList();
    for (int index = 0; index < entries.size(); index++) {
      addEntry(entries.get(index), fingerprints.get(index));
    }
  }

  /**
   * Compares a store's rows, as JSON objects by key, with the projection of each key's last entry.
   * Calls for different views may run concurrently, after all entries were added.
   */
  public void compareStore(String view, Projection projection, Map<String, List<String>> rows) {
    Map<String, Integer> differences = new ConcurrentHashMap<>();
    lastEntries.parallelStream()
        .forEach(
            entry -> {
              String stored =
                  projection.formatStoredRows(rows.getOrDefault(entry.key(), List.of()));
              byte[] json = entry.json();
              String expected =
                  json == null ? "" : projection.projectDocument(Projection.parseDocument(json));
              if (!stored.equals(expected)) {
                differences.put(
                    entry.key(),
                    versionByFingerprint[PROJECTIONS.indexOf(projection)].getOrDefault(
                        computeFingerprint(entry.key(), stored), ShardLog.FOREIGN));
              }
            });
    rows.keySet().stream()
        .filter(key -> !keyIds.containsKey(key))
        .forEach(key -> differences.put(key, ShardLog.FOREIGN));
    finalDifferences.put(view, new HashMap<>(differences));
  }

  public void addReadError(String view, String message) {
    readErrors.put(view, message);
  }

  /** {@code ackTimeByPosition} gives a non-decreasing time by which a position was committed. */
  public ShardLog build(LongUnaryOperator ackTimeByPosition, RemovalTimes removalTimes) {
    LongArrayList latestCommitTimes = new LongArrayList(positions.size());
    for (int index = 0; index < positions.size(); index++) {
      long ackTime = ackTimeByPosition.applyAsLong(positions.getLong(index));
      latestCommitTimes.add(Math.max(ackTime, createTimes.getLong(index)));
    }
    Map<Projection, IntArrayList> versionsByProjection = new EnumMap<>(Projection.class);
    for (Projection projection : PROJECTIONS) {
      versionsByProjection.put(projection, versions[PROJECTIONS.indexOf(projection)]);
    }
    return new ShardLog(
        positions,
        entryKeyIds,
        createTimes,
        latestCommitTimes,
        removalTimes,
        versionsByProjection,
        keys,
        finalDifferences,
        readErrors);
  }

  private void addEntry(Entry entry, long[] fingerprints) {
    int entryIndex = positions.size();
    int keyId = keyIds.computeIfAbsent(entry.key(), _ -> keys.size());
    if (keyId == keys.size()) {
      keys.add(entry.key());
      lastEntries.add(entry);
    } else {
      lastEntries.set(keyId, entry);
    }
    positions.add(entry.position());
    entryKeyIds.add(keyId);
    // Entries commit in order, so none commits before an earlier one was sent.
    createTimes.add(
        entryIndex == 0 ? entry.createTime() : Math.max(entry.createTime(), createTimes.topLong()));
    for (int index = 0; index < PROJECTIONS.size(); index++) {
      versions[index].add(
          versionByFingerprint[index].computeIfAbsent(fingerprints[index], _ -> entryIndex));
    }
  }

  private static long[] computeFingerprints(Entry entry) {
    long[] fingerprints = new long[PROJECTIONS.size()];
    byte[] json = entry.json();
    if (json != null) {
      JsonNode document = Projection.parseDocument(json);
      Arrays.setAll(
          fingerprints,
          index ->
              computeFingerprint(entry.key(), PROJECTIONS.get(index).projectDocument(document)));
    }
    return fingerprints;
  }

  private static long computeFingerprint(String key, String content) {
    return content.isEmpty()
        ? ABSENT_FINGERPRINT
        : Hashing.komihash5_0().hashStream().putString(key).putString(content).getAsLong();
  }
}
