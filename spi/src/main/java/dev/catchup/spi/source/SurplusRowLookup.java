package dev.catchup.spi.source;

import dev.catchup.spi.ShardId;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * A capability of a {@link Source} whose intact copies may have rows that it lacks. The agent asks
 * for a few of those rows. One that is explained is undecidable, and gets no finding.
 */
public interface SurplusRowLookup {
  /**
   * Returns whether a delete may be a marked row, of which nothing says whether a copy keeps it.
   * {@link AlternativeLookup} gives that row.
   */
  boolean mayMarkDeletes();

  /**
   * Lists some of the marked deletes below {@code position} that are the last entries of their keys
   * until then, each with its row. A view that has removed one of those must remove them all.
   */
  List<SourceEntry> listEarlierMarkers(ShardId shard, long position) throws IOException;

  /** Returns the cause and the remedy if the table had rows before its log began. */
  Optional<String> explainUnwrittenKeys(ShardId shard) throws IOException;
}
