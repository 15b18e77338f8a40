package dev.catchup.core.gap;

import dev.catchup.core.round.KeyState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The consecutive entries that the last two rounds have found skipped. A key that the source
 * rewrites between its two reads is confirmed at its new position, before its new neighbours and
 * apart from its old ones. Without these spans, it would split a run twice. Not thread-safe.
 */
final class SkippedSpans {
  /** The positions of some entries, and that of the last entry before them that can be a gap. */
  record Span(long previousPosition, long fromPosition, long toPosition) {
    static Span fromState(KeyState state) {
      return new Span(state.previousPosition(), state.position(), state.position());
    }
  }

  private static final Comparator<Span> ORDER = Comparator.comparingLong(Span::fromPosition);

  private List<Span> lastRoundSpans = List.of();
  private List<Span> spans = List.of();

  /** Takes a round's states. Only below a contiguous watermark is none of them merely late. */
  void recordStates(List<KeyState> states) {
    if (states.isEmpty()) {
      spans = lastRoundSpans;
      lastRoundSpans = List.of();
      return;
    }
    List<Span> newSpans =
        mergeSpans(
            states.stream()
                .filter(state -> state.type() == KeyState.Type.INCORRECT)
                .filter(state -> state.held().position() <= state.position())
                .map(Span::fromState));
    spans = mergeSpans(Stream.concat(lastRoundSpans.stream(), newSpans.stream()));
    lastRoundSpans = newSpans;
  }

  /** Returns the span of the entry that {@code state} lacks, which may be that entry alone. */
  Span findSpan(KeyState state) {
    Span own = Span.fromState(state);
    int result = Collections.binarySearch(spans, own, ORDER);
    int index = result >= 0 ? result : -result - 2;
    return index >= 0 && state.position() <= spans.get(index).toPosition() ? spans.get(index) : own;
  }

  private static List<Span> mergeSpans(Stream<Span> parts) {
    List<Span> merged = new ArrayList<>();
    for (Span part : parts.sorted(ORDER).toList()) {
      if (merged.isEmpty() || part.previousPosition() > merged.getLast().toPosition()) {
        merged.add(part);
      } else {
        Span last = merged.removeLast();
        long toPosition = Math.max(last.toPosition(), part.toPosition());
        merged.add(new Span(last.previousPosition(), last.fromPosition(), toPosition));
      }
    }
    return merged;
  }
}
