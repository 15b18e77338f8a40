package dev.catchup.testbed.checker.truth;

import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Builds a {@link ShardLog} from streams of a shard's entries and then its copies' final rows. It
 * keeps no document. A version's fingerprint is the sum of its rows' 64-bit hashes, so the rows of
 * a key may arrive in any order.
 */
public final class ShardLogBuilder {
  private static final List<Projection> PROJECTIONS = List.of(Projection.values());
  private static final long ABSENT_FINGERPRINT = 0;

  private final LongArrayList positions = new LongArrayList();
  private final IntArrayList entryKeyIds = new IntArrayList();
  private final LongArrayList createTimes = new LongArrayList();
  private final List<String> keys = new ArrayList<>();
  private final Object2IntOpenHashMap<String> keyIds = new Object2IntOpenHashMap<>();
  private final IntArrayList lastEntryByKey = new IntArrayList();
  private final IntArrayList[] versions = new IntArrayList[PROJECTIONS.size()];
  private final Long2IntOpenHashMap[] versionByFingerprint =
      new Long2IntOpenHashMap[PROJECTIONS.size()];
  private final Map<String, Map<String, Integer>> finalDifferences = new ConcurrentHashMap<>();
  private final Map<String, String> readErrors = new ConcurrentHashMap<>();

  /** A committed entry; {@code json} is null for a delete. It was sent at {@code createTime}. */
  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  public record Entry(long position, long createTime, String key, byte @Nullable [] json) {}

  /** The final rows of one view-shard. */
  public interface RowStream {
    /** Passes each row's key and JSON object to {@code sink}. */
    void forEachRow(BiConsumer<String, String> sink) throws IOException;
  }

  public ShardLogBuilder() {
    keyIds.defaultReturnValue(-1);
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
   * Compares a store's rows with the projection of each key's last entry. Calls for different views
   * may run concurrently, after all entries were added.
   */
  public void compareStore(String view, Projection projection, RowStream rows) {
    Map<String, Integer> differences = new HashMap<>();
    long[] fingerprints = new long[keys.size()];
    try {
      rows.forEachRow(
          (key, json) -> {
            int keyId = keyIds.getInt(key);
            if (keyId < 0) {
              differences.put(key, ShardLog.FOREIGN);
            } else {
              fingerprints[keyId] += hashRow(key, projection.formatStoredRow(json));
            }
          });
    } catch (IOException e) {
      readErrors.put(view, e.toString());
      return;
    }
    int index = PROJECTIONS.indexOf(projection);
    for (int keyId = 0; keyId < keys.size(); keyId++) {
      int version = versionByFingerprint[index].getOrDefault(fingerprints[keyId], ShardLog.FOREIGN);
      if (version != versions[index].getInt(lastEntryByKey.getInt(keyId))) {
        differences.put(keys.get(keyId), version);
      }
    }
    finalDifferences.put(view, differences);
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
      lastEntryByKey.add(entryIndex);
    } else {
      lastEntryByKey.set(keyId, entryIndex);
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
              PROJECTIONS
                  .get(index)
                  .projectDocument(document)
                  .mapToLong(row -> hashRow(entry.key(), row))
                  .sum());
    }
    return fingerprints;
  }

  private static long hashRow(String key, String content) {
    return Hashing.komihash5_0().hashStream().putString(key).putString(content).getAsLong();
  }
}
