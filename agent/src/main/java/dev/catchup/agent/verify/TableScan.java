package dev.catchup.agent.verify;

import static java.util.Objects.requireNonNull;

import dev.catchup.spi.verify.RowHashReader;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads all rows of a table from both stores, at the same speed, and finds the keys that differ.
 */
final class TableScan {
  /** Each costs a lookup in both stores, while their snapshots are open. */
  private static final int MAX_DIFFERING_KEY_COUNT = 500_000;

  /** How many steps of each thread one store may be ahead of the other. */
  private static final long MAX_LEAD_STEP_COUNT = 2;

  private static final long MIN_LEAD_ROW_COUNT = 10_000;

  /**
   * What the scan has found.
   *
   * @param rowCount the source's; empty if the scan stopped because the heap would have filled
   * @param isComplete whether {@code differingKeys} has every key that has not matched
   * @param differingKeys for each key the copy's row, if it has one
   * @param matchedHandles a few of the keys that have matched
   * @param unindexedKey a key whose rows in one store are not those that its index finds
   * @param equalRows empty unless the table has no key, and a write of its equal rows may lie
   *     between the states that the two scans have read
   */
  record Result(
      OptionalLong rowCount,
      boolean isComplete,
      List<RowMatcher.UnmatchedRow> differingKeys,
      List<byte[]> matchedHandles,
      Optional<UnindexedKey> unindexedKey,
      Optional<RepeatedRows> equalRows) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record UnindexedKey(boolean isInSource, byte[] keyHandle) {}

  private final class Lane {
    final Side side;
    final AtomicLong rowCount = new AtomicLong();
    final AtomicInteger runningThreadCount = new AtomicInteger(threadCount);
    volatile RowHashReader.@Nullable Scan scan;

    Lane(Side side) {
      this.side = side;
    }
  }

  private final RowHashReader.Request request;
  private final RowMatcher matcher = new RowMatcher();
  private final LongConsumer byteListener;
  private final int threadCount;
  private final long maxLeadRowCount;
  private final Lane source;
  private final Lane copy;
  private final AtomicReference<@Nullable SideException> failure = new AtomicReference<>();
  private volatile boolean isTruncated;

  /** Of the source; null unless the table has no key, and the copy has a watermark. */
  private @Nullable RepeatedRows repeatedRows;

  /** {@code byteListener} gets the size of each step on the source. */
  TableScan(
      Side sourceSide,
      Side copySide,
      RowHashReader.Request request,
      int threadCount,
      LongConsumer byteListener) {
    this.request = request;
    this.threadCount = threadCount;
    this.byteListener = byteListener;
    maxLeadRowCount =
        Math.max(
            MIN_LEAD_ROW_COUNT,
            MAX_LEAD_STEP_COUNT
                * threadCount
                * (request.stepByteCount() / request.layout().estimateRowByteCount()));
    source = new Lane(sourceSide);
    copy = new Lane(copySide);
  }

  Result compareRows() throws SideException, InterruptedException {
    try {
      OptionalLong watermark = OptionalLong.empty();
      if (request.layout().keyNames().isEmpty()) {
        watermark = copy.side.readPosition(request.shard());
        repeatedRows = watermark.isEmpty() ? null : new RepeatedRows(request.layout().rowCount());
        // In a later state of the copy, new equal rows could take the place of lost ones.
        var _ = beginScan(copy);
      }
      Tasks.runAll(List.of(source, copy), 2, this::runLane);
      SideException cause = failure.get();
      if (cause != null) {
        throw cause;
      }
      matcher.finishMatching();
      Long2ObjectMap<RowMatcher.UnmatchedRow> rowsByKey = new Long2ObjectLinkedOpenHashMap<>();
      boolean hasAllKeys =
          matcher
              .streamRows()
              .allMatch(
                  row -> {
                    rowsByKey.merge(
                        row.keyHash(), row, (first, next) -> next.surplus() < 0 ? next : first);
                    return rowsByKey.size() < MAX_DIFFERING_KEY_COUNT;
                  });
      return new Result(
          isTruncated ? OptionalLong.empty() : OptionalLong.of(source.rowCount.get()),
          hasAllKeys && !isTruncated,
          List.copyOf(rowsByKey.values()),
          matcher.listMatchedHandles(),
          hasAllKeys && !isTruncated && !request.layout().keyNames().isEmpty()
              ? findUnindexedKey(rowsByKey)
              : Optional.empty(),
          findEqualRows(watermark));
    } finally {
      Stream.of(source.scan, copy.scan).filter(Objects::nonNull).forEach(RowHashReader.Scan::close);
    }
  }

  private Optional<RepeatedRows> findEqualRows(OptionalLong watermark) throws SideException {
    return repeatedRows == null
            || repeatedRows.isEmpty()
            || watermark.orElseThrow() >= source.side.readPosition(request.shard()).orElseThrow()
        ? Optional.empty()
        : Optional.of(repeatedRows);
  }

  private RowHashReader.Scan beginScan(Lane lane) throws SideException {
    RowHashReader.Scan scan = lane.side.runRead(reader -> reader.beginScan(request));
    lane.scan = scan;
    return scan;
  }

  private void runLane(Lane lane) throws InterruptedException {
    try {
      RowHashReader.Scan begun = lane.scan;
      RowHashReader.Scan scan = begun == null ? beginScan(lane) : begun;
      Tasks.runAll(Collections.nCopies(threadCount, lane), threadCount, _ -> runSteps(lane, scan));
    } catch (SideException e) {
      failure.compareAndSet(null, e);
    }
  }

  private void runSteps(Lane lane, RowHashReader.Scan scan) throws InterruptedException {
    Lane other = lane.side.isSource() ? copy : source;
    RowMatcher.Input input = matcher.new Input(lane.side.isSource());
    RepeatedRows repeated = lane.side.isSource() ? repeatedRows : null;
    RowHashReader.RowConsumer consumer =
        repeated == null
            ? input
            : (row, handleLength, keyHash, rowHash) -> {
              repeated.acceptRow(row, handleLength, keyHash, rowHash);
              input.acceptRow(row, handleLength, keyHash, rowHash);
            };
    try {
      while (failure.get() == null && !isTruncated) {
        if (lane.rowCount.get() - other.rowCount.get() > maxLeadRowCount
            && other.runningThreadCount.get() > 0) {
          Thread.sleep(1);
          continue;
        }
        long byteCount = lane.side.runRead(_ -> lane.side.runStep(scan, consumer));
        if (byteCount < 0) {
          return;
        }
        lane.rowCount.addAndGet(input.flushRows());
        byteListener.accept(lane.side.isSource() ? byteCount : 0);
        if (matcher.getUnmatchedByteCount() > VerifySettings.computeMaxUnmatchedByteCount()) {
          isTruncated = true;
        }
      }
    } catch (SideException e) {
      failure.compareAndSet(null, e);
    } finally {
      lane.runningThreadCount.decrementAndGet();
    }
  }

  /**
   * Every later read of these keys is a lookup, so each index must find just the unmatched rows, at
   * most one for a key. If it also finds a matched one, the other store has the key twice.
   */
  private Optional<UnindexedKey> findUnindexedKey(Long2ObjectMap<RowMatcher.UnmatchedRow> rowsByKey)
      throws SideException {
    List<byte[]> handles =
        rowsByKey.values().stream().map(RowMatcher.UnmatchedRow::keyHandle).toList();
    for (Lane lane : List.of(copy, source)) {
      RowHashReader.Scan lookup = requireNonNull(lane.scan).lookUpKeys(handles).orElse(null);
      if (lookup == null) {
        continue;
      }
      boolean isSource = lane.side.isSource();
      Long2LongOpenHashMap foundHashes =
          lane.side.runRead(_ -> lane.side.readHashes(lookup, rowsByKey.keySet(), false));
      for (RowMatcher.UnmatchedRow row :
          matcher.streamRows().filter(each -> each.surplus() > 0 == isSource).toList()) {
        if (Math.abs(row.surplus()) > 1
            || foundHashes.remove(row.keyHash()) != Side.markPresent(row.rowHash())) {
          return Optional.of(new UnindexedKey(isSource, row.keyHandle()));
        }
      }
      if (!foundHashes.isEmpty()) {
        return Optional.of(
            new UnindexedKey(
                !isSource, rowsByKey.get(foundHashes.keySet().iterator().nextLong()).keyHandle()));
      }
    }
    return Optional.empty();
  }
}
