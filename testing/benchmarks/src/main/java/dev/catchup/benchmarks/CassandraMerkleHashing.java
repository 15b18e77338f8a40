package dev.catchup.benchmarks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.Clustering;
import org.apache.cassandra.db.Digest;
import org.apache.cassandra.db.marshal.BytesType;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.rows.BTreeRow;
import org.apache.cassandra.db.rows.BufferCell;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterators;
import org.apache.cassandra.dht.IPartitioner;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.dht.Range;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.utils.MerkleTree;
import org.apache.cassandra.utils.MerkleTrees;

/**
 * The loop of Cassandra's {@code Validator.add}, with Cassandra's own classes, over single-row
 * partitions on the heap. A real validation also reads, decompresses and merges SSTables.
 */
final class CassandraMerkleHashing {
  private static final IPartitioner PARTITIONER = Murmur3Partitioner.instance;
  private static final int LEAF_COUNT = 1 << 15;

  private CassandraMerkleHashing() {}

  /** Returns the rows per CPU second, after checking that the tree locates a missing row. */
  static double measureRate(Workload workload) {
    DatabaseDescriptor.clientInitialization();
    List<PartitionUpdate> partitions = createPartitions(workload);
    double rate = Measurements.measureRate(partitions.size(), () -> buildTree(partitions));
    List<Range<Token>> difference =
        MerkleTrees.difference(
            buildTree(partitions), buildTree(partitions.subList(1, partitions.size())));
    Measurements.checkResult(
        difference.size() == 1
            && difference.getFirst().contains(partitions.getFirst().partitionKey().getToken()),
        difference);
    return rate;
  }

  /** Allocates the partitions in token order, so that the timed loop reads memory sequentially. */
  private static List<PartitionUpdate> createPartitions(Workload workload) {
    TableMetadata table =
        TableMetadata.builder("benchmark", "documents")
            .id(TableId.fromUUID(new UUID(0, 1)))
            .partitioner(PARTITIONER)
            .addPartitionKeyColumn("id", BytesType.instance)
            .addRegularColumn("body", BytesType.instance)
            .build();
    return IntStream.range(0, workload.recordsPerShard)
        .mapToObj(key -> ByteBuffer.wrap(("doc-" + key).getBytes(US_ASCII)))
        .map(PARTITIONER::decorateKey)
        .sorted(Comparator.naturalOrder())
        .map(
            key ->
                PartitionUpdate.singleRowUpdate(
                    table,
                    PARTITIONER.decorateKey(ByteBuffer.wrap(key.getKey().array().clone())),
                    BTreeRow.singleCellRow(
                        Clustering.EMPTY,
                        BufferCell.live(
                            table.regularColumns().getSimple(0),
                            1,
                            ByteBuffer.wrap(workload.getDocument(key.hashCode()))))))
        .toList();
  }

  private static MerkleTrees buildTree(List<PartitionUpdate> partitions) {
    MerkleTrees trees = new MerkleTrees(PARTITIONER);
    Token minimum = PARTITIONER.getMinimumToken();
    trees.addMerkleTree(LEAF_COUNT, new Range<>(minimum, minimum));
    trees.init();
    Iterator<MerkleTree.TreeRange> ranges = trees.rangeIterator();
    MerkleTree.TreeRange range = ranges.next();
    for (PartitionUpdate partition : partitions) {
      Token token = partition.partitionKey().getToken();
      while (!range.contains(token)) {
        range = ranges.next();
      }
      Digest digest = Digest.forValidator();
      try (UnfilteredRowIterator rows = partition.unfilteredIterator()) {
        UnfilteredRowIterators.digest(rows, digest, MessagingService.VERSION_50);
      }
      range.addHash(new MerkleTree.RowHash(token, digest.digest(), digest.inputBytes()));
    }
    return trees;
  }
}
