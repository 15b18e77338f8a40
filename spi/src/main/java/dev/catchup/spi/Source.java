package dev.catchup.spi;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** A configured source store. Thread-safe. */
public interface Source extends Checkable {
  /**
   * The point after which a reader continues.
   *
   * @param position every entry at or below it has been delivered
   * @param token what {@link SourceSink#markSynchronized} received with {@code position}
   */
  record ResumePoint(String historyId, long position, String token) {}

  /**
   * Opens a reader that leaves nothing in the store once it is closed.
   *
   * @param readerName identifies the reader in the cluster, and is the same after a restart
   * @param resumePoints by shard. A shard without one, or whose point no longer fits the store,
   *     starts with {@link SourceSink#beginHistory}
   */
  SourceReader openReader(
      String readerName, Set<Integer> shards, Map<Integer, ResumePoint> resumePoints)
      throws IOException;

  /**
   * Returns this source for one of {@code agentCount} source agents, which share the {@link
   * ReadBudget} of each server. All readers of the result share that agent's part.
   */
  default Source divideReadBudget(int agentCount) {
    return this;
  }

  /**
   * Returns this source for a cluster in which a table holds whole documents. If they have no
   * schema, its readers must state the members that they have seen as one.
   */
  default Source withColumns() {
    return this;
  }

  /**
   * Returns whether a key's entry overwrites its earlier entries in other shards, as in a topic
   * that has gained partitions. Otherwise a record leaves a shard only by a delete there.
   */
  default boolean overwritesKeysAcrossShards() {
    return false;
  }

  /**
   * Reads the commit times of a few entries of such a source, in milliseconds by position. It omits
   * those that it no longer has.
   */
  default Map<Long, Long> readCommitTimes(int shard, SortedSet<Long> positions) throws IOException {
    return Map.of();
  }

  /**
   * Reads the keys of a few records of such a source, by position, if a truncation in another shard
   * can share their positions; see {@link SourceSink#markForeignDeletion}.
   */
  default Map<Long, byte[]> readRecordKeys(int shard, SortedSet<Long> positions)
      throws IOException {
    return Map.of();
  }

  /**
   * Returns the shard that has the truncation at the head of {@code shard}, if that head is a
   * position that no applier can claim yet; see {@link SourceSink#markForeignDeletion}.
   *
   * @param heads returns the last synchronized point of a shard
   */
  default OptionalInt findTruncationOrigin(int shard, IntFunction<Optional<ResumePoint>> heads) {
    return OptionalInt.empty();
  }

  /**
   * Reads one record for an operator, within a few seconds and without changing the store.
   *
   * @param key as {@link SourceSink#appendEntry} received it
   * @param position of the key's latest entry. A store that reads by key may return a later version
   * @return the document as {@link SourceSink#appendEntry} receives it; empty if there is none
   */
  default Optional<byte[]> readDocument(int shard, byte[] key, long position) throws IOException {
    throw new IOException("the source's connector cannot read single records");
  }

  /**
   * Reads the other forms in which an intact copy may hold the entry at {@code position}. The agent
   * asks for a few of the records that differ. A view that holds one of these forms is a {@code
   * configuration_mismatch}, and gets no finding.
   *
   * @param hasJsonColumns whether the copies are tables, which can tell JSON from its text
   */
  default List<AlternativeDocument> readAlternativeDocuments(
      int shard, long position, boolean hasJsonColumns) throws IOException {
    return List.of();
  }

  /**
   * Converts a key that an operator typed to the bytes that {@link SourceSink#appendEntry} receives
   * for it, such as a UUID to lower case. May contact the store for the types of the key.
   *
   * @throws InvalidKeyException if no record of this source can have that key
   */
  default byte[] normalizeKey(String typedKey) throws IOException {
    return typedKey.getBytes(StandardCharsets.UTF_8);
  }

  /**
   * Like {@link #normalizeKey(String)}, for a source whose shards may have different key types.
   *
   * @return the key in each of {@code shards} that can have it
   */
  default Map<Integer, byte[]> normalizeKey(Set<Integer> shards, String typedKey)
      throws IOException {
    byte[] key = normalizeKey(typedKey);
    return shards.stream().collect(Collectors.toMap(shard -> shard, _ -> key));
  }

  /**
   * Returns whether {@link #normalizeKey(Set, String)} may differ between shards. It is then also
   * called for a key that some shard has as typed.
   */
  default boolean hasKeyTypePerShard() {
    return false;
  }

  /**
   * Splits keys into the columns that they were made of, for a repair script. May contact the store
   * for the names of the columns.
   *
   * @return for each key, the text of each column by name, in order; empty if the key has no
   *     columns
   */
  default List<Map<String, String>> splitKeys(List<String> keys) throws IOException {
    return Collections.nCopies(keys.size(), Map.of());
  }

  /** Like {@link #splitKeys(List)}, for a source whose shards may have different key columns. */
  default List<Map<String, String>> splitKeys(int shard, List<String> keys) throws IOException {
    return splitKeys(keys);
  }

  /**
   * Opens the reader of a source agent, with the parameters of {@link #openReader}. It may make the
   * store retain its log above the last {@link SourceReader#acknowledge}, also while it is closed.
   */
  default SourceReader openDurableReader(
      String readerName, Set<Integer> shards, Map<Integer, ResumePoint> resumePoints)
      throws IOException {
    return openReader(readerName, shards, resumePoints);
  }

  /**
   * Opens a reader that delivers {@code shards} from their start, for a new projection. It may use
   * the resources of the reader from {@link #openDurableReader}, which runs on another thread.
   */
  default SourceReader openBackfillReader(String readerName, Set<Integer> shards)
      throws IOException {
    return openReader(readerName, shards, Map.of());
  }

  /**
   * Returns whether the readers that stated two points of one shard give a record the same
   * document, so that the entries of one may continue the history of the other.
   */
  default boolean hasSameDocumentForm(ResumePoint first, ResumePoint second) {
    return true;
  }

  /**
   * Frees what the store keeps for a closed reader from {@link #openDurableReader}.
   *
   * @return what was dropped, for the operator; empty if the store kept nothing
   */
  default Optional<String> dropDurableReader(String readerName) throws IOException {
    return Optional.empty();
  }

  /**
   * Bounds what the store keeps for a durable reader. An agent calls this every few seconds,
   * whether the reader is open or not.
   *
   * @return one line that identifies what the store keeps for the reader under the present options;
   *     empty if the store keeps nothing for readers, or the reader still needs a former resource
   */
  default Optional<String> maintainDurableReader(String readerName) throws IOException {
    return Optional.empty();
  }

  /**
   * Frees what {@link #maintainDurableReader} identified, maybe under other options. Fails while it
   * is in use.
   *
   * @return false if it belongs to another store
   */
  default boolean dropDurableResource(String resourceId) throws IOException {
    return false;
  }

  /**
   * Takes the credentials of {@code reloaded} for later connections, also those of open readers,
   * which then need not be replaced. A source may also take options that only pace its reads.
   *
   * @return false, and changes nothing, if {@code reloaded} differs in more than that
   */
  default boolean adoptCredentials(Source reloaded) {
    return false;
  }
}
