package dev.catchup.testbed.runner.load;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The load of one shard: its schedule, and the writes that faults requested. Not thread-safe. */
final class ShardLoad {
  /**
   * A requested write replaces a scheduled one, so that it does not change the rate. If none is
   * scheduled within this many seconds, it is sent in addition.
   */
  private static final double MAX_REQUEST_DELAY = 0.2;

  final int shard;
  final ShardWrites writes;
  final ShardSchedule schedule;
  private final Queue<Request> requests = new ArrayDeque<>();

  private static final class Request {
    final WriteKind kind;
    final double deadline;
    final CompletableFuture<Long> lastPosition;
    int remainingCount;

    Request(WriteKind kind, int count, double deadline, CompletableFuture<Long> lastPosition) {
      this.kind = kind;
      this.remainingCount = count;
      this.deadline = deadline;
      this.lastPosition = lastPosition;
    }
  }

  /**
   * A write that is due.
   *
   * @param isScheduled whether it counts towards the requested rate
   * @param position if not null, is to be completed with the position of the write
   */
  record DueWrite(
      ShardWrites.Write write,
      double time,
      boolean isScheduled,
      @Nullable CompletableFuture<Long> position) {}

  ShardLoad(int shard, ShardWrites writes, ShardSchedule schedule) {
    this.shard = shard;
    this.writes = writes;
    this.schedule = schedule;
  }

  void addRequest(WriteKind kind, int count, double time, CompletableFuture<Long> lastPosition) {
    if (count > 0) {
      requests.add(new Request(kind, count, time + MAX_REQUEST_DELAY, lastPosition));
    } else {
      lastPosition.complete(-1L);
    }
  }

  /** Returns the deletable cold records that no pending request will delete. */
  int countUnclaimedDeletableRecords() {
    int claimedCount =
        requests.stream()
            .filter(request -> request.kind == WriteKind.COLD_DELETE)
            .mapToInt(request -> request.remainingCount)
            .sum();
    return writes.countDeletableRecords() - claimedCount;
  }

  double getNextTime() {
    Request request = requests.peek();
    return request == null
        ? schedule.getNextTime()
        : Math.min(schedule.getNextTime(), request.deadline);
  }

  /** Consumes the event at {@link #getNextTime}; returns null if it is not a write. */
  @Nullable DueWrite takeNextWrite() {
    double time = getNextTime();
    boolean isScheduled = schedule.getNextTime() <= time;
    if (isScheduled && !schedule.advanceSchedule()) {
      return null;
    }
    Request request = requests.peek();
    if (request == null) {
      return new DueWrite(writes.createWorkloadWrite(), time, true, null);
    }
    boolean isLast = --request.remainingCount == 0;
    if (isLast) {
      requests.remove();
    }
    return new DueWrite(
        writes.createRequestedWrite(request.kind),
        time,
        isScheduled,
        isLast ? request.lastPosition : null);
  }
}
