package dev.catchup.connector.support.file;

import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Looks up a fixed number of rows through a database's indexes in each scrub pass, and so all of
 * them in turn. It needs no privilege but SELECT. See journal/bugs/L19.md. Confined to the scrub's
 * thread, except for {@link #getDamagedIndexes}.
 *
 * @param <I> identifies an index
 * @param <P> a position in the index's table
 */
public final class IndexRotation<I, P> {
  /** The queries of one database. */
  public interface Store<I, P> {
    Collection<I> listIndexes() throws IOException;

    /** Begins at the first row if {@code start} is null. Returns empty if the query has failed. */
    Optional<Slice<P>> lookUpRows(I index, @Nullable P start) throws IOException;
  }

  /**
   * The result of some lookups.
   *
   * @param next null after the last row; after a miss, a start from which it is repeated
   */
  public record Slice<P>(boolean hasMiss, @Nullable P next) {}

  private static final int SLICES_PER_PASS = 4;

  /** In the order of their next turns. */
  private final SequencedMap<I, Optional<P>> startsByIndex = new LinkedHashMap<>();

  private final Set<I> damagedIndexes = ConcurrentHashMap.newKeySet();
  private int turnsUntilListing;

  /** Returns a live view of the indexes whose last lookups have missed a row. */
  public Set<I> getDamagedIndexes() {
    return damagedIndexes;
  }

  public void runPass(Store<I, P> store) throws IOException {
    if (turnsUntilListing <= 0 || !damagedIndexes.isEmpty()) {
      Collection<I> indexes = store.listIndexes();
      startsByIndex.keySet().retainAll(Set.copyOf(indexes));
      damagedIndexes.retainAll(startsByIndex.keySet());
      indexes.forEach(index -> startsByIndex.putIfAbsent(index, Optional.empty()));
      turnsUntilListing = startsByIndex.size();
    }
    for (I index : List.copyOf(damagedIndexes)) {
      var _ = advanceIndex(store, index);
    }
    Set<I> finished = new HashSet<>(damagedIndexes);
    for (int turn = 0; turn < SLICES_PER_PASS && finished.size() < startsByIndex.size(); turn++) {
      I index =
          startsByIndex.keySet().stream()
              .filter(each -> !finished.contains(each))
              .findFirst()
              .orElseThrow();
      turnsUntilListing--;
      if (!advanceIndex(store, index)) {
        finished.add(index);
      }
    }
  }

  /** Returns whether another slice of {@code index} may follow in this pass. */
  private boolean advanceIndex(Store<I, P> store, I index) throws IOException {
    Optional<P> start = startsByIndex.getOrDefault(index, Optional.empty());
    startsByIndex.putLast(index, start);
    Slice<P> slice = store.lookUpRows(index, start.orElse(null)).orElse(null);
    if (slice == null) {
      return false;
    }
    startsByIndex.put(index, Optional.ofNullable(slice.next()));
    if (slice.hasMiss()) {
      damagedIndexes.add(index);
    } else {
      damagedIndexes.remove(index);
    }
    return !slice.hasMiss() && slice.next() != null;
  }
}
