package dev.catchup.agent.sample;

import dev.catchup.agent.sample.CopySample.Row;
import dev.catchup.agent.sample.SourceSample.Version;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.CopyConfig;
import dev.catchup.projection.DocumentProjector;
import dev.catchup.projection.FieldDeclaration;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.projection.RowSink;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import dev.catchup.spi.SourceReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Compares records of one source shard with a copy, through readers of its own. Connectors deliver
 * only row hashes, so a wrong field is found by comparing again with each field alone.
 */
public final class ProjectionSampler {
  private static final String VALUE_DIFFERENCE = "the stored row differs";
  private static final Duration WATERMARK_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** The rows that a projection expects for one document. */
  private static final class ExpectedRows implements RowSink {
    final List<Long> hashes = new ArrayList<>();
    @Nullable String rejection;

    @Override
    public void acceptRow(int projectionIndex, long rowHash) {
      hashes.add(rowHash);
    }

    @Override
    public void rejectDocument(int projectionIndex, String cause) {
      rejection = cause;
    }
  }

  private final SourceSample source;
  private final CopyConfig copy;
  private final int shard;
  private final long hashSeed;
  private final boolean hasReachedHead;

  private ProjectionSampler(SourceReader reader, CopyConfig copy, int shard, long hashSeed)
      throws IOException {
    this.copy = copy;
    this.shard = shard;
    this.hashSeed = hashSeed;
    source = new SourceSample(reader, hashSeed);
    hasReachedHead = source.readEntries();
  }

  /**
   * Reads {@code shard} of the copy once, and once more for each field if a row differs.
   *
   * @throws IOException if the source or the copy cannot be read, or no record can be compared
   */
  public static SampleResult sampleCopy(ClusterConfig cluster, CopyConfig copy, int shard)
      throws IOException {
    Projection projection = cluster.findView(copy.view()).orElseThrow().projection();
    String readerName = "sample-" + UUID.randomUUID();
    try (SourceReader reader =
        cluster.source().source().openReader(readerName, Set.of(shard), Map.of())) {
      ProjectionSampler sampler = new ProjectionSampler(reader, copy, shard, cluster.hashSeed());
      SampleResult result = sampler.compareRecords(projection);
      SortedMap<String, Integer> counts = result.recordCountsByDifference();
      if (counts.containsKey(VALUE_DIFFERENCE)) {
        Map<String, Integer> fieldCounts = sampler.compareFields(projection);
        if (!fieldCounts.isEmpty()) {
          counts.remove(VALUE_DIFFERENCE);
        }
        counts.putAll(fieldCounts);
      }
      return result;
    }
  }

  private Map<String, Integer> compareFields(Projection projection) throws IOException {
    Map<String, Integer> counts = new TreeMap<>();
    for (FieldDeclaration field : projection.fields()) {
      Projection singleField =
          new Projection(
              projection.filter(),
              projection.rows(),
              List.of(field),
              projection.nullEqualsAbsent());
      Integer count = compareRecords(singleField).recordCountsByDifference().get(VALUE_DIFFERENCE);
      if (count != null) {
        counts.put("field '" + field.name() + "' differs", count);
      }
    }
    return counts;
  }

  private SampleResult compareRecords(Projection projection) throws IOException {
    Map<KeyId, Version> versions = source.copyVersions();
    if (versions.isEmpty()) {
      throw new IOException("the source has no record in this shard; try another --shard");
    }
    CopySample stored = readCopy(projection, versions);
    // A version that is still the latest after the copy was read cannot have been replaced in it.
    boolean isAtHead = hasReachedHead && source.readEntries();
    DocumentProjector projector = new DocumentProjector(List.of(projection), hashSeed);
    SortedMap<String, Integer> counts = new TreeMap<>();
    int recordCount = 0;
    for (Map.Entry<KeyId, Version> entry : versions.entrySet()) {
      Version version = entry.getValue();
      List<Row> rows = stored.listRows(entry.getKey());
      boolean isApplied =
          isAtHead
              && source.isLatest(entry.getKey(), version)
              && version.position <= stored.getWatermark();
      if (isComparable(version, rows, isApplied)) {
        recordCount++;
        ExpectedRows expected = new ExpectedRows();
        projector.projectDocument(version.document, expected);
        findDifference(expected, rows).ifPresent(text -> counts.merge(text, 1, Integer::sum));
      }
    }
    if (recordCount == 0) {
      throw new IOException(
          stored.getWatermark() == Positions.BEFORE_FIRST
              ? "the copy has no watermark, and no row with the position of a sampled record"
              : "the copy holds no sampled record in the same version; try another --shard");
    }
    return new SampleResult(recordCount, counts);
  }

  /**
   * Reads until the copy has reached a sampled record. The first read can be too early for any
   * watermark: the rows of a source's snapshot have the position of its head, and an external
   * watermark waits for a refresh.
   */
  private CopySample readCopy(Projection projection, Map<KeyId, Version> versions)
      throws IOException {
    CopySample stored = new CopySample(versions.keySet());
    String failure;
    try (CopyReader reader =
        copy.copy().openReader(Set.of(shard), Hashers.createRowHasher(projection, hashSeed))) {
      failure = stored.readChanges(reader);
      long deadlineNanos = System.nanoTime() + WATERMARK_TIMEOUT.toNanos();
      while ((failure != null || !hasReachedAnyRecord(stored, versions))
          && deadlineNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        failure = stored.readChanges(reader);
      }
    } catch (IOException e) {
      throw new IOException("the copy: " + e.getMessage(), e);
    }
    if (failure != null) {
      throw new IOException("the copy: " + failure);
    }
    return stored;
  }

  private static boolean hasReachedAnyRecord(CopySample stored, Map<KeyId, Version> versions) {
    return versions.entrySet().stream()
        .anyMatch(
            entry ->
                isComparable(
                    entry.getValue(),
                    stored.listRows(entry.getKey()),
                    entry.getValue().position <= stored.getWatermark()));
  }

  /** Leaves out a record of which the copy may hold another version, so lag is no difference. */
  private static boolean isComparable(Version version, List<Row> rows, boolean isApplied) {
    return isApplied
        || (!rows.isEmpty() && rows.stream().allMatch(row -> row.position() == version.position));
  }

  private static Optional<String> findDifference(ExpectedRows expected, List<Row> rows) {
    if (expected.rejection != null) {
      return Optional.of("the projection is undefined: " + expected.rejection);
    }
    if (expected.hashes.isEmpty() != rows.isEmpty()) {
      return Optional.of(
          rows.isEmpty()
              ? "the copy has no row; check projection.filter and the options for keys"
              : "the copy has a row that the projection excludes; check projection.filter");
    }
    if (expected.hashes.size() != rows.size()) {
      return Optional.of("the number of rows differs; check projection.rows");
    }
    List<Long> storedHashes = rows.stream().map(Row::hash).sorted().toList();
    return storedHashes.equals(expected.hashes.stream().sorted().toList())
        ? Optional.empty()
        : Optional.of(VALUE_DIFFERENCE);
  }
}
