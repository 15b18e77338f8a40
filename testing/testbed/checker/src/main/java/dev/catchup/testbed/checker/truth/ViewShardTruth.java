package dev.catchup.testbed.checker.truth;

import dev.catchup.testbed.common.events.RunEvent.OwnerAssigned;
import java.util.List;
import java.util.Set;

/**
 * All that was true of one view-shard during a run.
 *
 * @param ownerships the successive owners; at least one
 * @param isSourceReplica whether the copy is a broker's log, whose progress no journal records
 * @param firstBitFlipTime from then on any record of the store may be unreadable
 * @param hasIsolatedBitFlips whether the testbed chooses bits that change no other record
 * @param clockStops when P2's clock did not run
 * @param contradictions where the ground truth disagrees with itself
 */
public record ViewShardTruth(
    ShardLog log,
    List<Ownership> ownerships,
    List<Gap> gaps,
    Set<Integer> firedFaultIds,
    boolean isContiguous,
    boolean isSourceReplica,
    long firstBitFlipTime,
    boolean hasIsolatedBitFlips,
    Intervals clockStops,
    List<String> contradictions) {

  /** One host's copy, which counts from {@code startTime} to {@code endTime}. */
  public record Ownership(
      OwnerAssigned owner,
      long startTime,
      long endTime,
      Timeline timeline,
      Availability.CopyOutages outages) {}
}
