package dev.catchup.benchmarks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.catchup.config.ClusterConfig;
import dev.catchup.config.ConfigLoader;
import dev.catchup.config.CopyConfig;
import dev.catchup.projection.Hashers;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.RowHasher;
import dev.catchup.testbed.common.document.Document;
import dev.catchup.testbed.common.document.DocumentGenerator;
import dev.catchup.testbed.common.document.KeyKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.document.Field.Store;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.Term;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;

/**
 * How long the Lucene connector's reads take, which is how long its verdicts age. The writer is
 * idle during each read, so the CPU time of this process is the reader's.
 */
final class LuceneBenchmark {
  private static final int UPDATES_PER_COMMIT = 40_000;
  private static final int COMMIT_COUNT = 3;
  private static final int SHARD_COUNT = 7;

  private final Workload workload;
  private final IndexWriter writer;
  private final CopyReader reader;
  private final ThreadLocal<RowHasher> hashers;
  private final RowSum storedRows = new RowSum();
  private final long[] expectedTerms;
  private final SplittableRandom random = new SplittableRandom(3);
  private long nextPosition;

  private LuceneBenchmark(
      Workload workload, IndexWriter writer, CopyReader reader, RowHasher hasher) {
    this.workload = workload;
    this.writer = writer;
    this.reader = reader;
    hashers = ThreadLocal.withInitial(hasher::createCopy);
    expectedTerms = new long[workload.recordsPerShard];
  }

  static void runBenchmark(Workload workload, Path directory) throws IOException {
    ClusterConfig cluster = ConfigLoader.load(writeConfig(directory));
    CopyConfig copy = cluster.findAgent("copy").orElseThrow().copies().getFirst();
    RowHasher hasher = Hashers.createRowHasher(cluster.views().getFirst().projection(), 1);
    IndexWriterConfig config =
        new IndexWriterConfig()
            .setRAMBufferSizeMB(512)
            .setMergeScheduler(new SerialMergeScheduler());
    Set<Integer> shards = Set.copyOf(IntStream.range(0, SHARD_COUNT).boxed().toList());
    try (Directory index = FSDirectory.open(directory.resolve("index"));
        IndexWriter writer = new IndexWriter(index, config);
        CopyReader reader = copy.copy().openReader(shards, hasher)) {
      new LuceneBenchmark(workload, writer, reader, hasher).measureReads();
    }
  }

  private void measureReads() throws IOException {
    writeDocuments(IntStream.range(0, expectedTerms.length).toArray());
    measureRead("first read");
    for (int commit = 0; commit < COMMIT_COUNT; commit++) {
      writeUpdates();
      measureRead("commit");
    }
    // As under load, the commit that publishes the merge also deletes from the merged segment.
    writer.forceMerge(1);
    writeUpdates();
    measureRead("merge of %d documents".formatted(expectedTerms.length));
  }

  private void writeUpdates() {
    writeDocuments(random.ints(UPDATES_PER_COMMIT, 0, expectedTerms.length).distinct().toArray());
  }

  private void writeDocuments(int[] keys) {
    IntStream.range(0, keys.length)
        .parallel()
        .forEach(index -> writeDocument(keys[index], nextPosition + index));
    nextPosition += keys.length;
  }

  private void writeDocument(int keyNumber, long position) {
    byte[] json =
        new DocumentGenerator(position)
            .generateDocument(KeyKind.REGULAR, workload.documentBytes, 1_800_000_000_000L);
    Document document = Document.parseJson(json);
    String key = "doc-" + keyNumber;
    RowHasher hasher = hashers.get();
    expectedTerms[keyNumber] =
        RowSum.computeTerm(
            hasher.hashKey(key.getBytes(US_ASCII), 0, key.length()),
            hasher.createJsonRowHasher("", new BitSet()).hashRow(json, 0, json.length).hash());
    try {
      writer.updateDocument(
          new Term("id", key),
          List.of(
              new StringField("id", key, Store.YES),
              new TextField("title", document.title(), Store.YES),
              new TextField("body", document.body(), Store.YES),
              new StringField("owner", document.owner(), Store.YES),
              new NumericDocValuesField("shard", keyNumber % SHARD_COUNT),
              new NumericDocValuesField("position", position)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void measureRead(String name) throws IOException {
    writer.commit();
    double startCpuSeconds = Measurements.getCpuSeconds(ProcessHandle.current());
    long startNanos = System.nanoTime();
    reader.readChanges(storedRows);
    System.out.printf(
        Locale.ROOT,
        "lucene, %s: %.2f s, %.2f CPU-s%n",
        name,
        (System.nanoTime() - startNanos) / 1e9,
        Measurements.getCpuSeconds(ProcessHandle.current()) - startCpuSeconds);
    Measurements.checkResult(storedRows.getSum() == LongStream.of(expectedTerms).sum(), name);
  }

  private static Path writeConfig(Path directory) throws IOException {
    return Files.writeString(
        directory.resolve("catchup.yaml"),
        """
        cluster: benchmark
        data_directory: data
        source: {connector: kafka, shards: %d, options: {bootstrap_servers: "127.0.0.1:1", topic: unused}}
        views: {search: {projection: {fields: {title: text, body: text, owner: string}}}}
        agents:
        - {name: source, address: "127.0.0.1:2", source: true}
        - name: copy
          address: "127.0.0.1:3"
          copies:
          - view: search
            connector: lucene
            health_url: http://127.0.0.1:4/
            options: {path: index, shard_field: shard, position_field: position}
        """
            .formatted(SHARD_COUNT));
  }
}
