package dev.catchup.spi.legacy;

import dev.catchup.spi.AlternativeDocument;
import dev.catchup.spi.IdleMaintenance;
import dev.catchup.spi.OpenTransaction;
import dev.catchup.spi.OptionNotes;
import dev.catchup.spi.Options;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.SourceSink;
import dev.catchup.spi.StoreCheck;
import dev.catchup.spi.source.AlternativeLookup;
import dev.catchup.spi.source.BudgetedSource;
import dev.catchup.spi.source.CompactionProbe;
import dev.catchup.spi.source.CredentialReload;
import dev.catchup.spi.source.CrossShardLog;
import dev.catchup.spi.source.DocumentLookup;
import dev.catchup.spi.source.Head;
import dev.catchup.spi.source.HeadCondition;
import dev.catchup.spi.source.KeyFormat;
import dev.catchup.spi.source.LogRetention;
import dev.catchup.spi.source.MultiServerConnector;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.SchemalessSource;
import dev.catchup.spi.source.Source;
import dev.catchup.spi.source.SourceBatch;
import dev.catchup.spi.source.SourceConnector;
import dev.catchup.spi.source.SourceEvent;
import dev.catchup.spi.source.SourceReader;
import dev.catchup.spi.source.SourceTraits;
import dev.catchup.spi.source.Suspendable;
import dev.catchup.spi.source.TransferResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Adapts the source connectors that still implement the former interfaces. */
public final class LegacySources {
  private LegacySources() {}

  public static List<SourceConnector> loadConnectors() {
    return LegacyCopies.loadServices(dev.catchup.spi.SourceConnector.class).stream()
        .<SourceConnector>map(
            old ->
                old.hasOneLogPerServer()
                    ? new ServerConnectorAdapter(old)
                    : new ConnectorAdapter(old))
        .toList();
  }

  private static dev.catchup.spi.Source.ResumePoint convertPoint(ResumePoint point) {
    return new dev.catchup.spi.Source.ResumePoint(
        point.historyId(), point.position(), point.token());
  }

  private static Map<Integer, dev.catchup.spi.Source.ResumePoint> convertPoints(
      Map<ShardId, ResumePoint> points) {
    Map<Integer, dev.catchup.spi.Source.ResumePoint> converted = new HashMap<>();
    points.forEach((shard, point) -> converted.put(shard.number(), convertPoint(point)));
    return converted;
  }

  private static class ConnectorAdapter implements SourceConnector {
    final dev.catchup.spi.SourceConnector old;

    ConnectorAdapter(dev.catchup.spi.SourceConnector old) {
      this.old = old;
    }

    @Override
    public String getName() {
      return old.getName();
    }

    @Override
    public SourceTraits getTraits(Options options) {
      return new SourceTraits(
          old.hasOneLogPerServer(),
          old.hasCrossShardEntries(options),
          old.distinguishesJsonNull(options));
    }

    @Override
    public Set<String> listAccessOptionNames() {
      return old.listAccessOptionNames();
    }

    @Override
    public Source configure(Options options, int shardCount) {
      return new SourceAdapter(old.configure(options, shardCount));
    }
  }

  private static final class ServerConnectorAdapter extends ConnectorAdapter
      implements MultiServerConnector {
    ServerConnectorAdapter(dev.catchup.spi.SourceConnector old) {
      super(old);
    }

    @Override
    public Source configureServer(Options options, Set<Integer> shardNumbers) {
      return new SourceAdapter(old.configureServer(options, shardNumbers).orElseThrow());
    }
  }

  /** A source of the former interface. */
  public record SourceAdapter(dev.catchup.spi.Source old)
      implements Source,
          LogRetention,
          DocumentLookup,
          AlternativeLookup,
          KeyFormat,
          CrossShardLog,
          BudgetedSource,
          SchemalessSource,
          CredentialReload,
          StoreCheck,
          OptionNotes {
    @Override
    public List<String> listNotes() {
      return old.listNotes();
    }

    @Override
    public List<String> checkStore() throws IOException {
      return old.checkStore();
    }

    @Override
    public SourceReader openReader(
        String name, Set<ShardId> shards, Map<ShardId, ResumePoint> points) throws IOException {
      return new ReaderAdapter(
          old.openReader(name, ShardId.listNumbers(shards), convertPoints(points)));
    }

    @Override
    public SourceReader openDurableReader(
        String name, Set<ShardId> shards, Map<ShardId, ResumePoint> points) throws IOException {
      return new ReaderAdapter(
          old.openDurableReader(name, ShardId.listNumbers(shards), convertPoints(points)));
    }

    @Override
    public SourceReader openBackfillReader(String name, Set<ShardId> shards) throws IOException {
      return new ReaderAdapter(old.openBackfillReader(name, ShardId.listNumbers(shards)));
    }

    @Override
    public boolean overwritesKeysAcrossShards() {
      return old.overwritesKeysAcrossShards();
    }

    @Override
    public boolean hasSameDocumentForm(ResumePoint first, ResumePoint second) {
      return old.hasSameDocumentForm(convertPoint(first), convertPoint(second));
    }

    @Override
    public Optional<String> maintainDurableReader(String name) throws IOException {
      return old.maintainDurableReader(name);
    }

    @Override
    public Optional<String> dropDurableReader(String name) throws IOException {
      return old.dropDurableReader(name);
    }

    @Override
    public boolean dropDurableResource(String id) throws IOException {
      return old.dropDurableResource(id);
    }

    @Override
    public Optional<byte[]> readDocument(ShardId shard, byte[] key, long position)
        throws IOException {
      return old.readDocument(shard.number(), key, position);
    }

    @Override
    public List<AlternativeDocument> readAlternativeDocuments(
        ShardId shard, long position, boolean hasJsonColumns) throws IOException {
      return old.readAlternativeDocuments(shard.number(), position, hasJsonColumns);
    }

    @Override
    public Map<ShardId, byte[]> normalizeKey(Set<ShardId> shards, String typedKey)
        throws IOException {
      return ShardId.indexById(old.normalizeKey(ShardId.listNumbers(shards), typedKey));
    }

    @Override
    public boolean hasKeyTypePerShard() {
      return old.hasKeyTypePerShard();
    }

    @Override
    public List<Map<String, String>> splitKeys(ShardId shard, List<String> keys)
        throws IOException {
      return old.splitKeys(shard.number(), keys);
    }

    @Override
    public Optional<ShardId> findTruncationOrigin(
        ShardId shard, Function<ShardId, Optional<ResumePoint>> heads) {
      return old
          .findTruncationOrigin(
              shard.number(),
              number -> heads.apply(ShardId.of(number)).map(LegacySources::convertPoint))
          .stream()
          .mapToObj(ShardId::of)
          .findFirst();
    }

    @Override
    public Source divideReadBudget(int agentCount) {
      return new SourceAdapter(old.divideReadBudget(agentCount));
    }

    @Override
    public Source withColumns() {
      return new SourceAdapter(old.withColumns());
    }

    @Override
    public boolean adoptCredentials(Source reloaded) {
      return reloaded instanceof SourceAdapter other && old.adoptCredentials(other.old);
    }
  }

  private record ReaderAdapter(dev.catchup.spi.SourceReader old)
      implements SourceReader, LogRetention.Reader, CompactionProbe, Suspendable, IdleMaintenance {
    @Override
    public void poll(SourceBatch batch, Duration maxWait, Duration readTimeout) throws IOException {
      old.readEntries(new SinkAdapter(batch), readTimeout);
    }

    @Override
    public void acknowledge(ShardId shard, ResumePoint point) throws IOException {
      old.acknowledge(shard.number(), convertPoint(point));
    }

    @Override
    public long[] findRemovedPositions(ShardId shard, long[] positions) throws IOException {
      return old.findRemovedPositions(shard.number(), positions);
    }

    @Override
    public Set<ShardId> suspendShards(Set<ShardId> shards) {
      return ShardId.ofNumbers(old.suspendShards(ShardId.listNumbers(shards)));
    }

    @Override
    public void resumeShards(Map<ShardId, ResumePoint> points) {
      old.resumeShards(convertPoints(points));
    }

    @Override
    public void checkIdleResources() {
      old.checkIdleResources();
    }

    @Override
    public void close() throws IOException {
      old.close();
    }
  }

  private static final class SinkAdapter implements SourceSink {
    private final SourceBatch batch;
    private final Map<Integer, List<HeadCondition>> conditions = new HashMap<>();
    private final Map<Integer, Duration> scrubPeriods = new HashMap<>();
    private final Map<Integer, String> scrubProblems = new HashMap<>();

    SinkAdapter(SourceBatch batch) {
      this.batch = batch;
    }

    private void addEvent(int shard, SourceEvent event) {
      batch.getShard(shard).addEvent(event);
    }

    private List<HeadCondition> getConditions(int shard) {
      return conditions.computeIfAbsent(shard, _ -> new ArrayList<>());
    }

    @Override
    public dev.catchup.spi.TransferResult requestTransfer(
        int shard, String historyId, long minPosition) {
      return switch (batch.getShard(shard).requestTransfer(historyId, minPosition)) {
        case TransferResult.Pending _ -> new dev.catchup.spi.TransferResult.Pending();
        case TransferResult.Unavailable _ -> new dev.catchup.spi.TransferResult.Unavailable();
        case TransferResult.Completed(ResumePoint point) ->
            new dev.catchup.spi.TransferResult.Completed(convertPoint(point));
      };
    }

    @Override
    public void beginHistory(int shard, String historyId, long firstPosition) {
      addEvent(shard, new SourceEvent.HistoryStart(historyId, firstPosition));
    }

    @Override
    public void beginSnapshot(int shard, String historyId, long position, Set<String> names) {
      addEvent(shard, new SourceEvent.SnapshotStart(historyId, position, names));
    }

    @Override
    public void updateSchema(int shard, Set<String> names, Set<String> changedNames) {
      addEvent(shard, new SourceEvent.MemberChange(names, changedNames, Set.of()));
    }

    @Override
    public void addMembers(int shard, Set<String> names, Set<String> addedNames) {
      addEvent(shard, new SourceEvent.MemberChange(names, Set.of(), addedNames));
    }

    @Override
    public void setSchema(int shard, SourceSchema schema) {
      addEvent(shard, new SourceEvent.Schema(schema));
    }

    @Override
    public boolean containsRecord(int shard, byte[] key, byte[] document) {
      return !batch.getShard(shard).contradictsState(key, document);
    }

    @Override
    public void markUnchanged(int shard, byte[] key) {
      addEvent(shard, new SourceEvent.UnchangedRecord(key));
    }

    @Override
    public void appendEntry(
        int shard, long position, byte[] key, byte @Nullable [] document, long millis) {
      batch.getShard(shard).appendEntry(position, key, document, millis);
    }

    @Override
    public void appendUndecodableEntry(
        int shard, long position, byte[] key, String reason, long millis) {
      addEvent(shard, new SourceEvent.UndecodableEntry(position, key, reason, millis));
    }

    @Override
    public void deleteAllRecords(int shard, long position, long millis) {
      addEvent(shard, new SourceEvent.Truncation(position, millis));
    }

    @Override
    public void markForeignDeletion(int shard) {
      getConditions(shard).add(new HeadCondition.ForeignDeletion());
    }

    @Override
    public void markCompacted(int shard, long position) {
      addEvent(shard, new SourceEvent.Compaction(position));
    }

    @Override
    public void markSynchronized(int shard, long head, long nanos, String token) {
      if (scrubPeriods.containsKey(shard) || scrubProblems.containsKey(shard)) {
        getConditions(shard)
            .add(
                new HeadCondition.Scrubbed(
                    scrubPeriods.getOrDefault(shard, Duration.ZERO), scrubProblems.remove(shard)));
      }
      addEvent(shard, new Head(head, nanos, token, getConditions(shard)));
      conditions.remove(shard);
    }

    @Override
    public void appendPendingEntry(
        int shard, long position, byte[] key, byte @Nullable [] document) {
      addEvent(shard, new SourceEvent.PendingEntry(position, key, document));
    }

    @Override
    public void clearPendingEntries(int shard) {
      addEvent(shard, new SourceEvent.PendingReset());
    }

    @Override
    public void markOpenTransaction(int shard, OpenTransaction transaction) {
      getConditions(shard).add(new HeadCondition.HeldBack(transaction));
    }

    @Override
    public void requestCheckpoint(int shard) {
      addEvent(shard, new SourceEvent.CheckpointRequest());
    }

    @Override
    public void setRetainedByteCount(int shard, long byteCount) {
      addEvent(shard, new SourceEvent.RetainedLog(byteCount));
    }

    @Override
    public void markUnavailable(int shard, String detail) {
      batch.getShard(shard).setProblem(ShardProblem.unavailable(detail));
    }

    @Override
    public void markMisconfigured(int shard, String detail) {
      batch.getShard(shard).setProblem(ShardProblem.misconfigured(detail));
    }

    @Override
    public void markRebuilding(int shard, String detail) {
      batch.getShard(shard).setProblem(ShardProblem.rebuilding(detail));
    }

    @Override
    public void setCompactionAge(Duration minAge) {
      batch.getShards().forEach(shard -> shard.addEvent(new SourceEvent.CompactionPolicy(minAge)));
    }

    @Override
    public void setScrubPeriod(int shard, Duration period) {
      scrubPeriods.put(shard, period);
    }

    @Override
    public void setScrubProblem(int shard, @Nullable String detail) {
      if (detail != null) {
        scrubProblems.put(shard, detail);
      }
    }

    @Override
    public void setUnloggedChanges(int shard, Map<String, Long> positions) {
      getConditions(shard).add(new HeadCondition.UnloggedChanges(positions));
    }
  }
}
