package dev.catchup.projection;

/**
 * Receives the projections of one document. Each projection gets its rows, or one rejection, or no
 * call at all if the document yields no row.
 */
public interface RowSink {
  void acceptRow(int projectionIndex, long rowHash);

  /** Reports that a projection is undefined. {@code cause} never quotes document contents. */
  void rejectDocument(int projectionIndex, String cause);
}
