package dev.catchup.core.verdict;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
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
 * @param evidenceProblem whatever the status, the problem that affects the most keys; never null if
 *     {@code problem} is set
 * @param throttle the strictest one that applies to the view
 */
public record Verdict(
    ViewShard viewShard,
    String owner,
    Status status,
    @Nullable Problem problem,
    long problemAgeMillis,
    @Nullable Measurement measurement,
    List<Finding> findings,
    List<GapGroup> unconfirmedGaps,
    @Nullable EvidenceProblem evidenceProblem,
    @Nullable Throttle throttle) {

  /** A younger gap is taken for an entry in flight. */
  public static final long GAP_GRACE_MILLIS = 2_000;

  /** The reasons that concern some keys only, so that the evidence still proves the others. */
  private static final Set<Reason> KEY_REASONS =
      EnumSet.of(
          Reason.GAP_UNCONFIRMED,
          Reason.HISTORY_UNAVAILABLE,
          Reason.UNDECODABLE_RECORD,
          Reason.UNVERIFIED);

  /** Orders by status, then by descending lag. */
  public static final Comparator<Verdict> WORST_FIRST =
      Comparator.comparing(Verdict::status)
          .thenComparingLong(
              verdict -> verdict.measurement == null ? 0 : -verdict.measurement.lagMillis())
          .thenComparing(Verdict::viewShard);

  /**
   * Returns whether {@code measurement} is from the present owner, and no link has failed since.
   */
  public boolean hasCurrentEvidence() {
    return problem == null
        || KEY_REASONS.contains(problem.reason())
        || problem.reason() == Reason.SCRUB_OVERDUE
        || problem.reason() == Reason.WATERMARK_AHEAD_OF_SOURCE;
  }

  /** Returns whether the evidence can prove any key correct. */
  public boolean canProveKeys() {
    return evidenceProblem == null || KEY_REASONS.contains(evidenceProblem.problem().reason());
  }

  /** Returns whether current evidence proves every key correct through {@code position}. */
  public boolean isVerifiedThrough(long position) {
    return canProveKeys() && measurement != null && measurement.verifiedPosition() >= position;
  }
}
