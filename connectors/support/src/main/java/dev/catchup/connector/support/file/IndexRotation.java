package dev.catchup.connector.support.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Looks up a fixed number of rows through a database's indexes in each scrub pass, and so all of
 * them in turn. It needs no privilege but SELECT. See journal/bugs/L19.md. Confined to the scrub's
 * thread, except for {@link #findDamage} and {@link #getProgress}.
 */
public final class IndexRotation<I extends IndexRotation.Index> {
  /** Stays equal when the index is rebuilt. */
  public record IndexId(String table, String name) {}

  /** The definition of an index. */
  public interface Index {
    IndexId id();

    boolean supportsLookups();

    /** Such an index gets at most one slice in each pass. */
    default boolean hasSlowLookups() {
      return false;
    }

    /** Returns what a miss means, and its remedy. */
    String describeDamage();
  }

  /** The queries of one database. */
  public interface Store<I> {
    /** Returns the tables that can be read now. The others keep their progress and damage. */
    Set<String> listTableNames();

    Collection<I> listIndexes() throws IOException;

    /** Begins at the first row if {@code start} is empty. Returns empty if the query has failed. */
    Optional<Slice> lookUpRows(I index, String start) throws IOException;
  }

  /**
   * The result of some lookups.
   *
   * @param next empty after the last row; after a miss, a start from which it is repeated
   */
  public record Slice(boolean hasMiss, String next) {}

  /** A slice that times out costs the server its whole timeout, so it is repeated ever later. */
  private record Retry(long passNumber, int delayPassCount) {}

  private static final int SLICES_PER_PASS = 4;
  private static final int MAX_RETRY_PASS_COUNT = 64;
  private static final int MAX_NAMED_INDEX_COUNT = 3;

  /** In the order of their next turns. */
  private final SequencedMap<IndexId, String> startsByIndex = new LinkedHashMap<>();

  private final Map<IndexId, String> damageByIndex = new ConcurrentHashMap<>();
  private final Map<IndexId, I> supportedIndexes = new HashMap<>();

  /** Those that support no lookup, or whose last one has failed. */
  private final Set<IndexId> uncheckedIndexes = new HashSet<>();

  private final Map<IndexId, Retry> retriesByIndex = new HashMap<>();
  private long passNumber;
  private Set<String> listedTables = Set.of();
  private int turnsUntilListing;
  private volatile String progress = "";

  /** Describes an index of {@code table} whose last lookups have missed a row. */
  public Optional<String> findDamage(String table) {
    return damageByIndex.isEmpty()
        ? Optional.empty()
        : damageByIndex.entrySet().stream()
            .filter(entry -> entry.getKey().table().equals(table))
            .map(Map.Entry::getValue)
            .findFirst();
  }

  public boolean hasDamage() {
    return !damageByIndex.isEmpty();
  }

  /** Returns a clause that continues the detail of a coverage, or the empty string. */
  public String describeUncheckedIndexes() {
    String names =
        uncheckedIndexes.stream()
            .map(index -> index.name() + " of " + index.table())
            .sorted()
            .limit(MAX_NAMED_INDEX_COUNT)
            .collect(Collectors.joining(", "));
    int otherCount = uncheckedIndexes.size() - MAX_NAMED_INDEX_COUNT;
    return names.isEmpty()
        ? ""
        : "; no row is looked up through "
            + names
            + (otherCount > 0 ? " and %d more".formatted(otherCount) : "");
  }

  /** Returns a line for each index, with its table, name, start and damage. */
  public String getProgress() {
    return progress;
  }

  public void restoreProgress(String savedProgress) {
    progress = savedProgress;
    for (String line : savedProgress.lines().toList()) {
      List<String> fields =
          Arrays.stream(line.split(" ", -1)).map(field -> URLDecoder.decode(field, UTF_8)).toList();
      IndexId index = new IndexId(fields.get(0), fields.get(1));
      startsByIndex.put(index, fields.get(2));
      if (!fields.get(3).isEmpty()) {
        damageByIndex.put(index, fields.get(3));
      }
    }
  }

  public void runPass(Store<I> store) throws IOException {
    passNumber++;
    try {
      if (turnsUntilListing <= 0 || hasDamage() || !store.listTableNames().equals(listedTables)) {
        updateIndexes(store);
      }
      runTurns(store);
    } finally {
      progress =
          startsByIndex.entrySet().stream()
              .map(entry -> formatProgress(entry.getKey(), entry.getValue()))
              .collect(Collectors.joining("\n"));
    }
  }

  private void updateIndexes(Store<I> store) throws IOException {
    Collection<I> indexes = store.listIndexes();
    listedTables = store.listTableNames();
    uncheckedIndexes.retainAll(indexes.stream().map(Index::id).collect(Collectors.toSet()));
    supportedIndexes.clear();
    for (I index : indexes) {
      if (index.supportsLookups()) {
        supportedIndexes.put(index.id(), index);
        startsByIndex.putIfAbsent(index.id(), "");
      } else {
        uncheckedIndexes.add(index.id());
      }
    }
    startsByIndex
        .entrySet()
        .removeIf(
            entry ->
                !supportedIndexes.containsKey(entry.getKey())
                    && (listedTables.contains(entry.getKey().table())
                        || (entry.getValue().isEmpty()
                            && !damageByIndex.containsKey(entry.getKey()))));
    damageByIndex.keySet().retainAll(startsByIndex.keySet());
    retriesByIndex.keySet().retainAll(supportedIndexes.keySet());
    turnsUntilListing = supportedIndexes.size() - retriesByIndex.size();
  }

  private void runTurns(Store<I> store) throws IOException {
    for (IndexId id : List.copyOf(damageByIndex.keySet())) {
      I index = supportedIndexes.get(id);
      if (index != null) {
        var _ = advanceIndex(store, index);
      }
    }
    Set<IndexId> finished = new HashSet<>(damageByIndex.keySet());
    retriesByIndex.forEach(
        (id, retry) -> {
          if (retry.passNumber() > passNumber) {
            finished.add(id);
          }
        });
    for (int turn = 0; turn < SLICES_PER_PASS; turn++) {
      Optional<I> index =
          startsByIndex.keySet().stream()
              .filter(id -> !finished.contains(id))
              .flatMap(id -> Stream.ofNullable(supportedIndexes.get(id)))
              .findFirst();
      if (index.isEmpty()) {
        return;
      }
      turnsUntilListing--;
      if (!advanceIndex(store, index.get())) {
        finished.add(index.get().id());
      }
    }
  }

  /** Returns whether another slice of {@code index} may follow in this pass. */
  private boolean advanceIndex(Store<I> store, I index) throws IOException {
    IndexId id = index.id();
    String start = startsByIndex.getOrDefault(id, "");
    startsByIndex.putLast(id, start);
    Slice slice = store.lookUpRows(index, start).orElse(null);
    if (slice == null) {
      if (uncheckedIndexes.add(id)) {
        turnsUntilListing = 0; // It may have been dropped or rebuilt.
      }
      Retry previous = retriesByIndex.get(id);
      int delay =
          previous == null ? 1 : Math.min(2 * previous.delayPassCount(), MAX_RETRY_PASS_COUNT);
      retriesByIndex.put(id, new Retry(passNumber + delay, delay));
      return false;
    }
    uncheckedIndexes.remove(id);
    retriesByIndex.remove(id);
    startsByIndex.put(id, slice.next());
    if (slice.hasMiss()) {
      damageByIndex.put(id, index.describeDamage());
    } else {
      damageByIndex.remove(id);
    }
    return !slice.hasMiss() && !slice.next().isEmpty() && !index.hasSlowLookups();
  }

  private String formatProgress(IndexId index, String start) {
    return Stream.of(index.table(), index.name(), start, damageByIndex.getOrDefault(index, ""))
        .map(field -> URLEncoder.encode(field, UTF_8))
        .collect(Collectors.joining(" "));
  }
}
