package dev.catchup.agent.sample;

import dev.catchup.projection.RowSink;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that one projection yields for one document. */
final class ExpectedRows implements RowSink {
  private final List<Long> hashes = new ArrayList<>();
  private @Nullable String rejection;

  List<Long> getSortedHashes() {
    return hashes.stream().sorted().toList();
  }

  /** Returns why the projection is undefined for the document, or null. */
  @Nullable String getRejection() {
    return rejection;
  }

  @Override
  public void acceptRow(int projectionIndex, long rowHash) {
    hashes.add(rowHash);
  }

  @Override
  public void rejectDocument(int projectionIndex, String cause) {
    rejection = cause;
  }
}
