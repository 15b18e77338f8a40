package dev.catchup.connector.opensearch.search;

import java.util.List;
import java.util.stream.Collectors;

/** The sequence numbers from {@code start} up to, and excluding, {@code end}. */
public record SeqNoRange(long start, long end) {
  public static final SeqNoRange ALL = new SeqNoRange(0, Long.MAX_VALUE);

  /** The number of live documents in a range, and the sum of their sequence numbers. */
  public record Summary(long documentCount, long seqNoSum) {
    public static final Summary EMPTY = new Summary(0, 0);

    public Summary addSummary(Summary other) {
      return new Summary(documentCount + other.documentCount, seqNoSum + other.seqNoSum);
    }
  }

  public SeqNoRange limitEnd(long maxEnd) {
    return new SeqNoRange(Math.min(start, maxEnd), Math.min(end, maxEnd));
  }

  static String formatQuery(List<SeqNoRange> ranges) {
    return ranges.stream()
        .map(
            range ->
                "{\"range\":{\"_seq_no\":{\"gte\":" + range.start + ",\"lt\":" + range.end + "}}}")
        .collect(Collectors.joining(",", "{\"bool\":{\"should\":[", "]}}"));
  }
}
