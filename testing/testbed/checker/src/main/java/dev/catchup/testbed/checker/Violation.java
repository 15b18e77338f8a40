package dev.catchup.testbed.checker;

/**
 * One broken rule.
 *
 * @param check P1, P2, P3, P4, Status, Useful, or GroundTruth for an error in the testbed itself
 * @param shard the shard, or -1 with an empty {@code view} if the whole run is concerned
 * @param message the evidence; times are seconds since the load started
 */
public record Violation(String check, String rule, String view, int shard, String message) {}
