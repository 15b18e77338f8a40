package dev.catchup.simulation.store;

import dev.catchup.simulation.engine.Scheduler;
import dev.catchup.spi.Positions;
import java.util.Arrays;
import java.util.List;

/** The records and the watermark of one copy of the view-shard. */
public final class CopyStore {
  private final Scheduler scheduler;
  private final SourceStore source;
  private final Row[] rows;
  private final GapOracle oracle;
  private long watermark = Positions.BEFORE_FIRST;
  private long lowestWatermark = Positions.BEFORE_FIRST;

  public CopyStore(Scheduler scheduler, SourceStore source, int keyCount) {
    this.scheduler = scheduler;
    this.source = source;
    rows = new Row[keyCount];
    Arrays.fill(rows, Row.ABSENT);
    oracle = new GapOracle(scheduler, source, this, keyCount);
    source.addListener(entry -> oracle.evaluateKey(entry.key()));
  }

  public GapOracle getOracle() {
    return oracle;
  }

  public Row getRow(int key) {
    return rows[key];
  }

  public long getWatermark() {
    return watermark;
  }

  /** Returns the lowest watermark since {@link #resetLowestWatermark}. */
  public long getLowestWatermark() {
    return lowestWatermark;
  }

  public void resetLowestWatermark() {
    lowestWatermark = watermark;
  }

  public void putRow(int key, Row row) {
    scheduler.trace(() -> "store key=" + key + " " + row);
    rows[key] = row;
    oracle.evaluateKey(key);
  }

  public void setWatermark(long position) {
    if (position != watermark) {
      scheduler.trace(() -> "store watermark=" + position);
      watermark = position;
      lowestWatermark = Math.min(lowestWatermark, position);
      oracle.evaluateAllKeys();
    }
  }

  public StoreRead readState() {
    oracle.evaluateAllKeys();
    SourceLog log = source.getLog();
    return new StoreRead(
        scheduler.getMillis(),
        List.of(rows),
        watermark,
        log,
        log.getHead(),
        oracle.listLastingGaps());
  }
}
