package dev.catchup.agent.copy;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.RateLimiter;
import dev.catchup.agent.copy.audit.CompletedRead;
import dev.catchup.agent.copy.audit.CopyShard;
import dev.catchup.agent.copy.feed.CopyFeed;
import dev.catchup.config.CopyConfig;
import dev.catchup.protocol.SchemaCodec;
import dev.catchup.spi.IdleMaintenance;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.copy.CopyShardSelection;
import dev.catchup.spi.copy.EarlyScrub;
import dev.catchup.spi.copy.KeyListing;
import dev.catchup.spi.copy.Scrub;
import dev.catchup.spi.copy.TypedStorage;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connector's reader of one store and its scrub, reopened after each failure. One thread. */
final class StoreReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreReader.class);

  private static final Duration ESTIMATE_INTERVAL = Duration.ofSeconds(5);

  private final CopyConfig config;
  private final RowHasher hasher;
  private final StoreCheckpoints checkpoints;
  private final ScrubSchedule schedule;
  private final RateLimiter scrubLimiter;
  private final AuditedStore store;
  private final RecordReadQueue recordReads = new RecordReadQueue();
  private final CopyFeed feed;
  private volatile @Nullable Scrubber scrubber;

  private Set<ShardId> selectedShards;
  private volatile boolean canSelectShards;
  private long lastEstimateNanos = System.nanoTime() - ESTIMATE_INTERVAL.toNanos();

  /** The source's schemas that the last read used. */
  private Map<ShardId, SourceSchema> appliedSchemas = Map.of();

  private Map<ShardId, Long> schemaFingerprints = Map.of();
  private int appliedSchemaVersion;

  StoreReader(
      CopyConfig config,
      AuditedStore store,
      RowHasher hasher,
      StoreCheckpoints checkpoints,
      ScrubSchedule schedule,
      RateLimiter scrubLimiter) {
    this.store = store;
    selectedShards = store.getShards().keySet();
    this.config = config;
    this.hasher = hasher;
    feed = new CopyFeed(config, store.getShards().keySet(), hasher);
    this.checkpoints = checkpoints;
    this.schedule = schedule;
    this.scrubLimiter = scrubLimiter;
  }

  /** May be called on any thread. */
  boolean canSelectShards() {
    return canSelectShards;
  }

  /** The next read scans the added shards. It throws like {@link #readChanges}. */
  void selectShards(Set<ShardId> shards) throws IOException {
    Set<ShardId> previous = selectedShards;
    selectedShards = shards; // An equal set would be compared again at each read.
    if (!shards.equals(previous)) {
      store.selectShards(shards);
      checkpoints.selectShards(store.getShards());
      feed.selectShards(shards);
    }
  }

  /**
   * Brings the indexes up to date. After an exception the caller must call {@link #closeReader}.
   */
  CompletedRead readChanges(Duration minInterval) throws IOException {
    ReadTime readTime =
        scrubber == null
            ? new ReadTime(System.nanoTime(), OptionalLong.empty())
            : scrubber.createReadTime();
    Optional<CleanScrub> earlierScrub = Optional.empty();
    if (!feed.isOpen()) {
      earlierScrub =
          checkpoints.openFeed(
              feed, scrub -> schedule.isRecent(scrub.startNanos(), System.nanoTime()));
      canSelectShards = feed.findCapability(CopyShardSelection.class).isPresent();
      EarlyScrub early = feed.findCapability(EarlyScrub.class).orElse(null);
      if (early != null && early.canScrubBeforePoll()) {
        startScrubber(early, earlierScrub);
      }
    }
    int schemaVersion = store.getSchemaVersion();
    if (schemaVersion != appliedSchemaVersion) {
      appliedSchemaVersion = schemaVersion;
      appliedSchemas = new TreeMap<>(store.getSchemas());
      schemaFingerprints =
          Map.copyOf(Maps.transformValues(appliedSchemas, SchemaCodec::computeFingerprint));
    }
    if (!appliedSchemas.isEmpty()) {
      feed.setSourceSchemas(appliedSchemas);
    }
    long changeCount = checkpoints.readChanges(feed);
    Optional<Scrub> scrub = feed.findCapability(Scrub.class);
    if (scrub.isEmpty()) {
      schedule.recordFailure(
          "connector '%s' cannot check its storage".formatted(config.connector()));
    } else if (scrubber == null) {
      startScrubber(scrub.get(), earlierScrub);
    }
    scrub.ifPresent(this::estimateRescanIfDue);
    return new CompletedRead(
        readTime,
        System.nanoTime(),
        changeCount,
        minInterval,
        schemaFingerprints,
        feed.findCapability(TypedStorage.class).map(TypedStorage::describeFields).orElse(Map.of()));
  }

  /** Identifies, by shard, the source's schema under which the index was read. */
  Map<ShardId, Long> getSchemaFingerprints() {
    return schemaFingerprints;
  }

  Duration getReorderingWindow() {
    return feed.getReorderingWindow();
  }

  /** Asks for a scrub pass that starts after {@code nanos}. May be called on any thread. */
  void requestScrub(long nanos) {
    Optional.ofNullable(scrubber).ifPresent(running -> running.requestPass(nanos));
  }

  /** May be called on any thread. */
  boolean isScrubbedSince(long nanos) {
    return Optional.ofNullable(scrubber)
        .filter(running -> running.isCheckedSince(nanos))
        .isPresent();
  }

  /** May be called on any thread. */
  RecordReadQueue getRecordReads() {
    return recordReads;
  }

  void checkIdleResources() {
    feed.findCapability(IdleMaintenance.class).ifPresent(IdleMaintenance::checkIdleResources);
  }

  void runRecordReads() {
    if (feed.isOpen()) {
      recordReads.runReads(feed.getRecordLookup());
    }
  }

  /** Scans a shard for the bytes of {@code keys}; one that it no longer holds has no entry. */
  Map<KeyId, byte[]> findKeys(ShardId shard, Set<KeyId> keys) throws IOException {
    Optional<KeyListing> listing = findKeyListing();
    return listing.isEmpty() ? Map.of() : KeyNamer.findKeys(listing.get(), hasher, shard, keys);
  }

  Optional<KeyListing> findKeyListing() {
    return feed.findCapability(KeyListing.class);
  }

  void continueCheckpoint() {
    checkpoints.continueWriting(feed);
  }

  void writeFinalCheckpoint() {
    if (feed.isOpen()) {
      checkpoints.writeFinal(feed);
    }
  }

  void closeReader() {
    checkpoints.discardWritten();
    try (CopyFeed _ = feed;
        Scrubber _ = scrubber) {

      scrubber = null;
    } catch (IOException e) {
      LOGGER.warn("Cannot close the reader of view {}", config.view(), e);
    }
  }

  private void startScrubber(Scrub scrub, Optional<CleanScrub> earlierScrub) {
    Scrubber started = new Scrubber(scrub, schedule, scrubLimiter);
    earlierScrub.ifPresent(started::continueFrom);
    scrubber = started;
    started.start();
  }

  private void estimateRescanIfDue(Scrub scrub) {
    if (System.nanoTime() - lastEstimateNanos >= ESTIMATE_INTERVAL.toNanos()) {
      lastEstimateNanos = System.nanoTime();
      Stream<CopyShard> shards = store.getShards().values().stream();
      long recordCount =
          store
              .getLoop()
              .callEvent(
                  () ->
                      shards
                          .mapToLong(shard -> shard.getSession().getIndex().countRecords())
                          .max()
                          .orElse(0));
      schedule.setRescanDuration(scrub.estimateRescanDuration(recordCount));
    }
  }
}
