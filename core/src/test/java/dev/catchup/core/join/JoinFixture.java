package dev.catchup.core.join;

import static dev.catchup.core.digest.Fingerprints.ABSENT;
import static dev.catchup.core.join.NodeColumns.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.SourceShard;
import dev.catchup.spi.JoinNode;
import dev.catchup.spi.JoinNode.Kind;
import dev.catchup.spi.JoinTree;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.SplitMix64;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** One table for each node of a tree, and a join of their plain rows by nested loops. */
final class JoinFixture {
  /** {@code childKey} is the join key that all children match. */
  record Row(long joinKey, long cellHash, long childKey) {}

  private static final long CHUNK_BYTE_COUNT = ChangeHistory.computeChunkByteCount(3, 64);

  final JoinTree tree;
  final List<SourceShard> shards = new ArrayList<>();
  final List<Map<Integer, Row>> rows = new ArrayList<>();
  private final ChunkPool pool =
      new ChunkPool(
          () -> Optional.of(Arena.ofAuto().allocate(CHUNK_BYTE_COUNT * Long.BYTES, Long.BYTES)),
          CHUNK_BYTE_COUNT);

  JoinFixture(JoinNode... nodes) {
    tree = new JoinTree(List.of(nodes));
    for (JoinNode _ : nodes) {
      shards.add(new SourceShard("history", 0, 3, pool));
      rows.add(new HashMap<>());
    }
  }

  static JoinNode createNode(String table, int parentIndex, Kind kind, boolean isRequired) {
    return new JoinNode(
        table,
        table,
        parentIndex,
        List.of(),
        List.of(),
        isRequired,
        null,
        kind,
        List.of(),
        List.of());
  }

  static KeyId hashId(int id) {
    return new KeyId(SplitMix64.getOutput(1, id), SplitMix64.getOutput(2, id));
  }

  static long hashKey(int value) {
    return SplitMix64.getOutput(3, value);
  }

  JoinMaintainer createMaintainer(long minPosition) {
    return new JoinMaintainer(
        tree,
        IntStream.range(0, shards.size())
            .mapToObj(node -> new NodeColumns(shards.get(node), 0, NONE, 1, node == 0 ? NONE : 2))
            .toList(),
        minPosition,
        pool);
  }

  /** A null {@code row} deletes. */
  void writeRow(long position, int node, int id, Row row) {
    writeRow(position, node, id, row, position);
  }

  void writeRow(long position, int node, int id, Row row, long commitNanos) {
    rows.get(node).compute(id, (_, _) -> row);
    shards
        .get(node)
        .appendEntry(
            position,
            hashId(id),
            String.valueOf(id).getBytes(UTF_8),
            row == null ? null : new long[] {row.joinKey, row.cellHash, row.childKey},
            commitNanos);
  }

  long computeFingerprint(int id) {
    Row root = rows.getFirst().get(id);
    return root == null || root.joinKey == BaseVersion.NO_KEY
        ? ABSENT
        : joinRow(0, root).stream().mapToLong(Fingerprints::computeRowTerm).sum();
  }

  /** Returns the hash of each stored row, and none if a required child is missing. */
  private List<Long> joinRow(int node, Row row) {
    List<Long> hashes = List.of(row.cellHash);
    for (int child : tree.listChildIndexes(node)) {
      List<Long> matches =
          rows.get(child).values().stream()
              .filter(each -> each.joinKey == row.childKey && each.joinKey != BaseVersion.NO_KEY)
              .flatMap(each -> joinRow(child, each).stream())
              .toList();
      if (matches.isEmpty() && tree.getNode(child).isRequired()) {
        return List.of();
      }
      List<Long> terms =
          tree.getNode(child).kind() == Kind.ROWS
              ? matches
              : List.of(matches.stream().mapToLong(Long::longValue).sum());
      hashes = hashes.stream().flatMap(hash -> terms.stream().map(term -> hash + term)).toList();
    }
    return hashes;
  }
}
