package dev.catchup.connector.opensearch.follow;

import dev.catchup.connector.opensearch.http.RestClient;
import dev.catchup.connector.opensearch.metadata.ReplicaStats;
import dev.catchup.connector.opensearch.proto.ReplicaHeader;
import dev.catchup.connector.opensearch.proto.ShardHeader;
import dev.catchup.connector.opensearch.search.SeqNoRange;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.copy.RowCells;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * The checkpoint of an {@link IndexReader}.
 *
 * @param shardsByHistoryId the followers' state
 */
public record SavedIndex(Map<String, SavedShard> shardsByHistoryId) {
  /**
   * One index shard.
   *
   * @param emittedRows what the sink holds under the pending row IDs; under any other, it holds the
   *     row on which all replicas agree
   */
  record SavedShard(
      List<SavedReplica> replicas,
      Set<KeyId> pendingRowIds,
      List<Row> emittedRows,
      List<ReplicaMerger.Divergence> divergences,
      String analysis,
      boolean mayHaveEarlierTerms) {}

  /** One replica, as of its last read. */
  record SavedReplica(
      ReplicaStats stats,
      TermAudit.Progress termProgress,
      TermRotation.Cursor termCursor,
      boolean isRetired,
      long highestSeqNo,
      Set<Long> definitionHashes,
      List<Row> rows) {}

  private interface Encoder<T> {
    void writeValue(DataOutput output, T value) throws IOException;
  }

  private interface Decoder<T> {
    T readValue(DataInput input) throws IOException;
  }

  private static final int FORMAT_VERSION = 5;

  public static SavedIndex readIndex(DataInput input) throws IOException {
    int version = input.readInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "the checkpoint has version %d instead of %d".formatted(version, FORMAT_VERSION));
    }
    Map<String, SavedShard> shards = new HashMap<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      byte[] bytes = new byte[input.readInt()];
      input.readFully(bytes);
      ShardHeader header = ShardHeader.parseFrom(bytes);
      List<SavedReplica> replicas = new ArrayList<>();
      for (ReplicaHeader replica : header.getReplicasList()) {
        replicas.add(decodeReplica(replica, readList(input, SavedIndex::readRow)));
      }
      shards.put(
          header.getHistoryId(),
          new SavedShard(
              replicas,
              Set.copyOf(readList(input, SavedIndex::readKey)),
              readList(input, SavedIndex::readRow),
              readList(input, SavedIndex::readDivergence),
              header.getAnalysis(),
              header.getMayHaveEarlierTerms()));
    }
    return new SavedIndex(shards);
  }

  void writeIndex(DataOutput output) throws IOException {
    output.writeInt(FORMAT_VERSION);
    output.writeInt(shardsByHistoryId.size());
    for (Map.Entry<String, SavedShard> entry : shardsByHistoryId.entrySet()) {
      SavedShard shard = entry.getValue();
      byte[] header =
          ShardHeader.newBuilder()
              .setHistoryId(entry.getKey())
              .setAnalysis(shard.analysis())
              .setMayHaveEarlierTerms(shard.mayHaveEarlierTerms())
              .addAllReplicas(shard.replicas().stream().map(SavedIndex::encodeReplica).toList())
              .build()
              .toByteArray();
      output.writeInt(header.length);
      output.write(header);
      for (SavedReplica replica : shard.replicas()) {
        writeList(output, replica.rows(), SavedIndex::writeRow);
      }
      writeList(output, shard.pendingRowIds(), SavedIndex::writeKey);
      writeList(output, shard.emittedRows(), SavedIndex::writeRow);
      writeList(output, shard.divergences(), SavedIndex::writeDivergence);
    }
  }

  private static void writeDivergence(DataOutput output, ReplicaMerger.Divergence divergence)
      throws IOException {
    writeRow(output, divergence.damagedRow());
    output.writeLong(divergence.newestSeqNo());
    output.writeInt(divergence.replicaCount());
  }

  private static ReplicaMerger.Divergence readDivergence(DataInput input) throws IOException {
    return new ReplicaMerger.Divergence(readRow(input), input.readLong(), input.readInt());
  }

  private static ReplicaHeader encodeReplica(SavedReplica replica) {
    return ReplicaHeader.newBuilder()
        .setStats(RestClient.JSON.writeValueAsString(replica.stats()))
        .setIsRetired(replica.isRetired())
        .setHighestSeqNo(replica.highestSeqNo())
        .addAllDefinitionHashes(replica.definitionHashes())
        .setTermState(replica.termProgress().state().name())
        .setTermStartSeqNo(replica.termProgress().range().start())
        .setTermEndSeqNo(replica.termProgress().range().end())
        .setRotationStartSeqNo(replica.termCursor().range().start())
        .setRotationEndSeqNo(replica.termCursor().range().end())
        .setRotationPassEndMillis(replica.termCursor().lastPassEndMillis())
        .build();
  }

  private static SavedReplica decodeReplica(ReplicaHeader header, List<Row> rows)
      throws IOException {
    try {
      return new SavedReplica(
          RestClient.JSON.readValue(header.getStats(), ReplicaStats.class),
          new TermAudit.Progress(
              TermAudit.State.valueOf(header.getTermState()),
              new SeqNoRange(header.getTermStartSeqNo(), header.getTermEndSeqNo())),
          new TermRotation.Cursor(
              header.hasRotationEndSeqNo()
                  ? new SeqNoRange(header.getRotationStartSeqNo(), header.getRotationEndSeqNo())
                  : SeqNoRange.ALL,
              header.getRotationPassEndMillis()),
          header.getIsRetired(),
          header.getHighestSeqNo(),
          Set.copyOf(header.getDefinitionHashesList()),
          rows);
    } catch (JacksonException | IllegalArgumentException e) {
      throw new IOException("the checkpoint has an invalid replica", e);
    }
  }

  private static void writeRow(DataOutput output, Row row) throws IOException {
    output.writeLong(row.seqNo());
    writeKey(output, row.rowId());
    writeKey(output, row.key());
    output.writeInt(row.sourceShard());
    output.writeLong(row.position());
    output.writeLong(row.contentHash());
    writeCells(output, row.cells());
    output.writeBoolean(row.isDamaged());
    output.writeBoolean(row.mismatch() != null);
    if (row.mismatch() != null) {
      output.writeUTF(row.mismatch());
    }
    output.writeLong(row.checksum());
    output.writeInt(row.byteCount());
  }

  private static Row readRow(DataInput input) throws IOException {
    return new Row(
        input.readLong(),
        readKey(input),
        readKey(input),
        input.readInt(),
        input.readLong(),
        input.readLong(),
        readCells(input),
        input.readBoolean(),
        input.readBoolean() ? input.readUTF().intern() : null,
        input.readLong(),
        input.readInt());
  }

  private static void writeCells(DataOutput output, @Nullable RowCells cells) throws IOException {
    output.writeBoolean(cells != null);
    if (cells != null) {
      cells.writeTo(output);
    }
  }

  private static @Nullable RowCells readCells(DataInput input) throws IOException {
    return input.readBoolean() ? RowCells.readFrom(input) : null;
  }

  private static void writeKey(DataOutput output, KeyId key) throws IOException {
    output.writeLong(key.high());
    output.writeLong(key.low());
  }

  private static KeyId readKey(DataInput input) throws IOException {
    return new KeyId(input.readLong(), input.readLong());
  }

  private static <T> void writeList(DataOutput output, Collection<T> values, Encoder<T> encoder)
      throws IOException {
    output.writeInt(values.size());
    for (T value : values) {
      encoder.writeValue(output, value);
    }
  }

  private static <T> List<T> readList(DataInput input, Decoder<T> decoder) throws IOException {
    List<T> values = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      values.add(decoder.readValue(input));
    }
    return values;
  }
}
