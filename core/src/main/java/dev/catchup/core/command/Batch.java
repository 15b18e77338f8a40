package dev.catchup.core.command;

import java.util.List;

/**
 * One entry of the replicated log.
 *
 * @param baseVersion the version of the state from which the commands were derived; the batch has
 *     no effect on any other version, so a delayed or repeated proposal is harmless
 * @param timeMillis the leader's wall clock; for display only
 */
public record Batch(long baseVersion, long timeMillis, List<Command> commands) {
  /** With the limit on a finding's key name, this keeps an encoded batch under 2 MiB. */
  public static final int MAX_COMMAND_COUNT = 1_000;

  /** The {@code baseVersion} of an operator's commands, which are not derived from the state. */
  public static final long ANY_VERSION = -1;
}
