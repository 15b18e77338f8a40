package dev.catchup.testbed.checker.rules;

import static dev.catchup.testbed.checker.truth.Limits.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.testbed.checker.recording.Exchange;
import dev.catchup.testbed.checker.recording.Finding;
import dev.catchup.testbed.checker.recording.Listing;
import dev.catchup.testbed.checker.recording.Recording.ViewShardReplies;
import dev.catchup.testbed.checker.truth.Gap;
import dev.catchup.testbed.checker.truth.GapKind;
import dev.catchup.testbed.checker.truth.Intervals;
import dev.catchup.testbed.checker.truth.Moment;
import dev.catchup.testbed.checker.truth.RemovalTimes;
import dev.catchup.testbed.checker.truth.ShardLogBuilder;
import dev.catchup.testbed.checker.truth.ViewShardTruth;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FindingRulesTest {
  private static final String KEY = "key";
  private static final String UNCOMMITTED_KEY = "uncommitted";
  private static final long POSITION = 7;
  private static final long END_SECOND = 100;

  /** One key has a gap from 10 s to 20 s, and another at the same position from 22 s on. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "closed after the repair and reported again, true, 12-23 26-100, ''",
    "closed at the close timeout, true, 12-30 32-100, ''",
    "listed throughout, true, 12-100, ''",
    "never reported again, true, 12-23, P2/gap_not_reported",
    "omitted after the close timeout, true, 12-31 33-100, P4/finding_forgotten",
    "omitted before the repair, true, 12-18 26-100, P4/finding_forgotten",
    "second finding omitted, true, 12-23 25-26 28-100, P4/finding_forgotten",
    "closed after a rewind without a repair, false, 12-23 26-100, P4/finding_forgotten"
  })
  void judgesFindingsOfRecurringGap(
      String description, boolean isRepaired, String listedPeriods, String expectedRules) {
    Moment firstEnd = createMoment(20);
    List<Gap> gaps =
        List.of(
            createGap(
                KEY, POSITION, createMoment(10), firstEnd, isRepaired ? firstEnd : Moment.NEVER),
            createGap(KEY, POSITION, createMoment(22), Moment.NEVER, Moment.NEVER));

    assertThat(listViolatedRules(gaps, second -> listFindings(second, listedPeriods)))
        .as(description)
        .isEqualTo(expectedRules);
  }

  /** A range shrinks at 20 s to one key, whose position an uncommitted record shares. */
  @ParameterizedTest
  @CsvSource({"30-100, ''", "80-100, P2/gap_not_reported", "30-40, P4/finding_forgotten"})
  void requiresOwnFindingForUncommittedRecord(String listedPeriod, String expectedRules) {
    Moment start = createMoment(10);
    List<Gap> gaps =
        List.of(
            createGap(KEY, POSITION, start, Moment.NEVER, Moment.NEVER),
            createGap("repaired", POSITION + 1, start, createMoment(19), createMoment(19)),
            createGap(UNCOMMITTED_KEY, POSITION, start, Moment.NEVER, Moment.NEVER));
    Map<Finding, String> periods =
        Map.of(
            new Finding("f-1", "stale", POSITION, POSITION + 1, 2, KEY), "12-19",
            new Finding("f-1", "stale", POSITION, POSITION, 1, KEY), "20-100",
            new Finding("f-2", "unexpected", POSITION, POSITION, 1, UNCOMMITTED_KEY), listedPeriod);

    assertThat(listViolatedRules(gaps, second -> selectFindings(periods, second)))
        .isEqualTo(expectedRules);
  }

  /** Two uncommitted records share a position, and the first finding gets its key only at 20 s. */
  @ParameterizedTest
  @CsvSource({"30-100, ''", "30-40, P4/finding_forgotten"})
  void requiresOnlyNamedRecordOfSharedPositionToStayListed(
      String listedPeriod, String expectedRules) {
    String otherKey = UNCOMMITTED_KEY + "-2";
    List<Gap> gaps =
        Stream.of(UNCOMMITTED_KEY, otherKey)
            .map(key -> createGap(key, POSITION, createMoment(10), Moment.NEVER, Moment.NEVER))
            .toList();
    Map<Finding, String> periods =
        Map.of(
            new Finding("f-1", "unexpected", POSITION, POSITION, 1, null), "12-19",
            new Finding("f-1", "unexpected", POSITION, POSITION, 1, UNCOMMITTED_KEY), "20-100",
            new Finding("f-2", "unexpected", POSITION, POSITION, 1, otherKey), listedPeriod);

    assertThat(listViolatedRules(gaps, second -> selectFindings(periods, second)))
        .isEqualTo(expectedRules);
  }

  /** The finding of an uncommitted record has the watermark's position, and at first no key. */
  @ParameterizedTest
  @CsvSource({"f-1, ''", "f-2, P2/false_finding"})
  void identifiesUnnamedFindingByItsLaterKey(String firstId, String expectedRules) {
    Gap gap = createGap(UNCOMMITTED_KEY, POSITION, createMoment(10), Moment.NEVER, Moment.NEVER);
    Map<Finding, String> periods =
        Map.of(
            new Finding(firstId, "unexpected", POSITION - 1, POSITION - 1, 1, null), "12-12",
            new Finding("f-1", "unexpected", POSITION - 1, POSITION - 1, 1, UNCOMMITTED_KEY),
                "13-100");

    assertThat(listViolatedRules(List.of(gap), second -> selectFindings(periods, second)))
        .isEqualTo(expectedRules);
  }

  /**
   * Six keys are skipped at 10 s. A range from the first to the last shrinks at 20 s, after the
   * repair of the first, to the last two. So it omits three unrepaired keys.
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "three uncounted and listed at the timeout, 3, 56-100, ''",
    "one of the three was counted, 4, 56-100, P4/finding_forgotten",
    "all were counted, 6, 56-100, P4/finding_forgotten",
    "uncounted and listed late, 3, 75-100, P2/gap_not_reported",
    "uncounted and never listed, 3, 101-101, P2/gap_not_reported",
    "uncounted and then omitted by their own finding, 3, 56-60, P4/finding_forgotten"
  })
  void excusesNoMoreGapsThanARangeDoesNotCount(
      String description, long recordCount, String listedPeriod, String expectedRules) {
    List<Gap> gaps =
        LongStream.rangeClosed(1, 6)
            .mapToObj(
                position -> {
                  Moment start = createMoment(10);
                  Moment end = position == 1 ? createMoment(19) : Moment.NEVER;
                  return new Gap(
                      KEY + position,
                      LongList.of(position),
                      true,
                      Gap.Cause.UNAPPLIED_ENTRY,
                      Set.of(GapKind.values()),
                      start.earliest(),
                      start,
                      end,
                      end,
                      Set.of());
                })
            .toList();
    Map<Finding, String> periods =
        Map.of(
            new Finding("f-1", "stale", 1, 6, recordCount, KEY + 1), "12-19",
            new Finding("f-1", "stale", 5, 6, 2, KEY + 5), "20-100",
            new Finding("f-2", "stale", 2, 4, 3, KEY + 2), listedPeriod);

    assertThat(listViolatedRules(gaps, second -> selectFindings(periods, second)))
        .as(description)
        .isEqualTo(expectedRules);
  }

  private static List<Finding> selectFindings(Map<Finding, String> periods, long second) {
    return periods.entrySet().stream()
        .filter(entry -> containsSecond(entry.getValue(), second))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static String listViolatedRules(
      List<Gap> gaps, LongFunction<List<Finding>> findingsBySecond) {
    List<Listing> listings =
        LongStream.rangeClosed(0, END_SECOND)
            .mapToObj(
                second ->
                    new Listing(
                        new Exchange(0, second * SECOND, second * SECOND),
                        findingsBySecond.apply(second)))
            .toList();
    ViolationLog violations = new ViolationLog();
    new FindingRules(
            createTruth(gaps),
            new Reporter(violations, "replica-a", 0, 0),
            new ViewShardReplies(List.of(), List.of(), List.of(), listings))
        .checkFindings(END_SECOND * SECOND, new DetectionLog(Set.of()));
    return String.join(" ", violations.getCounts().keySet());
  }

  /** Each of {@code listedPeriods} is the first and the last second of a separate finding. */
  private static List<Finding> listFindings(long second, String listedPeriods) {
    return Stream.of(listedPeriods.split(" "))
        .filter(period -> containsSecond(period, second))
        .map(period -> new Finding(period, "absent", POSITION, POSITION, 1, KEY))
        .toList();
  }

  private static boolean containsSecond(String period, long second) {
    String[] bounds = period.split("-", 2);
    return Long.parseLong(bounds[0]) <= second && second <= Long.parseLong(bounds[1]);
  }

  private static Moment createMoment(long second) {
    return new Moment(second * SECOND, second * SECOND);
  }

  private static Gap createGap(String key, long position, Moment start, Moment end, Moment repair) {
    return new Gap(
        key,
        LongList.of(position),
        !key.startsWith(UNCOMMITTED_KEY),
        Gap.Cause.ENGINE_DAMAGE,
        Set.of(GapKind.values()),
        start.earliest(),
        start,
        end,
        repair,
        Set.of());
  }

  private static ViewShardTruth createTruth(List<Gap> gaps) {
    return new ViewShardTruth(
        new ShardLogBuilder().build(position -> position, new RemovalTimes()),
        List.of(),
        gaps,
        Set.of(),
        true,
        false,
        Intervals.EMPTY,
        List.of());
  }
}
