package dev.catchup.simulation.join;

import static java.util.Objects.requireNonNull;

import dev.catchup.simulation.engine.Scheduler;
import dev.catchup.simulation.join.JoinSource.Entry;
import dev.catchup.spi.JoinNode;
import dev.catchup.spi.JoinTree;
import dev.catchup.spi.Positions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Maintains a {@link JoinCopy} in one of the ways in which real appliers combine rows. */
public final class JoinApplier {
  /** Each is correct, but all except the first write records that the source never had. */
  public enum Behavior {
    /** Joins the log. */
    ORDERED,
    /** Takes each changed row's newest version. */
    COALESCING,
    /** Finds and reads the affected records in the source's present state. */
    REQUERYING,
    /** Takes the root from the log, and the other tables from the present state. */
    ENRICHING,
    /** Joins one stream for each table. */
    TORN,
    /** Workers add and remove units, so a move removes through one and adds through another. */
    PARALLEL
  }

  /** For a parallel applier, {@code weights} are the changes of one record's units. */
  private record Task(Entry entry, int key, Map<Integer, Integer> weights) {}

  public static final int WORKER_COUNT = 5;

  private static final long STEP_MILLIS = 200;

  /** How long an entry may be in flight below a watermark that is not contiguous. */
  private static final long MAX_IN_FLIGHT_MILLIS = 30_000;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final JoinSource source;
  private final JoinCopy copy;
  private final JoinTree tree;
  private final Behavior behavior;
  private final boolean isContiguous;
  private final long[] delaysMillis;
  private final List<Deque<Task>> queues = new ArrayList<>();
  private final NavigableMap<Long, Long> watermarksByMillis =
      new TreeMap<>(Map.of(Long.MIN_VALUE, Positions.BEFORE_FIRST));

  /** By key and unit. A skipped task can leave a negative weight, which the store does not show. */
  private final List<Map<Integer, Integer>> weightsByKey = new ArrayList<>();

  private Database replica = Database.EMPTY;
  private long maxAppliedPosition = Positions.BEFORE_FIRST;
  private BiPredicate<Entry, Integer> isSkipped = (_, _) -> false;

  /** {@code delaysMillis} has the lag of each of {@link #WORKER_COUNT} workers. */
  public JoinApplier(
      Scheduler scheduler,
      RandomGenerator random,
      JoinSource source,
      JoinCopy copy,
      Behavior behavior,
      boolean isContiguous,
      long[] delaysMillis) {
    this.scheduler = scheduler;
    this.random = random;
    this.source = source;
    this.copy = copy;
    this.behavior = behavior;
    this.isContiguous = isContiguous;
    this.delaysMillis = delaysMillis.clone();
    tree = source.getView().getTree();
    Stream.generate(ArrayDeque<Task>::new).limit(WORKER_COUNT).forEach(queues::add);
    Stream.generate(TreeMap<Integer, Integer>::new)
        .limit(source.getKeyCount())
        .forEach(weightsByKey::add);
    source.setListener(this::enqueueEntry);
    scheduler.scheduleRepeatedly(STEP_MILLIS, this::runStep);
  }

  /** Makes the applier skip the entries for the keys that meet {@code condition}. */
  public void setSkipCondition(BiPredicate<Entry, Integer> condition) {
    isSkipped = condition;
  }

  /** Returns the position through which every entry has been applied. */
  public long findContiguousPosition() {
    return queues.stream()
        .filter(queue -> !queue.isEmpty())
        .mapToLong(queue -> queue.element().entry.position() - 1)
        .min()
        .orElse(source.getHead());
  }

  /** Loses a record, or loses, repeats or changes one of its units. */
  public void damageRecord(int key) {
    List<Integer> record = new ArrayList<>(copy.getRecord(key));
    if (record.isEmpty()) {
      return;
    }
    int index = random.nextInt(record.size());
    switch (random.nextInt(4)) {
      case 0 -> record.clear();
      case 1 -> record.remove(/* index */ index);
      case 2 -> record.add(record.get(index));
      default -> record.set(index, copy.getFormat().corruptUnit(record.get(index), random));
    }
    scheduler.trace(() -> "damage key=" + key);
    putRecord(key, record);
  }

  /** Adds a value to a field that is the only one of its join, in a view without {@code rows}. */
  public void addForeignValue(int key, String fieldName) {
    addWeights(key, Map.of(copy.getFormat().createForeignUnit(fieldName), 1));
  }

  /**
   * Restarts from an earlier position, and lowers the watermark. A read may miss that, so it
   * extends no entry's time in flight. Adding units is not idempotent.
   */
  public void replayEntries(long positionCount) {
    long position = Math.max(Positions.BEFORE_FIRST, findContiguousPosition() - positionCount);
    if (behavior != Behavior.PARALLEL) {
      scheduler.trace(() -> "replay above position=" + position);
      queues.forEach(Deque::clear);
      source.listEntriesAbove(position).forEach(this::enqueueEntry);
      maxAppliedPosition = position;

      copy.setWatermark(position);
    }
  }

  /** Rebuilds every record, and applies later entries without lag or faults. */
  public void rebuildCopy() {
    Arrays.fill(delaysMillis, 0);
    isSkipped = (_, _) -> false;
    loadCopy();
  }

  /** Builds every record from the source's present state. */
  public void loadCopy() {
    queues.forEach(Deque::clear);
    replica = source.getState();
    for (int key = 0; key < source.getKeyCount(); key++) {
      putRecord(key, copy.getFormat().computeRecord(replica, key));
    }
    copy.setWatermark(source.getHead());
  }

  private void enqueueEntry(Entry entry) {
    if (behavior != Behavior.PARALLEL) {
      int worker = behavior == Behavior.TORN ? tree.listTables().indexOf(entry.id().table()) : 0;
      queues.get(worker).add(new Task(entry, 0, Map.of()));
      return;
    }
    for (int key = 0; key < source.getKeyCount(); key++) {
      Map<Integer, Map<Integer, Integer>> weightsByWorker = new TreeMap<>();
      for (int sign : new int[] {-1, 1}) {
        for (RecordFormat.Unit unit :
            copy.getFormat().listUnits(sign < 0 ? entry.before() : entry.after(), key)) {
          int worker = unit.path().stream().mapToInt(Database.RowId::id).sum() % WORKER_COUNT;
          weightsByWorker
              .computeIfAbsent(worker, _ -> new TreeMap<>())
              .merge(unit.number(), sign, Integer::sum);
        }
      }
      for (Map.Entry<Integer, Map<Integer, Integer>> weights : weightsByWorker.entrySet()) {
        if (weights.getValue().values().stream().anyMatch(weight -> weight != 0)) {
          queues.get(weights.getKey()).add(new Task(entry, key, weights.getValue()));
        }
      }
    }
  }

  private void runStep() {
    long nowMillis = scheduler.getMillis();
    long duePosition =
        requireNonNull(watermarksByMillis.floorEntry(nowMillis - MAX_IN_FLIGHT_MILLIS)).getValue();
    for (int worker = 0; worker < WORKER_COUNT; worker++) {
      Deque<Task> queue = queues.get(worker);
      while (!queue.isEmpty()
          && (queue.element().entry.position() <= duePosition
              || (queue.element().entry.millis() + delaysMillis[worker] <= nowMillis
                  && random.nextInt(4) > 0))) {
        Task task = queue.remove();
        maxAppliedPosition = Math.max(maxAppliedPosition, task.entry.position());
        if (behavior != Behavior.PARALLEL) {
          applyEntry(task.entry);
        } else if (!isSkipped.test(task.entry, task.key)) {
          addWeights(task.key, task.weights);
        }
      }
    }
    copy.setWatermark(
        Math.max(
            findContiguousPosition(), isContiguous ? Positions.BEFORE_FIRST : maxAppliedPosition));
    watermarksByMillis.put(nowMillis, copy.getWatermark());
  }

  private void applyEntry(Entry entry) {
    boolean readsSource = behavior == Behavior.REQUERYING || behavior == Behavior.ENRICHING;
    Map<String, Integer> old = (readsSource ? entry.before() : replica).findRow(entry.id());
    Map<String, Integer> row =
        behavior == Behavior.COALESCING ? source.getState().findRow(entry.id()) : entry.row();
    replica = replica.withRow(entry.id(), row);
    String rootTable = tree.getNode(0).table();
    // A search that two conditions can each end would never find a record that both have left.
    boolean appliesConditions = tree.nodes().stream().filter(JoinNode::isRequired).count() < 2;
    for (int key = 0; key < source.getKeyCount(); key++) {
      Database.RowId root = new Database.RowId(rootTable, key);
      Database state = readsSource ? source.getState() : replica;
      state = behavior == Behavior.ENRICHING ? state.withRow(root, replica.findRow(root)) : state;
      boolean isAffected =
          root.equals(entry.id())
              || NestedLoopJoin.readsRow(
                  tree, state.withRow(entry.id(), old), key, entry.id(), appliesConditions)
              || NestedLoopJoin.readsRow(
                  tree, state.withRow(entry.id(), row), key, entry.id(), appliesConditions);
      if (isAffected && !isSkipped.test(entry, key)) {
        putRecord(key, copy.getFormat().computeRecord(state, key));
      }
    }
  }

  private void addWeights(int key, Map<Integer, Integer> weights) {
    weights.forEach((unit, weight) -> weightsByKey.get(key).merge(unit, weight, Integer::sum));
    List<Integer> record = new ArrayList<>();
    weightsByKey
        .get(key)
        .forEach((unit, weight) -> record.addAll(Collections.nCopies(Math.max(0, weight), unit)));
    copy.putRecord(key, record);
  }

  private void putRecord(int key, List<Integer> record) {
    weightsByKey.get(key).clear();
    record.forEach(unit -> weightsByKey.get(key).merge(unit, 1, Integer::sum));
    copy.putRecord(key, record);
  }
}
