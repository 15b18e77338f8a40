package dev.catchup.core.join;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.VersionCursor;
import dev.catchup.spi.JoinNode;
import dev.catchup.spi.JoinTree;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Derives the log of a joined view from the histories of its tables, which share one sequence of
 * positions. The result is a cache: it begins with a snapshot as of the tables' highest floor, and
 * has an entry for each record that a later position reaches. See journal/joined-views-source.md.
 *
 * <p>It works in steps, between which the tables may gain entries and lose old ones. Not
 * thread-safe.
 */
public final class JoinMaintainer implements JoinedRows {
  private static final int BATCH_STEP_COUNT = 32;
  private static final byte[] STORED_KEY_BYTES = {};

  private final JoinTree tree;
  private final List<JoinedTable> tables = new ArrayList<>();
  private final long[] layoutVersions;
  private final RecordJoiner joiner;
  private final AffectedRecords affectedRecords;
  private final SourceShard derived;
  private final long[] fingerprints = new long[1];

  /** The snapshot scans each table for the indexes, and then the root for the records. */
  private int scanIndex;

  private long pageToken;

  /** The derived log is complete through it, once it has its snapshot. */
  private long position;

  /** The position whose entries are being applied; equals {@link #position} between two. */
  private long openPosition;

  private long commitNanos;
  private boolean hasUnknownKey;

  /** The last position that gave the last row without a known join key one, or deleted it. */
  private long exactPosition = Positions.NONE;

  /**
   * Prepares a snapshot. Each table must have been read through the floor of every other.
   *
   * @param columns by node index
   * @param minPosition the snapshot is at least this new; see {@link #findRestartPosition}
   * @param pool for the history of the derived log
   */
  public JoinMaintainer(
      JoinTree tree, List<NodeColumns> columns, long minPosition, ChunkPool pool) {
    this.tree = tree;
    position = Math.max(minPosition, findFloor(columns.stream().map(NodeColumns::table).toList()));
    openPosition = position;
    for (JoinNode node : tree.nodes()) {
      JoinedTable parent = tables.isEmpty() ? null : tables.get(node.parentIndex());
      tables.add(
          new JoinedTable(tables.size(), node, columns.get(tables.size()), parent, position));
    }
    commitNanos = findLatestCommitNanos();
    layoutVersions = tables.stream().mapToLong(table -> table.shard.getLayoutVersion()).toArray();
    joiner = new RecordJoiner(tables, tree);
    affectedRecords = new AffectedRecords(tables);
    SourceShard root = tables.getFirst().shard;
    derived = new SourceShard(root.getHistoryId(), 0, 1, pool);
    derived.getRetention().getForgottenKeys().startRecording();
    if (position != Positions.BEFORE_FIRST) {
      derived.beginSnapshot(position, null);
      new VersionCursor(root).reserveCapacityIn(derived);
    }
  }

  /** Returns the lowest position as of which all of {@code shards} can be read. */
  public static long findFloor(List<SourceShard> shards) {
    return shards.stream().mapToLong(SourceShard::getHistoryFloor).max().orElseThrow();
  }

  /** Returns the derived log, which has one projection. The caller releases its memory. */
  public SourceShard getDerivedShard() {
    return derived;
  }

  /**
   * Returns false once a table has been replaced or rearranged, has dropped an entry that is still
   * needed, or has gained one at a past position. Only {@link #releaseMemory} may then be called.
   */
  public boolean isValid() {
    for (JoinedTable table : tables) {
      long firstEntry =
          table.parent == null ? affectedRecords.getNextRootEntry() : table.getNextEntry();
      if (table.shard.getLayoutVersion() != layoutVersions[table.nodeIndex]
          || table.shard.getHistory().getFirstIndex() > firstEntry
          || table.shard.getHistoryFloor() > openPosition
          || table.getNextPosition() <= position) {
        return false;
      }
    }
    return true;
  }

  public boolean hasSnapshot() {
    return scanIndex > tables.size();
  }

  /**
   * Works towards {@code head}, through which every table has been read, and returns whether the
   * derived log has reached it.
   *
   * @param budget about how many rows this step may read
   */
  public boolean advanceTo(long head, int budget) {
    if (!hasSnapshot()) {
      scanPage(budget);
      return false;
    }
    for (long remaining = budget; remaining > 0; remaining--) {
      JoinedTable next = findNextTable();
      if (next.getNextPosition() == openPosition) {
        commitNanos = next.shard.getCommitNanos(next.getNextEntry());
        next.applyEntry();
        joiner.invalidateValues();
      } else if (affectedRecords.hasNextStep()) {
        long readRowCount = joiner.getReadRowCount();
        updateAffectedRecords(Math.min(remaining, BATCH_STEP_COUNT));
        remaining -= joiner.getReadRowCount() - readRowCount;
      } else {
        closePosition();
        if (next.getNextPosition() > head) {
          position = Math.max(position, head);
          openPosition = position;
          return true;
        }
        openPosition = next.getNextPosition();
      }
    }
    return false;
  }

  /** Describes a row whose join key is unknown, so that any record may be wrong. */
  public Optional<String> describeUnknownKey() {
    return tables.stream()
        .filter(table -> table.getUnknownKeyCount() > 0)
        .map(JoinedTable::describeUnknownKey)
        .findFirst();
  }

  /**
   * Returns {@link Positions#NONE} unless the log may lack entries below some position, because a
   * join key was unknown there. A new maintainer must then begin at that position.
   */
  public long findRestartPosition() {
    return hasUnknownKey ? Positions.NONE : exactPosition;
  }

  /** Drops what precedes the floor of any table, since the cells there cannot be judged. */
  public void trimHistory() {
    long floor = Math.min(getFloor(), position);
    if (hasSnapshot()) {
      derived.trimHistory(commitNanos + Long.MAX_VALUE / 2, floor);
      tables.forEach(table -> table.index.trimChanges(floor));
    }
  }

  /** Frees the indexes. */
  public void releaseMemory() {
    tables.forEach(table -> table.index.releaseMemory());
  }

  @Override
  public JoinTree getTree() {
    return tree;
  }

  @Override
  public long getFloor() {
    long floor = Math.max(derived.getHistoryFloor(), derived.getSnapshotPosition());
    for (JoinedTable table : tables) {
      floor = Math.max(floor, table.shard.getHistoryFloor());
    }
    return floor;
  }

  @Override
  public long getPosition() {
    return position;
  }

  @Override
  public List<BaseVersion> listVersions(int nodeIndex, KeyId row, long fromPosition) {
    return tables.get(nodeIndex).listVersions(row, fromPosition, tables.size());
  }

  @Override
  public long countRows(int nodeIndex, long joinKey) {
    JoinIndex index = tables.get(nodeIndex).index;
    return index.getRowCount(index.findGroup(joinKey));
  }

  @Override
  public long sumCellHashes(int nodeIndex, long joinKey) {
    JoinIndex index = tables.get(nodeIndex).index;
    return index.getHashSum(index.findGroup(joinKey));
  }

  @Override
  public List<KeyId> listRows(int nodeIndex, long joinKey, int maxCount) {
    JoinIndex index = tables.get(nodeIndex).index;
    return listKeys(index.iterateRows(index.findGroup(joinKey)), maxCount);
  }

  @Override
  public List<KeyId> listParents(int nodeIndex, long joinKey, int maxCount) {
    JoinIndex index = tables.get(nodeIndex).index;
    return listKeys(index.iterateParents(index.findGroup(joinKey)), maxCount);
  }

  @Override
  public List<KeyId> listChangedRows(int nodeIndex, long joinKey, long fromPosition, int maxCount) {
    JoinIndex index = tables.get(nodeIndex).index;
    return index.listChangedRows(index.findGroup(joinKey), fromPosition, maxCount);
  }

  @Override
  public long findCountChangeAbove(long fromPosition) {
    long first = Positions.MAX;
    for (JoinedTable table : tables) {
      if (tree.getNode(table.nodeIndex).kind() == JoinNode.Kind.COUNT) {
        first = Math.min(first, table.index.findChangeAbove(fromPosition));
      }
    }
    return first;
  }

  @Override
  public byte @Nullable [] findKeyBytes(int nodeIndex, KeyId row) {
    return tables.get(nodeIndex).shard.findKeyBytes(row);
  }

  long countGroups() {
    return tables.stream().mapToLong(table -> table.index.getGroupCount()).sum();
  }

  private static List<KeyId> listKeys(Iterator<KeyId> keys, int maxCount) {
    List<KeyId> list = new ArrayList<>();
    while (keys.hasNext() && list.size() < maxCount) {
      list.add(keys.next());
    }
    return list;
  }

  private void scanPage(int slotCount) {
    if (scanIndex < tables.size()) {
      pageToken = tables.get(scanIndex).indexPage(pageToken, slotCount);
    } else if (position != Positions.BEFORE_FIRST) {
      JoinedTable root = tables.getFirst();
      VersionCursor version = new VersionCursor(root.shard);
      pageToken =
          version.scanPage(
              pageToken, slotCount, root.getNextEntry(), key -> updateRecord(key, version));
      derived.markCompacted(position);
    }
    scanIndex += pageToken == 0 ? 1 : 0;
    closePosition();
  }

  /** Takes a few records at once, so that their cache misses overlap. */
  private void updateAffectedRecords(long stepCount) {
    List<KeyId> keys = new ArrayList<>();
    for (int count = 0; count < stepCount && affectedRecords.hasNextStep(); count++) {
      KeyId key = affectedRecords.takeStep();
      if (key != null) {
        keys.add(key);
      }
    }
    long[] keyHighs = new long[keys.size()];
    Arrays.setAll(keyHighs, index -> keys.get(index).high());
    derived.prefetchKeys(keyHighs);
    JoinedTable root = tables.getFirst();
    root.prefetchRows(keys, keyHighs);
    keys.forEach(key -> updateRecord(key, root.findRow(key)));
  }

  /** An unchanged fingerprint gets an entry too, since the record's cells have new versions. */
  private void updateRecord(KeyId key, VersionCursor version) {
    boolean isDeleted = version.isDeleted();
    fingerprints[0] = joiner.computeFingerprint(key, version);
    if (!isDeleted || hasSnapshot()) {
      // Reading a name that the derived log already has would cost a cache miss.
      boolean isStored = derived.getLatestVersion(key, 0).isWritten();
      derived.appendEntry(
          openPosition,
          key,
          isStored ? STORED_KEY_BYTES : version.getKeyBytes(),
          isDeleted ? null : fingerprints,
          commitNanos);
    }
    if (fingerprints[0] == Fingerprints.UNDECODABLE) {
      derived.addUndecodableReason(key, 0, joiner.getUndecodableReason());
    }
  }

  private void closePosition() {
    position = openPosition;
    boolean hadUnknownKey = hasUnknownKey;
    hasUnknownKey = false;
    for (JoinedTable table : tables) {
      hasUnknownKey |= table.getUnknownKeyCount() > 0;
    }
    exactPosition = hadUnknownKey && !hasUnknownKey ? position : exactPosition;
  }

  private JoinedTable findNextTable() {
    JoinedTable next = tables.getFirst();
    for (JoinedTable table : tables) {
      next = table.getNextPosition() < next.getNextPosition() ? table : next;
    }
    return next;
  }

  /** Returns a time that is no earlier than any commit through {@link #position}. */
  private long findLatestCommitNanos() {
    return tables.stream()
        .filter(table -> table.getNextEntry() > 0)
        .mapToLong(table -> table.shard.getCommitNanos(table.getNextEntry() - 1))
        .reduce((first, second) -> second - first > 0 ? second : first)
        .orElse(0);
  }
}
