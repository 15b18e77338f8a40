package dev.catchup.core.audit;

import dev.catchup.core.digest.RecordVisitor;
import dev.catchup.spi.Positions;

/** Presents the source's records as a copy that stores no positions holds them. */
record PositionlessVisitor(RecordVisitor target) implements RecordVisitor {
  @Override
  public void addRecord(long keyHigh, long keyLow, long position, long fingerprint) {
    target.addRecord(keyHigh, keyLow, Positions.BEFORE_FIRST, fingerprint);
  }

  @Override
  public void removeRecord(long keyHigh, long keyLow, long position, long fingerprint) {
    target.removeRecord(keyHigh, keyLow, Positions.BEFORE_FIRST, fingerprint);
  }
}
