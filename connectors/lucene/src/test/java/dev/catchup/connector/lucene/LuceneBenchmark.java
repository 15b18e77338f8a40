package dev.catchup.connector.lucene;

import com.sun.management.OperatingSystemMXBean;
import dev.catchup.projection.FieldDeclaration;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.FieldType;
import dev.catchup.spi.KeyId;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.util.IOUtils;

/** Measures the reader on a generated index; see docs/connectors/lucene.md for the command. */
final class LuceneBenchmark implements CopySink {
  private static final int DOCUMENT_COUNT = 1_000_000;
  private static final int UPDATES_PER_COMMIT = 40_000;
  private static final int COMMIT_COUNT = 15;
  private static final int WORDS_PER_DOCUMENT = 30;

  private final Random random = new Random(1);
  private long rowCallCount;
  private long position;

  /** The cost of one or more calls. */
  private record Cost(double cpuSeconds, double seconds) {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("lucene-benchmark");
    IndexFixture index =
        new IndexFixture(
            directory,
            config -> config.setRAMBufferSizeMB(64).setMergeScheduler(new SerialMergeScheduler()));
    try {
      new LuceneBenchmark().runBenchmark(index);
    } finally {
      index.close();
      IOUtils.rm(directory);
    }
  }

  private void runBenchmark(IndexFixture index) throws IOException {
    Projection projection =
        new Projection(null, null, List.of(new FieldDeclaration("body", FieldType.TEXT)));
    Copy copy = index.configureCopy(projection.getFields());
    IndexWriter writer = index.getWriter();
    writeCommit(writer, IntStream.range(0, DOCUMENT_COUNT).toArray());
    try (CopyReader reader =
        copy.openReader(Set.of(0, 1, 2), Hashers.createRowHasher(projection, 1))) {
      System.out.println("first read: " + measureRead(reader) + ", rowCallCount=" + rowCallCount);
      for (int i = 0; i < COMMIT_COUNT; i++) {
        writeCommit(writer, random.ints(UPDATES_PER_COMMIT, 0, DOCUMENT_COUNT).toArray());
        System.out.println("commit of " + UPDATES_PER_COMMIT + " updates: " + measureRead(reader));
      }
      writer.forceMerge(1);
      writer.commit();
      System.out.println("merge of all documents: " + measureRead(reader));
      System.out.println("no new commit: " + measureRead(reader));
      for (int i = 0; i < 3; i++) {
        System.out.println(
            measureCall(() -> reader.scrubStorage(Long.MAX_VALUE))
                + " for "
                + reader.scrubStorage(Long.MAX_VALUE));
      }
    }
  }

  private void writeCommit(IndexWriter writer, int[] keyNumbers) throws IOException {
    for (int keyNumber : keyNumbers) {
      String body = IndexTestBase.createText(random, WORDS_PER_DOCUMENT);
      writer.updateDocument(
          IndexTestBase.createKeyTerm(keyNumber),
          IndexTestBase.createDocument(keyNumber, position++, body));
    }
    writer.commit();
  }

  private Cost measureRead(CopyReader reader) throws IOException {
    return measureCall(
        () -> {
          reader.readChanges(this);
          return reader;
        });
  }

  /** Counts the CPU time of the whole process, including compilation and garbage collection. */
  private static Cost measureCall(Decoding.Operation<?> operation) throws IOException {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long startCpuNanos = system.getProcessCpuTime();
    long startNanos = System.nanoTime();
    operation.run();
    return new Cost(
        (system.getProcessCpuTime() - startCpuNanos) / 1e9, (System.nanoTime() - startNanos) / 1e9);
  }

  @Override
  public void resetShard(int shard) {}

  @Override
  public void setWatermark(int shard, long position) {}

  @Override
  public void putRecord(int shard, KeyId key, long position, long rowHash) {}

  @Override
  public void deleteRecord(int shard, KeyId key) {}

  @Override
  public void putRow(int shard, KeyId rowId, KeyId key, long position, long rowHash) {}

  @Override
  public void deleteRow(int shard, KeyId rowId) {}

  @Override
  public void addRow(int shard, KeyId key, long position, long rowHash) {
    rowCallCount++;
  }

  @Override
  public void removeRow(int shard, KeyId key, long rowHash) {
    rowCallCount++;
  }
}
