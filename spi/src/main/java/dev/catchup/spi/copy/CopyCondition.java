package dev.catchup.spi.copy;

import dev.catchup.spi.KeyId;
import java.util.function.Predicate;

/**
 * A fact about a shard that holds for one poll. The reader repeats it for as long as it is true.
 */
public sealed interface CopyCondition {
  /**
   * The store's own readers fail on a part of the shard, which may hold no live row. Its rows are
   * still audited, but it is UNKNOWN unless it has a finding.
   *
   * @param detail the damaged part and the remedy
   */
  record StorageDamaged(String detail) implements CopyCondition {}

  /**
   * A replica that this reader has not read is down, and may return with its rows. A finding may
   * concern that replica alone, so a row that merely reads correct is no repair.
   */
  record UnreadReplica() implements CopyCondition {}

  /**
   * The options select none of the store's rows, or may omit a member of each. That is a wrong
   * configuration unless the view has matched before.
   *
   * @param detail the cause and the remedy
   */
  record RowsUnselected(String detail) implements CopyCondition {}

  /**
   * The store has no watermark under the configured {@code key}. That is a wrong configuration if
   * the shard holds rows and claims nothing.
   */
  record WatermarkAbsent(String key) implements CopyCondition {}

  /**
   * Some rows may be correct although their hash equals that of no source version. Such a row is
   * undecidable instead of corrupt.
   *
   * @param containsKey is called on any thread, and only for rows that differ
   * @param detail the cause and the remedy
   */
  record InconclusiveRows(Predicate<KeyId> containsKey, String detail) implements CopyCondition {}

  /**
   * The shard is a log, from which retention has removed the entries below {@code position}. A key
   * whose latest entry is among them must have no row.
   */
  record FirstPosition(long position) implements CopyCondition {}

  /**
   * The rows and the watermark may be older than the start of this poll, for a passing reason. The
   * shard gets no round, so its last verdict ages, and that delay does not count as its lag.
   */
  record Outdated() implements CopyCondition {}

  /**
   * The copy has yet to apply DDL of the source that changes no hash, such as an added column. No
   * position above its watermark is verified.
   */
  record PendingDdl() implements CopyCondition {}
}
