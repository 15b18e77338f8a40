package dev.catchup.core.verdict;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.Problem;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer for one view-shard at one instant.
 *
 * @param owner the copy agent, or {@link Assignment#NO_OWNER}
 * @param problem set if and only if {@code status} is UNKNOWN
 * @param problemAgeMillis how long {@code problem} has lasted; 0 without one
 * @param measurement null if no result ever arrived at this monitor
 * @param unconfirmedGaps the groups that are over two seconds old or confirmed, and not yet
 *     findings
 */
public record Verdict(
    ViewShard viewShard,
    String owner,
    Status status,
    @Nullable Problem problem,
    long problemAgeMillis,
    @Nullable Measurement measurement,
    List<Finding> findings,
    List<GapGroup> unconfirmedGaps) {

  /** Orders by status, then by descending lag. */
  public static final Comparator<Verdict> WORST_FIRST =
      Comparator.comparing(Verdict::status)
          .thenComparingLong(
              verdict -> verdict.measurement == null ? 0 : -verdict.measurement.lagMillis())
          .thenComparing(Verdict::viewShard);
}
