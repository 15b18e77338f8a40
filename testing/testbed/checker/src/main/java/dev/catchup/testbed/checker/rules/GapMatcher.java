package dev.catchup.testbed.checker.rules;

import dev.catchup.testbed.checker.recording.Finding;
import dev.catchup.testbed.checker.truth.Gap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Tells which gaps of one view-shard a finding names. Gaps are identified by their index. */
final class GapMatcher {
  private static final Set<String> KINDS_WITH_SOURCE_ENTRY = Set.of("absent", "stale");

  private final List<Gap> gaps;
  private final NavigableMap<Long, List<Integer>> gapsByPosition = new TreeMap<>();
  private final Map<String, List<Integer>> gapsByKey = new HashMap<>();

  /** The gaps with a position that another key's gap has too. A skipped hot key has thousands. */
  private final BitSet sharingGaps = new BitSet();

  GapMatcher(List<Gap> gaps) {
    this.gaps = gaps;
    for (int index = 0; index < gaps.size(); index++) {
      Gap gap = gaps.get(index);
      gapsByKey.computeIfAbsent(gap.key(), _ -> new ArrayList<>(1)).add(index);
      for (long position : gap.positions().toLongArray()) {
        gapsByPosition.computeIfAbsent(position, _ -> new ArrayList<>(1)).add(index);
      }
    }
    gapsByPosition.values().stream()
        .filter(
            indexes -> indexes.stream().map(index -> gaps.get(index).key()).distinct().count() > 1)
        .forEach(indexes -> indexes.forEach(sharingGaps::set));
  }

  /** Returns the gaps in the finding's range; if it names a single key, only those of that key. */
  BitSet matchGaps(Finding finding) {
    BitSet matches = new BitSet();
    if (finding.fromPosition() <= finding.toPosition()) {
      gapsByPosition
          .subMap(finding.fromPosition(), true, finding.toPosition(), true)
          .values()
          .stream()
          .flatMap(List::stream)
          .filter(index -> isKeyPossible(finding, gaps.get(index)))
          .forEach(matches::set);
    }
    listGapsOfFirstKey(finding).stream()
        .filter(index -> !gaps.get(index).hasExpectedEntry())
        .forEach(matches::set);
    return matches;
  }

  /**
   * Returns the matches that share a position with another key's, unless the finding names them.
   */
  BitSet findGapsWithSharedPosition(Finding finding, BitSet matches) {
    BitSet shared = new BitSet();
    matches.stream()
        .filter(sharingGaps::get)
        .filter(index -> !gaps.get(index).key().equals(finding.firstKey()))
        .filter(index -> sharesPosition(gaps.get(index), matches))
        .forEach(shared::set);
    return shared;
  }

  private boolean sharesPosition(Gap gap, BitSet matches) {
    return gap.positions()
        .longStream()
        .boxed()
        .flatMap(position -> gapsByPosition.getOrDefault(position, List.of()).stream())
        .anyMatch(other -> matches.get(other) && !gaps.get(other).key().equals(gap.key()));
  }

  List<Integer> listGapsOfFirstKey(Finding finding) {
    return finding.firstKey() == null ? List.of() : listGapsOfKey(finding.firstKey());
  }

  List<Integer> listGapsOfKey(String key) {
    return gapsByKey.getOrDefault(key, List.of());
  }

  /** Whether both ends of the finding are positions of its gaps, and a single record has one. */
  boolean hasExactPositions(Finding finding, BitSet matches) {
    if (matches.stream().anyMatch(index -> !gaps.get(index).hasExpectedEntry())) {
      return true;
    }
    return (finding.recordCount() > 1 || finding.fromPosition() == finding.toPosition())
        && gapsByPosition.containsKey(finding.fromPosition())
        && gapsByPosition.containsKey(finding.toPosition());
  }

  private static boolean isKeyPossible(Finding finding, Gap gap) {
    // A record that was never committed may carry the position of another key's entry.
    boolean isUncommitted = !gap.hasExpectedEntry() && gap.positions().size() == 1;
    if (isUncommitted && KINDS_WITH_SOURCE_ENTRY.contains(finding.kind())) {
      return false;
    }
    return finding.recordCount() > 1
        || finding.firstKey() == null
        || gap.cause() == Gap.Cause.BIT_FLIP
        || finding.firstKey().equals(gap.key());
  }
}
