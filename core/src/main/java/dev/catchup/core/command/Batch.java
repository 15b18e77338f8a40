package dev.catchup.core.command;

import dev.catchup.core.inventory.ViewShard;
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

  public static final int MAX_COMMAND_BYTE_COUNT = 2_048;

  /** Bounds the number of commands, and so the time for which applying a batch delays reads. */
  private static final int MIN_COMMAND_BYTE_COUNT = 512;

  /** The {@code baseVersion} of an operator's commands, which are not derived from the state. */
  public static final long ANY_VERSION = -1;

  /** The size that the estimates of a batch's commands may reach. */
  public static final int MAX_BYTE_COUNT = MAX_COMMAND_COUNT * MAX_COMMAND_BYTE_COUNT;

  /** A batch can have more than {@link #MAX_COMMAND_COUNT} commands that are only a few names. */
  public static int estimateByteCount(Command command) {
    return switch (command) {
      case Command.AssignOwner assign -> estimateByteCount(assign.viewShard(), assign.owner());
      case Command.RemoveViewShard remove -> estimateByteCount(remove.viewShard(), "");
      case Command.CloseFinding close ->
          Math.min(
              MAX_COMMAND_BYTE_COUNT,
              estimateByteCount(close.viewShard(), "") + 10 * close.successorIds().size());
      case Command.FinishRebuild finish -> estimateByteCount(finish.viewShard(), "");
      default -> MAX_COMMAND_BYTE_COUNT;
    };
  }

  private static int estimateByteCount(ViewShard viewShard, String owner) {
    int length = viewShard.view().length() + viewShard.shard().table().length() + owner.length();
    return Math.max(MIN_COMMAND_BYTE_COUNT, 32 + 3 * length);
  }
}
