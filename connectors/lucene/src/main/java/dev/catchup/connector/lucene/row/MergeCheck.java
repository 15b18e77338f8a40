package dev.catchup.connector.lucene.row;

import dev.catchup.spi.SplitMix64;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.FixedBitSet;

/**
 * Checks the text of many documents against their expected row hashes with one sum of
 * weight(document) x hash, which avoids a random memory write for each posting. The weights are
 * random for each check, so the differences of several documents cancel only by chance, as rarely
 * as two row hashes collide.
 */
public final class MergeCheck {
  private final long seed = ThreadLocalRandom.current().nextLong();
  private final RowTable.Columns columns;
  private final FixedBitSet expectedDocuments;
  private long expectedSum;

  /** Takes {@code columns} whose row hashes lack only the text fields. */
  MergeCheck(RowTable.Columns columns) {
    this.columns = columns;
    expectedDocuments = new FixedBitSet(columns.rowHashes.length);
  }

  public RowTable.Columns getColumns() {
    return columns;
  }

  /** Gives {@code document} the hash {@code rowHash}, which is valid only if the check passes. */
  public void expectRowHash(int document, long rowHash) {
    expectedDocuments.set(document);
    expectedSum += getWeight(document) * (rowHash - columns.rowHashes[document]);
    columns.rowHashes[document] = rowHash;
  }

  public FixedBitSet getExpectedDocuments() {
    return expectedDocuments;
  }

  long getExpectedSum() {
    return expectedSum;
  }

  /** The weight is odd, so that a difference in a single document always changes the sum. */
  long getWeight(int document) {
    return SplitMix64.getOutput(seed, document) | 1;
  }
}
