package dev.catchup.testbed.checker.rules;

import static dev.catchup.testbed.checker.truth.Limits.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.testbed.checker.recording.Exchange;
import dev.catchup.testbed.checker.recording.Finding;
import dev.catchup.testbed.checker.recording.Listing;
import dev.catchup.testbed.checker.recording.Recording.ViewShardReplies;
import dev.catchup.testbed.checker.truth.Gap;
import dev.catchup.testbed.checker.truth.Intervals;
import dev.catchup.testbed.checker.truth.Limits;
import dev.catchup.testbed.checker.truth.Moment;
import dev.catchup.testbed.checker.truth.ShardLogBuilder;
import dev.catchup.testbed.checker.truth.ViewShardTruth;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One key has a gap from 10 s to 20 s, and another at the same position from 22 s on. */
final class FindingRulesTest {
  private static final String KEY = "key";
  private static final long POSITION = 7;
  private static final long END_SECOND = 100;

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
            createGap(createMoment(10), firstEnd, isRepaired ? firstEnd : Moment.NEVER),
            createGap(createMoment(22), Moment.NEVER, Moment.NEVER));
    List<Listing> listings =
        LongStream.rangeClosed(0, END_SECOND)
            .mapToObj(second -> createListing(second, listedPeriods))
            .toList();
    ViolationLog violations = new ViolationLog();

    new FindingRules(
            createTruth(gaps),
            new Reporter(violations, "replica-a", 0, 0),
            new ViewShardReplies(List.of(), List.of(), List.of(), listings))
        .checkFindings(END_SECOND * SECOND, new DetectionLog(Set.of()));

    assertThat(String.join(" ", violations.getCounts().keySet()))
        .as(description)
        .isEqualTo(expectedRules);
  }

  /** Each of {@code listedPeriods} is the first and the last second of a separate finding. */
  private static Listing createListing(long second, String listedPeriods) {
    List<Finding> findings =
        Stream.of(listedPeriods.split(" "))
            .filter(period -> containsSecond(period, second))
            .map(period -> new Finding(period, "absent", POSITION, POSITION, 1, KEY))
            .toList();
    return new Listing(new Exchange(0, second * SECOND, second * SECOND), findings);
  }

  private static boolean containsSecond(String period, long second) {
    String[] bounds = period.split("-", 2);
    return Long.parseLong(bounds[0]) <= second && second <= Long.parseLong(bounds[1]);
  }

  private static Moment createMoment(long second) {
    return new Moment(second * SECOND, second * SECOND);
  }

  private static Gap createGap(Moment start, Moment end, Moment repair) {
    return new Gap(
        KEY,
        LongList.of(POSITION),
        true,
        Gap.Cause.ENGINE_DAMAGE,
        start.earliest(),
        start,
        end,
        repair,
        Set.of());
  }

  private static ViewShardTruth createTruth(List<Gap> gaps) {
    return new ViewShardTruth(
        new ShardLogBuilder().build(position -> position),
        List.of(),
        gaps,
        Set.of(),
        true,
        false,
        Limits.NEVER,
        false,
        Intervals.EMPTY,
        List.of());
  }
}
