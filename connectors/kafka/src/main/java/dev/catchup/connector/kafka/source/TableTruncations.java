package dev.catchup.connector.kafka.source;

import java.util.ArrayList;
import java.util.List;

/** The truncations that any partition of one topic has shown, shared by their readers. */
final class TableTruncations {
  /** Only a rebuild needs the older ones, and then only for its history. */
  private static final int MAX_COUNT = 1000;

  private final List<EventOrder> truncations = new ArrayList<>();

  void addTruncation(EventOrder order) {
    int index = truncations.size();
    while (index > 0 && order.precedes(truncations.get(index - 1))) {
      index--;
    }
    // An equal one is the same truncation, read again or replayed.
    if (index == 0 || truncations.get(index - 1).precedes(order)) {
      truncations.add(index, order);
    }
    if (truncations.size() > MAX_COUNT) {
      truncations.removeFirst();
    }
  }

  boolean isEmpty() {
    return truncations.isEmpty();
  }

  /** Returns {@link EventOrder#START} if there is no truncation. */
  EventOrder findLast() {
    return truncations.isEmpty() ? EventOrder.START : truncations.getLast();
  }

  /** Returns {@link EventOrder#START} if there is no truncation before {@code event}. */
  EventOrder findLastBefore(EventOrder event) {
    for (EventOrder truncation : truncations.reversed()) {
      if (truncation.precedes(event)) {
        return truncation;
      }
    }
    return EventOrder.START;
  }
}
