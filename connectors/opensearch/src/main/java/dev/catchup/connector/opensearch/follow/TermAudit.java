package dev.catchup.connector.opensearch.follow;

import dev.catchup.connector.opensearch.search.DocumentSize;
import dev.catchup.connector.opensearch.search.ReplicaSnapshot;
import dev.catchup.connector.opensearch.search.SeqNoRange;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Decides which documents of one replica have their terms checked, which costs about eight times as
 * much as reading them. See journal/opensearch-terms.md.
 */
final class TermAudit {
  /** What is known of the documents that the replica held at its first read. */
  enum State {
    /** A sample and a step of the {@link TermRotation} are checked after each scrub. */
    TRUSTED,
    /** An earlier analyzer may have written some. They are checked in steps, between rounds. */
    UNVERIFIED,
    /** An earlier analyzer has written some. All are checked before the next verdict. */
    OUTDATED
  }

  /** The documents that remain to be checked. */
  record Progress(State state, SeqNoRange range) {
    Progress(State state) {
      this(state, SeqNoRange.ALL);
    }
  }

  private static final int MAX_SAMPLE_SIZE = 50;
  private static final long SAMPLE_BYTE_COUNT = 1 << 20;
  private static final long BACKGROUND_STEP_BYTE_COUNT = 128 << 10;
  private static final long FULL_STEP_BYTE_COUNT = 16 << 20;

  private final DocumentTable table;
  private final Consumer<String> defectConsumer;
  private volatile boolean needsSample = true;
  private final AtomicBoolean needsFullCheck = new AtomicBoolean();
  private Progress progress = new Progress(State.TRUSTED);

  /** Passes the ID of each document that lacks a term to {@code defectConsumer}. */
  TermAudit(DocumentTable table, Consumer<String> defectConsumer) {
    this.table = table;
    this.defectConsumer = defectConsumer;
  }

  /** Thread-safe. */
  void requestSample() {
    needsSample = true;
  }

  /** Thread-safe. */
  void requestFullCheck() {
    needsFullCheck.set(true);
  }

  Progress getProgress() {
    return needsFullCheck.get() ? new Progress(State.OUTDATED) : progress;
  }

  void setProgress(Progress newProgress) {
    progress = newProgress;
  }

  boolean isComplete() {
    return progress.state() == State.TRUSTED;
  }

  static int computeSampleSize(DocumentTable table) {
    long affordableCount =
        SAMPLE_BYTE_COUNT * table.getSummary().documentCount() / (table.getByteCount() + 1);
    return Math.clamp(affordableCount, 1, MAX_SAMPLE_SIZE);
  }

  /** Runs the checks that a verdict must wait for. Continues after a failure. */
  void runRequiredChecks(ReplicaSnapshot snapshot) throws IOException {
    if (needsFullCheck.getAndSet(false)) {
      progress = new Progress(State.OUTDATED);
    }
    if (needsSample && progress.state() != State.OUTDATED) {
      snapshot.checkTerms(
          table.sampleIntactDocuments(computeSampleSize(table)),
          _ -> progress = new Progress(State.OUTDATED));
    }
    needsSample = false;
    while (progress.state() == State.OUTDATED) {
      checkNextDocuments(snapshot, FULL_STEP_BYTE_COUNT);
    }
  }

  void runBackgroundStep(ReplicaSnapshot snapshot) throws IOException {
    checkNextDocuments(snapshot, BACKGROUND_STEP_BYTE_COUNT);
    runRequiredChecks(snapshot);
  }

  private void checkNextDocuments(ReplicaSnapshot snapshot, long maxByteCount) throws IOException {
    // The present analyzers write all later documents.
    SeqNoRange range = progress.range().limitEnd(table.getLastSeqNo() + 1);
    long end = range.end();
    List<DocumentSize> documents = table.listDocuments(range, maxByteCount);
    snapshot.checkTerms(
        documents,
        id -> {
          progress = new Progress(State.OUTDATED, progress.range());
          defectConsumer.accept(id);
        });
    long next = documents.isEmpty() ? end : documents.getLast().seqNo() + 1;
    progress =
        new Progress(next == end ? State.TRUSTED : progress.state(), new SeqNoRange(next, end));
  }
}
