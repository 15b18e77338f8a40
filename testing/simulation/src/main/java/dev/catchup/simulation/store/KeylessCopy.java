package dev.catchup.simulation.store;

import static java.util.Objects.requireNonNull;

import dev.catchup.core.copy.CopySession;
import dev.catchup.simulation.engine.Scheduler;
import dev.catchup.spi.Positions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table without a key in the source, and a subscriber that applies its transactions in order. The
 * subscriber skips the update or delete of a row that it lacks.
 */
public final class KeylessCopy implements AuditedCopy {
  /** Replaces one row of the value {@code before} by one of {@code after}; null stands for none. */
  private record Transaction(
      long position, long millis, @Nullable Integer before, @Nullable Integer after) {}

  private record KeyChange(int key, int value, boolean isPresent) {}

  private final Scheduler scheduler;
  private final SourceStore source;
  private final boolean isPositionExact;
  private final int[] sourceCounts = new int[Keys.VALUE_COUNT];
  private final int[] copyCounts = new int[Keys.VALUE_COUNT];

  /** Those of the source at the subscriber's position. */
  private final int[] expectedCounts = new int[Keys.VALUE_COUNT];

  private final Deque<Transaction> pending = new ArrayDeque<>();
  private final List<KeyChange> changes = new ArrayList<>();
  private final NavigableMap<Long, int[]> sourceCountsByPosition = new TreeMap<>();
  private final Map<Long, int[]> copyCountsByReadMillis = new HashMap<>();
  private long position = Positions.BEFORE_FIRST;

  public KeylessCopy(Scheduler scheduler, SourceStore source, boolean isPositionExact) {
    this.scheduler = scheduler;
    this.source = source;
    this.isPositionExact = isPositionExact;
  }

  public int getSourceCount(int value) {
    return sourceCounts[value];
  }

  /** Commits an insert, a delete, or an update, which gives the row another key. */
  public void commitChange(@Nullable Integer before, @Nullable Integer after) {
    Integer removedKey = before == null ? null : Keys.findRowKey(before, sourceCounts[before]--);
    Integer addedKey = after == null ? null : Keys.findRowKey(after, ++sourceCounts[after]);
    long committed = source.commitRowChange(removedKey, addedKey, after == null ? 0 : after);
    sourceCountsByPosition.put(committed, sourceCounts.clone());
    pending.add(new Transaction(committed, scheduler.getMillis(), before, after));
  }

  /** Returns whether the source has had each key of {@code read} from {@code firstPosition} on. */
  public boolean matchesEveryKey(StoreRead read, long firstPosition) {
    int[] counts = requireNonNull(copyCountsByReadMillis.get(read.millis()));
    Collection<int[]> states =
        sourceCountsByPosition
            .tailMap(requireNonNull(sourceCountsByPosition.floorKey(firstPosition)), true)
            .values();
    return IntStream.range(0, Keys.VALUE_COUNT)
        .allMatch(
            value ->
                states.stream().anyMatch(state -> state[value] <= counts[value])
                    && states.stream().anyMatch(state -> state[value] >= counts[value]));
  }

  public void applyTransactions(long minAgeMillis) {
    while (!pending.isEmpty()
        && scheduler.getMillis() - pending.element().millis() >= minAgeMillis) {
      Transaction next = pending.remove();
      Integer before = next.before();
      Integer after = next.after();
      boolean isSkipped = before != null && copyCounts[before] == 0;
      if (before != null) {
        expectedCounts[before]--;
        addRows(before, -1);
      }
      if (after != null) {
        expectedCounts[after]++;
        addRows(after, isSkipped ? 0 : 1);
      }
      position = next.position();
    }
  }

  /** Inserts rows into the subscriber, or deletes at most {@code -count}. */
  public void addRows(int value, int count) {
    for (int step = 0; step < Math.abs(count) && (count > 0 || copyCounts[value] > 0); step++) {
      int ordinal = count > 0 ? ++copyCounts[value] : copyCounts[value]--;
      KeyChange change = new KeyChange(Keys.findRowKey(value, ordinal), value, count > 0);
      scheduler.trace(() -> "store " + change);
      changes.add(change);
    }
  }

  public void repairRows() {
    for (int value = 0; value < Keys.VALUE_COUNT; value++) {
      addRows(value, expectedCounts[value] - copyCounts[value]);
    }
  }

  /** Keeps those of {@code values} that the subscriber holds. */
  public IntStream filterHeldValues(IntStream values) {
    return values.filter(value -> copyCounts[value] > 0);
  }

  /** Returns the values of which the subscriber has a wrong number of rows for its position. */
  public BitSet listDamagedValues() {
    BitSet values = new BitSet();
    for (int value = 0; value < Keys.VALUE_COUNT; value++) {
      values.set(value, copyCounts[value] != expectedCounts[value]);
    }
    return values;
  }

  /** Its {@code missingKeys} are the result of {@link #listDamagedValues}. */
  @Override
  public StoreRead peekState() {
    copyCountsByReadMillis.put(scheduler.getMillis(), copyCounts.clone());
    SourceLog log = source.getLog();
    return new StoreRead(
        scheduler.getMillis(),
        List.of(),
        position,
        0,
        log,
        log.getHead(),
        listDamagedValues(),
        new BitSet(),
        Map.of(),
        List.of());
  }

  @Override
  public StoreRead readState() {
    return peekState();
  }

  @Override
  public long getWatermark() {
    return position;
  }

  @Override
  public int indexChanges(CopySession session, int changeCount) {
    for (KeyChange change : changes.subList(Math.max(0, changeCount), changes.size())) {
      if (change.isPresent()) {
        int content = Row.createVersion(Positions.NONE, change.value(), 1).values().getFirst();
        session.getIndex().putRecord(Keys.getId(change.key()), Positions.NONE, content);
      } else {
        session.getIndex().deleteRecord(Keys.getId(change.key()));
      }
    }
    session.setExactPosition(isPositionExact ? position : Positions.NONE);
    return changes.size();
  }
}
