package dev.catchup.agent.verify;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.catchup.config.ViewConfig;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.verdict.Status;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.verify.KeySubset;
import dev.catchup.spi.verify.RowHashReader;
import dev.catchup.spi.verify.TableLayout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares one table by its row hashes, which proves most keys correct, and leaves the others to an
 * audit. One thread at a time calls {@link #readLayouts}, {@link #scanRows}, and then {@link
 * #runRecheckStep} for as long as {@link #isRechecking}.
 */
final class TableComparison {
  /** Bounds the keys of the audit; a recheck has at most half as many. */
  static final int MAX_KEY_COUNT = 100_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(TableComparison.class);

  static final Problem BEHIND =
      new Problem(
          Reason.UNVERIFIED, "the copy has not reached the source's position within the timeout");

  /** What is known of the table. */
  private sealed interface State {}

  /** The layouts differ, or have not been read; only an audit of every key can tell. */
  private record Incomparable() implements State {}

  private record Unread(TableLayout layout, boolean isOrderable) implements State {}

  /** {@code differingKeys} have had their recheck, and {@code waitingRows} have not. */
  private record Scanned(
      RowHashReader.Request request,
      TableScan.Result scan,
      Iterator<List<RowMatcher.UnmatchedRow>> waitingRows,
      List<KeyRecheck.Key> differingKeys)
      implements State {}

  private final ViewConfig view;
  private final ShardId shard;
  private final Side source;
  private final Side copy;
  private final VerifySettings settings;
  private final VerifyProgress progress;
  private State state = new Incomparable();
  private @Nullable KeyRecheck recheck;
  private @Nullable EqualRowCheck equalRowCheck;
  private @Nullable TableResult result;
  private boolean needsEveryKey;

  TableComparison(
      ViewConfig view,
      ShardId shard,
      Side source,
      Side copy,
      VerifySettings settings,
      VerifyProgress progress) {
    this.view = view;
    this.shard = shard;
    this.source = source;
    this.copy = copy;
    this.settings = settings;
    this.progress = progress;
  }

  ShardId getShard() {
    return shard;
  }

  /** Returns empty while the table needs an audit. */
  Optional<TableResult> findResult() {
    return Optional.ofNullable(result);
  }

  int countThreads() {
    return state instanceof Unread table ? settings.countThreads(table.layout().byteCount()) : 1;
  }

  void readLayouts() {
    try {
      TableLayout layout = source.runRead(reader -> reader.readLayout(shard));
      TableLayout copyLayout = copy.runRead(reader -> reader.readLayout(shard));
      if (layout.storeId().equals(copyLayout.storeId())) {
        fail(new Problem(Reason.CONFIGURATION_MISMATCH, "the copy is the source's own table"));
      } else if (copyLayout.isComparableWith(layout)) {
        state = new Unread(layout, layout.isOrderable() && copyLayout.isOrderable());
        progress.addTotalBytes(layout.byteCount());
      }
    } catch (SideException e) {
      fail(e.getProblem());
    }
  }

  void scanRows() throws InterruptedException {
    if (!(state instanceof Unread table)) {
      return;
    }
    progress.setActivity("reading " + describeShard(shard));
    boolean isOrdered = table.isOrderable() && settings.needsOrder(table.layout());
    state = new Incomparable();
    // A standby cancels a long transaction that is in the way of its replay, but not a short one.
    if (!tryScan(table, isOrdered) && !isOrdered && table.isOrderable()) {
      tryScan(table, true);
    }
  }

  boolean isScanned() {
    return state instanceof Scanned;
  }

  boolean isRechecking() {
    return recheck != null || equalRowCheck != null;
  }

  int countRecheckedKeys() {
    return recheck == null ? 0 : recheck.getKeys().size();
  }

  void runRecheckStep() {
    Scanned table = (Scanned) state;
    if (equalRowCheck != null) {
      checkEqualRows(table, equalRowCheck);
      return;
    }
    KeyRecheck current = requireNonNull(recheck);
    Optional<KeyRecheck.Outcome> outcome;
    try {
      outcome = current.runStep();
    } catch (SideException e) {
      table.differingKeys().addAll(current.getKeys());
      finish(table, Status.UNKNOWN, e.getProblem());
      return;
    }
    if (outcome.isEmpty()) {
      return;
    }
    table.differingKeys().addAll(current.getKeys());
    needsEveryKey |= current.needsFullAudit();
    switch (outcome.get()) {
      case MATCHED, CLAIMED -> continueRecheck(table);
      case BEHIND -> finish(table, Status.LAGGING, BEHIND);
      case UNCLAIMED ->
          finish(
              table,
              Status.UNKNOWN,
              new Problem(
                  Reason.RECORD_OVERDUE,
                  "rows differ, but the copy has no watermark, so they may only be late"));
    }
  }

  /** Returns empty if the audit must read every key. */
  Optional<KeySubset> findSubset() {
    if (!(state instanceof Scanned table)
        || table.request().layout().keyNames().isEmpty()
        || needsEveryKey) {
      return Optional.empty();
    }
    // An audit in which no record matches suspects its configuration.
    List<Optional<String>> names =
        Stream.concat(
                table.differingKeys().stream().map(key -> key.handle),
                table.scan().matchedHandles().stream())
            .map(handle -> findKeyName(table, handle))
            .toList();
    return names.stream().allMatch(Optional::isPresent)
        ? Optional.of(
            new KeySubset(
                table.request().layout().keyNames(),
                names.stream().map(Optional::orElseThrow).collect(Collectors.toSet())))
        : Optional.empty();
  }

  /**
   * Returns whether the table needs another audit, of every key. That is so if too many keys
   * differed to list them, and the listed ones are correct, as for equal values in another
   * spelling.
   */
  boolean widenAudit(TableResult audited) {
    boolean isWidened =
        state instanceof Scanned table
            && audited.status() == Status.CAUGHT_UP
            && hasOmittedKeys(table);
    needsEveryKey |= isWidened;
    return isWidened;
  }

  /** Returns the result of the table, given that of its last audit. */
  TableResult completeResult(TableResult audited) {
    if (!(state instanceof Scanned table)) {
      return audited;
    }
    List<String> generatedNames = table.request().layout().generatedNames();
    if (audited.status() == Status.CAUGHT_UP
        && !generatedNames.isEmpty()
        && table.differingKeys().stream().anyMatch(KeyRecheck.Key::isResting)) {
      return createResult(
          table,
          Status.UNKNOWN,
          new Problem(
              Reason.UNVERIFIED,
              "rows differ, but not in what the source's log has, which may omit the generated columns %s; compare those"
                  .formatted(generatedNames)));
    }
    if (audited.status() == Status.UNKNOWN && audited.keys().isEmpty()) {
      return createResult(table, Status.UNKNOWN, audited.problem());
    }
    return new TableResult(
        view.name(),
        shard,
        audited.status(),
        audited.problem(),
        table.scan().rowCount(),
        audited.keys(),
        audited.isComplete() && !hasOmittedKeys(table));
  }

  private boolean hasOmittedKeys(Scanned table) {
    return !isComplete(table) && findSubset().isPresent();
  }

  static String describeShard(ShardId shard) {
    return shard.hasNamedTable() ? shard.table() : shard.describeShard();
  }

  /** Returns false after a failure that another kind of scan may avoid. */
  private boolean tryScan(Unread table, boolean isOrdered) throws InterruptedException {
    TableLayout layout = table.layout();
    RowHashReader.Request request =
        new RowHashReader.Request(shard, layout, null, isOrdered, settings.getStepByteCount());
    AtomicLong unreadByteCount = new AtomicLong(layout.byteCount());
    TableScan scan =
        new TableScan(
            source,
            copy,
            request,
            isOrdered ? 1 : settings.countThreads(layout.byteCount()),
            byteCount ->
                progress.addReadBytes(
                    Math.clamp(unreadByteCount.getAndAdd(-byteCount), 0, byteCount)));
    try {
      TableScan.Result found = scan.compareRows();
      progress.addReadBytes(Math.max(0, unreadByteCount.get()));
      Scanned scanned =
          new Scanned(
              request,
              found,
              Lists.partition(found.differingKeys(), MAX_KEY_COUNT / 2).iterator(),
              new ArrayList<>());
      state = scanned;
      found
          .unindexedKey()
          .ifPresentOrElse(
              key -> fail(describeUnindexedKey(scanned, key)), () -> continueRecheck(scanned));
      return true;
    } catch (SideException e) {
      LOGGER.info("Cannot compare the row hashes of {}: {}", describeShard(shard), e.getMessage());
      progress.addReadBytes(Math.max(0, unreadByteCount.get()) - layout.byteCount());
      if (e.getProblem().reason() == Reason.CONFIGURATION_MISMATCH) {
        fail(e.getProblem());
      }
      return result != null;
    }
  }

  private Problem describeUnindexedKey(Scanned table, TableScan.UnindexedKey key) {
    return new Problem(
        key.isInSource() ? Reason.SOURCE_UNREACHABLE : Reason.COPY_UNREADABLE,
        "the %s has several rows with the key %s, or one that its index lacks; remove any wrong row, and rebuild the index"
            .formatted(
                (key.isInSource() ? source : copy).getName(),
                findKeyName(table, key.keyHandle()).orElse("")));
  }

  private void continueRecheck(Scanned table) {
    recheck = null;
    if (table.waitingRows().hasNext() && table.differingKeys().size() < MAX_KEY_COUNT / 2) {
      recheck =
          new KeyRecheck(
              source,
              copy,
              table.request(),
              table.waitingRows().next(),
              settings.timeout(),
              view.maxLag());
    } else if (table.differingKeys().isEmpty() && !needsEveryKey) {
      Optional<RepeatedRows> equalRows = table.scan().equalRows();
      if (!isComplete(table)) {
        result = createIncompleteResult(table);
      } else if (equalRows.isPresent()) {
        equalRowCheck =
            new EqualRowCheck(source, copy, table.request(), equalRows.get(), settings.timeout());
      } else {
        result = createResult(table, Status.CAUGHT_UP, null);
      }
    }
  }

  private void checkEqualRows(Scanned table, EqualRowCheck check) {
    try {
      check
          .runStep()
          .ifPresent(
              outcome -> {
                switch (outcome) {
                  case AT_REST -> finish(table, Status.CAUGHT_UP, null);
                  case BEHIND -> finish(table, Status.LAGGING, BEHIND);
                  case WRITTEN -> equalRowCheck = null; // Without a result, the audit follows.
                }
              });
    } catch (SideException e) {
      finish(table, Status.UNKNOWN, e.getProblem());
    }
  }

  private void fail(Problem problem) {
    result = TableResult.createUnknown(view.name(), shard, problem);
  }

  private void finish(Scanned table, Status status, @Nullable Problem problem) {
    recheck = null;
    equalRowCheck = null;
    result = createResult(table, status, problem);
  }

  private TableResult createIncompleteResult(Scanned table) {
    return new TableResult(
        view.name(),
        shard,
        Status.UNKNOWN,
        new Problem(
            Reason.UNVERIFIED,
            "too many rows differed at once to check them all; verify it again once the copy has caught up"),
        table.scan().rowCount(),
        List.of(),
        false);
  }

  private TableResult createResult(Scanned table, Status status, @Nullable Problem problem) {
    List<TableResult.Key> keys =
        table.differingKeys().stream()
            .map(
                key ->
                    new TableResult.Key(
                        findKeyName(table, key.handle).orElse(null), key.getKind(), false))
            .toList();
    return new TableResult(
        view.name(), shard, status, problem, table.scan().rowCount(), keys, isComplete(table));
  }

  /** Returns empty also for a key that is no valid text. */
  private Optional<String> findKeyName(Scanned table, byte[] handle) {
    try {
      return source.reader().formatKey(table.request().layout(), handle);
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static boolean isComplete(Scanned table) {
    return table.scan().isComplete() && !table.waitingRows().hasNext();
  }
}
