package dev.catchup.testbed.checker.rules;

import dev.catchup.testbed.checker.recording.Exchange;
import dev.catchup.testbed.checker.recording.Finding;
import dev.catchup.testbed.checker.recording.Listing;
import dev.catchup.testbed.checker.recording.Recording.ViewShardReplies;
import dev.catchup.testbed.checker.recording.Sample;
import dev.catchup.testbed.checker.truth.Gap;
import dev.catchup.testbed.checker.truth.Limits;
import dev.catchup.testbed.checker.truth.SortedSearch;
import dev.catchup.testbed.checker.truth.ViewShardTruth;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** P2 and P4: the findings of one view-shard name its gaps in time, exactly, and until repaired. */
final class FindingRules {
  private final ViewShardTruth truth;
  private final List<Gap> gaps;
  private final Reporter reporter;
  private final GapMatcher matcher;
  private final UncountedGaps uncountedGaps;

  /** The replies that listed exactly these findings, ordered by send time. */
  private final Map<List<Finding>, List<Exchange>> repliesByFindings = new HashMap<>();

  private final Map<Finding, Lifetime> lifetimes = new HashMap<>();

  /** For each gap, when a client first read a finding that names it. */
  private final long[] detectionTimes;

  /** Likewise, without the findings that may have meant another key at the same position. */
  private final long[] certainDetectionTimes;

  /** The first reply, with its findings, and the last request that listed a finding. */
  private record Lifetime(Exchange first, List<Finding> firstListing, Exchange last) {
    Lifetime merge(Lifetime other) {
      Lifetime earlier = first.replyTime() <= other.first.replyTime() ? this : other;
      return new Lifetime(
          earlier.first,
          earlier.firstListing,
          last.sendTime() >= other.last.sendTime() ? last : other.last);
    }
  }

  FindingRules(ViewShardTruth truth, Reporter reporter, ViewShardReplies replies) {
    this.truth = truth;
    this.reporter = reporter;
    gaps = truth.gaps();
    matcher = new GapMatcher(gaps);
    uncountedGaps = new UncountedGaps(gaps, matcher, repliesByFindings);
    detectionTimes = new long[gaps.size()];
    Arrays.fill(detectionTimes, Limits.NEVER);
    certainDetectionTimes = detectionTimes.clone();
    replies.listings().forEach(this::addListing);
    for (Sample sample : replies.samples()) {
      if (!"no_quorum".equals(sample.verdict().outcome().reason())) {
        addListing(new Listing(sample.exchange(), sample.verdict().outcome().findings()));
      }
    }
    nameFindings();
    repliesByFindings.forEach(
        (findings, exchanges) -> {
          exchanges.sort(Comparator.comparingLong(Exchange::sendTime));
          Exchange first =
              exchanges.stream().min(Comparator.comparingLong(Exchange::replyTime)).orElseThrow();
          findings.forEach(
              finding ->
                  lifetimes.merge(
                      finding,
                      new Lifetime(first, findings, exchanges.getLast()),
                      Lifetime::merge));
        });
  }

  /** Applies all rules, and passes the outcome of each gap to {@code detections}. */
  void checkFindings(long recordingEndTime, DetectionLog detections) {
    lifetimes.forEach(this::checkFinding);
    repliesByFindings.forEach(this::checkDurability);
    for (int index = 0; index < gaps.size(); index++) {
      Gap gap = gaps.get(index);
      long detectionTime = detectionTimes[index];
      long unreportedUntil =
          Math.min(Math.min(gap.end().earliest(), detectionTime), recordingEndTime);
      long unreportedNanos =
          truth.clockStops().measureOutside(gap.start().latest(), unreportedUntil);
      boolean isOverdue =
          !gap.cause().isCompacted()
              && unreportedNanos > Limits.DETECTION_TIMEOUT + Limits.POLL_TOLERANCE;
      if (isOverdue) {
        reporter.report(
            Rule.GAP_NOT_REPORTED,
            () ->
                "%s was in no finding for %s on P2's clock; first read: %s"
                    .formatted(
                        reporter.describeGap(gap),
                        Reporter.formatDuration(unreportedNanos),
                        reporter.formatTime(detectionTime)));
      }
      detections.addGap(gap, detectionTime, isOverdue);
    }
  }

  private void addListing(Listing listing) {
    repliesByFindings
        .computeIfAbsent(listing.findings(), _ -> new ArrayList<>())
        .add(listing.exchange());
  }

  /** A record that the source never had gets its name later, and only that identifies its gap. */
  private void nameFindings() {
    Map<Finding, Set<Finding>> namedFindings =
        repliesByFindings.keySet().stream()
            .flatMap(List::stream)
            .filter(finding -> finding.firstKey() != null && finding.recordCount() == 1)
            .collect(Collectors.groupingBy(Finding::withoutKey, Collectors.toSet()));
    Map<List<Finding>, List<Exchange>> replies = Map.copyOf(repliesByFindings);
    repliesByFindings.clear();
    replies.forEach(
        (findings, exchanges) -> {
          List<Finding> named =
              findings.stream()
                  .map(
                      finding -> {
                        Set<Finding> candidates = namedFindings.getOrDefault(finding, Set.of());
                        return candidates.size() == 1 ? candidates.iterator().next() : finding;
                      })
                  .toList();
          repliesByFindings.computeIfAbsent(named, _ -> new ArrayList<>()).addAll(exchanges);
        });
  }

  private void checkFinding(Finding finding, Lifetime lifetime) {
    BitSet matches = matcher.matchGaps(finding);
    long firstReadTime = lifetime.first().replyTime();
    Predicate<Gap> isConfirmed =
        gap -> gap.findConfirmationTime(truth.isContiguous()) <= firstReadTime;
    long confirmedCount = countKeys(matches, isConfirmed);
    BitSet ambiguous =
        confirmedCount > finding.recordCount()
            ? matcher.findGapsWithSharedPosition(finding, matches)
            : new BitSet();
    BitSet uncounted = new BitSet();
    if (finding.recordCount() > 1 && confirmedCount > finding.recordCount()) {
      BitSet candidates = new BitSet();
      matches.stream()
          .filter(index -> isConfirmed.test(gaps.get(index)))
          .filter(index -> !isOverdueToClose(gaps.get(index), lifetime.first()))
          .forEach(candidates::set);
      uncounted.or(
          uncountedGaps.findGaps(finding, candidates, lifetime.firstListing(), firstReadTime));
    }
    matches.stream()
        .filter(index -> !uncounted.get(index))
        .filter(index -> !isClosingAfterEarlierRepair(gaps.get(index), matches, lifetime))
        .forEach(index -> recordDetection(index, finding, lifetime, !ambiguous.get(index)));
    if (confirmedCount < Math.max(1, finding.recordCount())) {
      reporter.report(
          Rule.FALSE_FINDING,
          () ->
              "%s, listed %s, but %d of those keys had a confirmable gap; %s"
                  .formatted(
                      reporter.describeExchange(lifetime.first()),
                      finding,
                      confirmedCount,
                      describeCandidate(finding, matches)));
    } else if (!matcher.hasExactPositions(finding, matches)) {
      reporter.report(
          Rule.INEXACT_FINDING,
          () ->
              finding
                  + " has an end that is no position of its gaps; "
                  + describeCandidate(finding, matches));
    } else if (matches.stream().noneMatch(index -> hasKind(gaps.get(index), finding))) {
      reporter.report(
          Rule.WRONG_KIND,
          () ->
              finding
                  + " has the kind of none of its gaps; "
                  + describeCandidate(finding, matches));
    } else if (countKeys(matches, gap -> !isOverdueToClose(gap, lifetime.last()))
        < finding.recordCount()) {
      reporter.report(
          Rule.FINDING_NOT_CLOSED,
          () ->
              "%s, still listed %s; %s"
                  .formatted(
                      reporter.describeExchange(lifetime.last()),
                      finding,
                      describeCandidate(finding, matches)));
    }
  }

  /**
   * Whether the finding predates {@code gap}, and closed during it, in time after the repair of an
   * earlier gap of that key. It then does not report {@code gap}, which needs a finding of its own.
   */
  private boolean isClosingAfterEarlierRepair(Gap gap, BitSet matches, Lifetime lifetime) {
    return lifetime.first().replyTime() < gap.start().earliest()
        && lifetime.last().replyTime() < gap.repair().earliest()
        && matcher.listGapsOfKey(gap.key()).stream()
            .filter(matches::get)
            .map(gaps::get)
            .anyMatch(
                earlier ->
                    earlier.repair().latest() < gap.start().latest()
                        && !isOverdueToClose(earlier, lifetime.last()));
  }

  /** A finding that is older than the gap names it from the first reply after the gap's start. */
  private void recordDetection(
      int gapIndex, Finding finding, Lifetime lifetime, boolean isCertain) {
    long startTime = gaps.get(gapIndex).start().earliest();
    long detectionTime = lifetime.first().replyTime();
    if (detectionTime < startTime) {
      detectionTime =
          repliesByFindings.entrySet().stream()
              .filter(entry -> entry.getKey().contains(finding))
              .flatMap(entry -> findFirstSentAfter(entry.getValue(), startTime))
              .mapToLong(Exchange::replyTime)
              .min()
              .orElse(Limits.NEVER);
    }
    detectionTimes[gapIndex] = Math.min(detectionTimes[gapIndex], detectionTime);
    if (isCertain) {
      certainDetectionTimes[gapIndex] = Math.min(certainDetectionTimes[gapIndex], detectionTime);
    }
  }

  private void checkDurability(List<Finding> findings, List<Exchange> exchanges) {
    BitSet listedGaps = new BitSet();
    findings.forEach(finding -> listedGaps.or(matcher.matchGaps(finding)));
    for (int index = listedGaps.nextClearBit(0);
        index < gaps.size();
        index = listedGaps.nextClearBit(index + 1)) {
      Gap gap = gaps.get(index);
      long detectionTime = certainDetectionTimes[index];
      // A range may span a younger gap without counting it; that one need not stay listed.
      if (gap.findConfirmationTime(truth.isContiguous()) > detectionTime) {
        continue;
      }
      findFirstSentAfter(exchanges, detectionTime)
          .filter(exchange -> exchange.replyTime() < gap.repair().earliest())
          .forEach(
              exchange ->
                  reporter.report(
                      Rule.FINDING_FORGOTTEN,
                      () ->
                          "%s, omitted the finding that a client read at %s for %s"
                              .formatted(
                                  reporter.describeExchange(exchange),
                                  reporter.formatTime(detectionTime),
                                  reporter.describeGap(gap))));
    }
  }

  private static boolean hasKind(Gap gap, Finding finding) {
    return gap.kinds().stream().anyMatch(kind -> kind.getName().equals(finding.kind()));
  }

  private boolean isOverdueToClose(Gap gap, Exchange exchange) {
    return truth.clockStops().measureOutside(gap.repair().latest(), exchange.sendTime())
        > gap.getCloseTimeout();
  }

  private long countKeys(BitSet gapIndexes, Predicate<Gap> condition) {
    return gapIndexes.stream()
        .mapToObj(gaps::get)
        .filter(condition)
        .map(Gap::key)
        .distinct()
        .count();
  }

  private String describeCandidate(Finding finding, BitSet matches) {
    return Stream.concat(matches.stream().boxed(), matcher.listGapsOfFirstKey(finding).stream())
        .findFirst()
        .map(index -> "nearest is " + reporter.describeGap(gaps.get(index)))
        .orElse("no gap has such a position or key");
  }

  private static Stream<Exchange> findFirstSentAfter(List<Exchange> exchanges, long time) {
    int index = SortedSearch.findFirst(exchanges.size(), i -> exchanges.get(i).sendTime() > time);
    return index < exchanges.size() ? Stream.of(exchanges.get(index)) : Stream.empty();
  }
}
