package dev.catchup.spi.source;

import dev.catchup.spi.OptionNotes;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.StoreCheck;
import java.io.IOException;
import java.util.Map;
import java.util.Set;

/**
 * A configured source store. Thread-safe. Its capabilities are {@link LogRetention}, {@link
 * DocumentLookup}, {@link CurrentRecordLookup}, {@link AlternativeLookup}, {@link
 * SurplusRowLookup}, {@link RetainedLogLookup}, {@link KeyFormat}, {@link CrossShardLog}, {@link
 * BudgetedSource}, {@link SchemalessSource}, {@link CredentialReload}, {@link StoreCheck} and
 * {@link OptionNotes}.
 */
public interface Source {
  /**
   * Opens a reader that leaves nothing in the store once it is closed.
   *
   * @param readerName identifies the reader in the cluster, and is the same after a restart
   * @param resumePoints a shard without one, or whose point no longer fits the store, starts with
   *     {@link SourceEvent.HistoryStart} or {@link SourceEvent.SnapshotStart}
   */
  SourceReader openReader(
      String readerName, Set<ShardId> shards, Map<ShardId, ResumePoint> resumePoints)
      throws IOException;

  /**
   * Returns whether a key's entry overwrites its earlier entries in other shards, as in a topic
   * that has gained partitions. Otherwise a record leaves a shard only by a delete there.
   */
  boolean overwritesKeysAcrossShards();

  /**
   * Returns whether the readers that stated two points of one shard give a record the same
   * document, so that the entries of one may continue the history of the other.
   */
  boolean hasSameDocumentForm(ResumePoint first, ResumePoint second);
}
