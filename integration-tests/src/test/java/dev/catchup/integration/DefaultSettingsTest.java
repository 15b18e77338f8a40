package dev.catchup.integration;

import static dev.catchup.agent.AgentGroup.isVerifiedTo;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.AgentGroup;
import dev.catchup.core.report.AuditResult;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.document.Field.Store;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.store.FSDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteOptions;

/** The results of real agents for intact stores whose writers are set up as is usual for them. */
class DefaultSettingsTest extends RealStoreTestBase {
  private static final int SHARD = 0;

  @TempDir Path storeDirectory;
  @TempDir Path agentDirectory;

  /** Kafka Streams commits its offsets without flushing a state store. */
  @Test
  void reportsWriteWithoutWalAsLagUntilItsFlush() throws Exception {
    RocksDB.loadLibrary();
    String copy =
        "connector: rocksdb, options: {path: '%s', key_layout: 'd/{shard}/{key}'}"
            .formatted(storeDirectory);
    try (Options options = new Options().setCreateIfMissing(true);
        RocksDB database = RocksDB.open(options, storeDirectory.toString());
        WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
        FlushOptions flushOptions = new FlushOptions();
        Pipeline pipeline = createPipeline(StoreKind.ROCKSDB);
        AgentGroup agents = pipeline.configureAgents(agentDirectory, copy)) {
      String document = "{\"title\": \"a\"}";
      pipeline.commitDocument(SHARD, "key", document);
      database.put(writeOptions, "d/0/key".getBytes(UTF_8), document.getBytes(UTF_8));
      pipeline.commitOffsets(1);
      agents.startAgents();

      AuditResult result =
          agents
              .waitForReport(
                  SHARD,
                  report ->
                      report.result() != null && report.result().progress().lag().millis() > 7000)
              .result();
      assertThat(result.gaps().groups()).isEmpty();
      assertThat(result.problem()).isNull();

      database.flush(flushOptions);
      assertThat(agents.waitForReport(SHARD, isVerifiedTo(0)).result().progress().lag().millis())
          .isZero();
    }
  }

  @Test
  void verifiesLuceneIndexThatOmitsNulls() throws Exception {
    String copy =
        "connector: lucene, options: {path: '%s', shard_field: shard}".formatted(storeDirectory);
    try (IndexWriter writer =
            new IndexWriter(FSDirectory.open(storeDirectory), new IndexWriterConfig());
        Pipeline pipeline = createPipeline(StoreKind.LUCENE);
        AgentGroup agents = pipeline.configureAgents(agentDirectory, copy)) {
      pipeline.commitDocument(SHARD, "a", "{\"title\": \"a\"}");
      pipeline.commitDocument(SHARD, "b", "{\"title\": null}");
      NumericDocValuesField shard = new NumericDocValuesField("shard", SHARD);
      writer.addDocument(
          List.of(
              new StringField("id", "a", Store.NO),
              shard,
              new StringField("title", "a", Store.NO)));
      writer.addDocument(List.of(new StringField("id", "b", Store.NO), shard));
      writer.commit();
      pipeline.commitOffsets(2);
      agents.startAgents();

      assertThat(agents.waitForReport(SHARD, isVerifiedTo(1)).result().gaps().groups()).isEmpty();
    }
  }
}
