package dev.catchup.agent.copy;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.RateLimiter;
import dev.catchup.config.CopyConfig;
import dev.catchup.protocol.SchemaCodec;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.SourceSchema;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connector's reader of one store and its scrub, reopened after each failure. One thread. */
final class StoreReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreReader.class);

  private final CopyConfig config;
  private final RowHasher hasher;
  private final StoreCheckpoints checkpoints;
  private final ScrubSchedule schedule;
  private final RateLimiter scrubLimiter;
  private final Runnable firstScrubListener;
  private final RecordReadQueue recordReads = new RecordReadQueue();
  private @Nullable CopyReader reader;
  private volatile @Nullable Scrubber scrubber;

  /** The source's schemas by shard as source agents last stated them, and as the last read used. */
  private final Map<Integer, SourceSchema> receivedSchemas = new ConcurrentHashMap<>();

  private Map<Integer, SourceSchema> appliedSchemas = Map.of();
  private Map<Integer, Long> schemaFingerprints = Map.of();

  StoreReader(
      CopyConfig config,
      RowHasher hasher,
      StoreCheckpoints checkpoints,
      ScrubSchedule schedule,
      RateLimiter scrubLimiter,
      Runnable firstScrubListener) {
    this.firstScrubListener = firstScrubListener;
    this.config = config;
    this.hasher = hasher;
    this.checkpoints = checkpoints;
    this.schedule = schedule;
    this.scrubLimiter = scrubLimiter;
  }

  /**
   * Brings the indexes up to date. After an exception the caller must call {@link #closeReader}.
   */
  ReadTime readChanges() throws IOException {
    ReadTime readTime =
        new ReadTime(
            System.nanoTime(),
            scrubber == null ? OptionalLong.empty() : scrubber.getCheckedNanos());
    if (reader == null) {
      reader = checkpoints.openReader(config, hasher);
    }
    if (!appliedSchemas.equals(receivedSchemas)) {
      appliedSchemas = new TreeMap<>(receivedSchemas);
      schemaFingerprints =
          Map.copyOf(Maps.transformValues(appliedSchemas, SchemaCodec::computeFingerprint));
    }
    if (!appliedSchemas.isEmpty()) {
      reader.setSourceSchemas(appliedSchemas);
    }
    checkpoints.readChanges(reader);
    if (scrubber == null) {
      scrubber = new Scrubber(reader, schedule, scrubLimiter, firstScrubListener);
      scrubber.start();
    }
    return readTime;
  }

  /** Takes effect with the next read. May be called on any thread. */
  void receiveSchemas(Map<Integer, SourceSchema> schemasByShard) {
    receivedSchemas.putAll(schemasByShard);
  }

  /** Identifies, by shard, the source's schema under which the index was read. */
  Map<Integer, Long> getSchemaFingerprints() {
    return schemaFingerprints;
  }

  Duration getReorderingWindow() {
    return reader == null ? Duration.ZERO : reader.getReorderingWindow();
  }

  void recordLargestShard(long recordCount) {
    if (reader != null) {
      schedule.setRescanDuration(reader.estimateRescanDuration(recordCount));
    }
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
    if (reader != null) {
      reader.checkIdleResources();
    }
  }

  void runRecordReads() {
    if (reader != null) {
      recordReads.runReads(reader);
    }
  }

  /** Scans a shard for the bytes of {@code keys}; one that it no longer holds has no entry. */
  Map<KeyId, byte[]> findKeys(int shard, Set<KeyId> keys) throws IOException {
    Map<KeyId, byte[]> names = new HashMap<>();
    if (reader != null) {
      reader.listKeys(
          shard,
          key -> {
            KeyId id = hasher.hashKey(key, 0, key.length);
            if (keys.contains(id)) {
              names.put(id, key.clone());
            }
          });
    }
    return names;
  }

  /** Continues the periodic checkpoint, or writes a whole one if {@code isFinal}. */
  void writeCheckpoint(boolean isFinal) {
    if (reader != null && isFinal) {
      checkpoints.writeFinal(reader);
    } else if (reader != null) {
      checkpoints.continueWriting(reader);
    }
  }

  void closeReader() {
    checkpoints.discardWritten();
    try (CopyReader _ = reader;
        Scrubber _ = scrubber) {
      reader = null;
      scrubber = null;
    } catch (IOException e) {
      LOGGER.warn("Cannot close the reader of view {}", config.view(), e);
    }
  }
}
