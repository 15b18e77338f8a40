package dev.catchup.spi.legacy;

import dev.catchup.spi.CopySink;
import dev.catchup.spi.IdleMaintenance;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.OptionNotes;
import dev.catchup.spi.Options;
import dev.catchup.spi.PartialWatermarksException;
import dev.catchup.spi.Positions;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.ShardRule;
import dev.catchup.spi.ShardStorage;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.StoreCheck;
import dev.catchup.spi.ViewDefinition;
import dev.catchup.spi.copy.BuiltInWatermarks;
import dev.catchup.spi.copy.Copy;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.CopyCondition;
import dev.catchup.spi.copy.CopyConnector;
import dev.catchup.spi.copy.CopyEvent;
import dev.catchup.spi.copy.CopyReader;
import dev.catchup.spi.copy.KeyListing;
import dev.catchup.spi.copy.RecordLookup;
import dev.catchup.spi.copy.ResumableCopy;
import dev.catchup.spi.copy.RowAnnotation;
import dev.catchup.spi.copy.SchemaDependent;
import dev.catchup.spi.copy.Scrub;
import dev.catchup.spi.copy.ShardRuleProvider;
import dev.catchup.spi.copy.ValueModel;
import dev.catchup.spi.copy.Visibility;
import dev.catchup.spi.copy.Watermark;
import dev.catchup.spi.copy.WatermarkConnector;
import dev.catchup.spi.copy.WatermarkSource;
import dev.catchup.spi.copy.Watermarks;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adapts the copy connectors that still implement the former interfaces. */
public final class LegacyCopies {
  private LegacyCopies() {}

  public static List<CopyConnector> loadConnectors() {
    return loadServices(dev.catchup.spi.CopyConnector.class).stream()
        .<CopyConnector>map(ConnectorAdapter::new)
        .toList();
  }

  public static List<WatermarkConnector> loadWatermarkConnectors() {
    return loadServices(dev.catchup.spi.WatermarkConnector.class).stream()
        .<WatermarkConnector>map(WatermarkAdapter::new)
        .toList();
  }

  /** Skips the entries that an earlier build has left for a connector that is ported now. */
  static <S> List<S> loadServices(Class<S> type) {
    List<S> services = new ArrayList<>();
    Iterator<S> iterator = ServiceLoader.load(type).iterator();
    while (true) {
      try {
        if (!iterator.hasNext()) {
          return services;
        }
        services.add(iterator.next());
      } catch (ServiceConfigurationError e) {
        if (!String.valueOf(e.getMessage()).matches(".*not (a subtype|found)")) {
          throw e;
        }
      }
    }
  }

  public static Copy adaptCopy(dev.catchup.spi.Copy copy) {
    return new CopyAdapter(copy);
  }

  private record WatermarkAdapter(dev.catchup.spi.WatermarkConnector old)
      implements WatermarkConnector {
    @Override
    public String getName() {
      return old.getName();
    }

    @Override
    public WatermarkSource configure(Options options) {
      return new WatermarkSourceAdapter(old.configure(options));
    }
  }

  private record WatermarkSourceAdapter(dev.catchup.spi.WatermarkSource old)
      implements WatermarkSource, OptionNotes, StoreCheck {
    @Override
    public List<String> listNotes() {
      return old.listNotes();
    }

    @Override
    public List<String> checkStore() throws IOException {
      return old.checkStore();
    }

    @Override
    public boolean hasSharedWatermark() {
      return old.hasSharedWatermark();
    }

    @Override
    public Reader openReader(Set<ShardId> shards) throws IOException {
      Set<Integer> numbers = ShardId.listNumbers(shards);
      var reader = old.openReader(numbers);
      return new Reader() {
        @Override
        public Watermarks readWatermarks() {
          Map<Integer, Long> positions = new HashMap<>();
          Map<Integer, IOException> failures = new HashMap<>();
          PartialWatermarksException.collectWatermarks(
              reader::readWatermarks, numbers, positions, failures);
          Map<ShardId, Watermark> values = new HashMap<>();
          Map<ShardId, ShardProblem> problems = new HashMap<>();
          positions.forEach(
              (shard, position) -> values.put(ShardId.of(shard), Watermark.of(position)));
          failures.forEach(
              (shard, failure) ->
                  problems.put(ShardId.of(shard), ShardProblem.fromException(failure)));
          return new Watermarks(values, problems);
        }

        @Override
        public void close() throws IOException {
          reader.close();
        }
      };
    }
  }

  private record ConnectorAdapter(dev.catchup.spi.CopyConnector old)
      implements CopyConnector, ShardRuleProvider, BuiltInWatermarks {
    @Override
    public String getName() {
      return old.getName();
    }

    @Override
    public ValueModel getValueModel() {
      if (old.storesValueSets()) {
        return ValueModel.VALUE_SETS;
      }
      return old.distinguishesJsonNull() ? ValueModel.JSON_WITH_SQL_NULL : ValueModel.JSON;
    }

    @Override
    public ShardStorage getShardStorage(Options options, ViewDefinition view) {
      return old.getShardStorage(options, view);
    }

    @Override
    public Copy configure(Options options, ViewDefinition view) {
      return adaptCopy(old.configure(options, view));
    }

    @Override
    public Optional<ShardRule> findShardRule(Options options) {
      return old.findShardRule(options);
    }

    @Override
    public List<String> listWatermarkSources() {
      return old.listWatermarkSources();
    }
  }

  private record CopyAdapter(dev.catchup.spi.Copy old)
      implements Copy, ResumableCopy, OptionNotes, StoreCheck {
    @Override
    public List<String> listNotes() {
      return old.listNotes();
    }

    @Override
    public List<String> checkStore() throws IOException {
      return old.checkStore();
    }

    @Override
    public boolean needsLivenessSignal() {
      return old.needsLivenessSignal();
    }

    @Override
    public boolean hasSharedWatermark() {
      return old.hasSharedWatermark();
    }

    @Override
    public CopyReader openReader(Set<ShardId> shards, RowHasher hasher) throws IOException {
      return new ReaderAdapter(old.openReader(ShardId.listNumbers(shards), hasher));
    }

    @Override
    public CopyReader resumeReader(Set<ShardId> shards, RowHasher hasher, DataInput checkpoint)
        throws IOException {
      return new ReaderAdapter(old.resumeReader(ShardId.listNumbers(shards), hasher, checkpoint));
    }
  }

  private static final class ReaderAdapter
      implements CopyReader,
          Scrub,
          KeyListing,
          RecordLookup,
          SchemaDependent,
          ResumableCopy.Reader,
          IdleMaintenance {
    private final dev.catchup.spi.CopyReader old;
    private final Map<Integer, Map<Class<?>, CopyCondition>> lastingConditions = new HashMap<>();

    ReaderAdapter(dev.catchup.spi.CopyReader old) {
      this.old = old;
    }

    @Override
    public Visibility poll(CopyBatch batch, Duration maxWait) throws IOException {
      long startNanos = System.nanoTime();
      old.readChanges(new SinkAdapter(batch, lastingConditions));
      lastingConditions.forEach(
          (shard, conditions) -> conditions.values().forEach(batch.getShard(shard)::addCondition));
      return new Visibility(
          old.mayHideLastWrites() ? Visibility.Delay.UNKNOWN : Visibility.Delay.DEFERRED,
          findVisibleNanos(startNanos),
          old.hasSwitchedStorage(),
          old.getReorderingWindow());
    }

    private OptionalLong findVisibleNanos(long startNanos) {
      if (old.hasReadWritesBefore(startNanos)) {
        return OptionalLong.of(startNanos);
      }
      long visibleNanos = startNanos - (1L << 52);
      if (!old.hasReadWritesBefore(visibleNanos)) {
        return OptionalLong.empty();
      }
      for (long step = 1L << 51; step > 0; step >>= 1) {
        visibleNanos += old.hasReadWritesBefore(visibleNanos + step) ? step : 0;
      }
      return OptionalLong.of(visibleNanos);
    }

    @Override
    public Step scrubStorage(long maxByteCount) throws IOException {
      var step = old.scrubStorage(maxByteCount);
      return new Step(
          step.readByteCount(), step.passByteCount(), step.isPassComplete(), step.coverage());
    }

    @Override
    public Duration estimateRescanDuration(long recordCount) {
      return old.estimateRescanDuration(recordCount);
    }

    @Override
    public void listKeys(ShardId shard, Consumer<byte[]> consumer) throws IOException {
      old.listKeys(shard.number(), consumer);
    }

    @Override
    public List<RowFields> readRecord(ShardId shard, byte[] key) throws IOException {
      return old.readRecord(shard.number(), key);
    }

    @Override
    public void setSourceSchemas(Map<ShardId, SourceSchema> schemas) {
      old.setSourceSchemas(ShardId.indexByNumber(schemas));
    }

    @Override
    public void writeCheckpoint(DataOutput output) throws IOException {
      old.writeCheckpoint(output);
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

  private static final class SinkAdapter implements CopySink {
    private final CopyBatch batch;
    private final Map<Integer, Map<Class<?>, CopyCondition>> lastingConditions;
    private long @Nullable [] nextRowHashes;

    SinkAdapter(CopyBatch batch, Map<Integer, Map<Class<?>, CopyCondition>> lastingConditions) {
      this.batch = batch;
      this.lastingConditions = lastingConditions;
    }

    private Map<Class<?>, CopyCondition> getConditions(int shard) {
      return lastingConditions.computeIfAbsent(shard, _ -> new HashMap<>());
    }

    private void keepCondition(int shard, CopyCondition condition) {
      getConditions(shard).put(condition.getClass(), condition);
    }

    private void annotateRow(int shard) {
      if (nextRowHashes != null) {
        batch.getShard(shard).annotateLastRow(new RowAnnotation.FormHashes(nextRowHashes.clone()));
        nextRowHashes = null;
      }
    }

    @Override
    public void resetShard(int shard) {
      getConditions(shard).keySet().retainAll(Set.of(CopyCondition.UnreadReplica.class));
      batch.getShard(shard).reset();
    }

    @Override
    public void setWatermark(int shard, long position) {
      batch.getShard(shard).setWatermark(Watermark.of(position));
    }

    @Override
    public long getWatermark(int shard) {
      return batch.getShard(shard).findWatermark().map(Watermark::position).orElse(Positions.NONE);
    }

    @Override
    public void markWatermarkAbsent(int shard, String key) {
      batch.getShard(shard).addCondition(new CopyCondition.WatermarkAbsent(key));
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
    public void markRowsUnselected(int shard, String detail) {
      batch.getShard(shard).addCondition(new CopyCondition.RowsUnselected(detail));
    }

    @Override
    public void setFirstPosition(int shard, long position) {
      keepCondition(shard, new CopyCondition.FirstPosition(position));
    }

    @Override
    public void markRowsUnreadable(int shard) {
      batch.getShard(shard).addEvent(new CopyEvent.RowsUnreadable());
    }

    @Override
    public void markStorageDamaged(int shard, String detail) {
      keepCondition(shard, new CopyCondition.StorageDamaged(detail));
    }

    @Override
    public void setUnreadReplica(int shard, boolean hasUnreadReplica) {
      getConditions(shard).remove(CopyCondition.UnreadReplica.class);
      if (hasUnreadReplica) {
        keepCondition(shard, new CopyCondition.UnreadReplica());
      }
    }

    @Override
    public void putRecord(int shard, KeyId key, long position, long rowHash) {
      batch.getShard(shard).putRecord(key, position, rowHash);
      annotateRow(shard);
    }

    @Override
    public void deleteRecord(int shard, KeyId key) {
      batch.getShard(shard).deleteRecord(key);
    }

    @Override
    public void putRow(int shard, KeyId rowId, KeyId key, long position, long rowHash) {
      batch.getShard(shard).putRow(rowId, key, position, rowHash);
      annotateRow(shard);
    }

    @Override
    public void deleteRow(int shard, KeyId rowId) {
      batch.getShard(shard).deleteRow(rowId);
    }

    @Override
    public void putKeyedRow(int shard, KeyId key, long rowTag, long position, long rowHash) {
      batch.getShard(shard).putKeyedRow(key, rowTag, position, rowHash);
    }

    @Override
    public void deleteKeyedRow(int shard, KeyId key, long rowTag) {
      batch.getShard(shard).deleteKeyedRow(key, rowTag);
    }

    @Override
    public void addRow(int shard, KeyId key, long position, long rowHash) {
      batch.getShard(shard).addRow(key, position, rowHash);
    }

    @Override
    public void removeRow(int shard, KeyId key, long rowHash) {
      batch.getShard(shard).removeRow(key, rowHash);
    }

    @Override
    public void setShardForms(Map<Integer, Integer> formsByShard) {
      batch
          .getShards()
          .iterator()
          .next()
          .addEvent(new CopyEvent.HashForms(ShardId.indexById(formsByShard)));
    }

    @Override
    public void setNextRowHashes(long[] hashesByForm) {
      nextRowHashes = hashesByForm;
    }
  }
}
