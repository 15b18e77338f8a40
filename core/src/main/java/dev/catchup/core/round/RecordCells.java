package dev.catchup.core.round;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.copy.RowCells;
import java.util.List;

/**
 * What a copy holds for one key of a joined view.
 *
 * @param rows the cells of each stored row; empty if the record is absent. If it has too many to
 *     state, the first term of each node in one row
 */
public record RecordCells(KeyId key, List<RowCells> rows) {
  /** Bounds one record, and the records of one message before the last, to 8 MiB. */
  public static final int MAX_WORD_COUNT = 1 << 20;

  public long computeFingerprint() {
    return rows.stream().mapToLong(row -> Fingerprints.computeRowTerm(row.computeRowHash())).sum();
  }

  public long countWords() {
    return rows.stream().mapToLong(row -> 1L + row.getWords().length).sum();
  }
}
