package dev.catchup.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.ConcurrentKeyListing;
import dev.catchup.spi.copy.Copy;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.CopyReader;
import dev.catchup.spi.copy.EarlyScrub;
import dev.catchup.spi.copy.KeyListing;
import dev.catchup.spi.copy.RecordLookup;
import dev.catchup.spi.copy.ResumableCopy;
import dev.catchup.spi.copy.Scrub;
import dev.catchup.spi.copy.Visibility;
import dev.catchup.spi.copy.Watermark;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A store that is the list of its own changes. */
public final class InMemoryCopy implements Copy, ResumableCopy {
  private sealed interface Change {
    int shard();
  }

  private record Put(int shard, String key, String document, long position) implements Change {}

  private record Delete(int shard, String key) implements Change {}

  private record Claim(int shard, long position) implements Change {}

  private final List<Change> changes = Collections.synchronizedList(new ArrayList<>());
  private final Queue<Change> unscrubbedChanges = new ConcurrentLinkedQueue<>();
  public final AtomicLong accessCount = new AtomicLong();
  public volatile boolean isUnreadable;
  public volatile boolean isScrubStalled;
  final AtomicInteger deliveredCount = new AtomicInteger();
  final AtomicInteger readerCount = new AtomicInteger();
  final AtomicInteger scrubStepCount = new AtomicInteger();
  volatile boolean scrubsEarly;
  volatile boolean storesWatermarks = true;
  volatile Duration reorderingWindow = Duration.ZERO;

  /** Runs at the end of each read. */
  volatile Runnable readListener = () -> {};

  /** If set, later readers are a {@link ConcurrentKeyListing} that waits for a permit. */
  volatile Semaphore keyListingPermits;

  public void putRecord(int shard, String key, String document, long position) {
    changes.add(new Put(shard, key, document, position));
  }

  public void deleteRecord(int shard, String key) {
    changes.add(new Delete(shard, key));
  }

  /** Loses a record in a way that only a scrub reveals. */
  public void damageRecord(int shard, String key) {
    unscrubbedChanges.add(new Delete(shard, key));
  }

  public void setWatermark(int shard, long position) {
    changes.add(new Claim(shard, position));
  }

  /** Forgets the newest changes, as a restore from a backup does. */
  void dropChanges(int changeCount) {
    changes.subList(changes.size() - changeCount, changes.size()).clear();
  }

  @Override
  public boolean needsLivenessSignal() {
    return false;
  }

  @Override
  public boolean hasSharedWatermark() {
    return false;
  }

  @Override
  public CopyReader openReader(Set<ShardId> shards, RowHasher hasher) {
    readerCount.incrementAndGet();
    return keyListingPermits == null
        ? new StoreReader(shards, hasher)
        : new SlowListingReader(shards, hasher);
  }

  @Override
  public CopyReader resumeReader(Set<ShardId> shards, RowHasher hasher, DataInput checkpoint)
      throws IOException {
    readerCount.incrementAndGet();
    StoreReader reader = new StoreReader(shards, hasher);
    int nextIndex = checkpoint.readInt();
    reader.nextIndex = nextIndex <= changes.size() ? nextIndex : 0;
    return reader;
  }

  private final class SlowListingReader extends StoreReader implements ConcurrentKeyListing {
    SlowListingReader(Set<ShardId> shards, RowHasher hasher) {
      super(shards, hasher);
    }

    @Override
    public void listKeys(ShardId id, Consumer<byte[]> consumer) {
      keyListingPermits.acquireUninterruptibly();
      keyListingPermits.release();
      super.listKeys(id, consumer);
    }
  }

  private class StoreReader
      implements CopyReader, EarlyScrub, KeyListing, RecordLookup, ResumableCopy.Reader {
    private final Set<Integer> shards;
    private final RowHasher hasher;
    private int nextIndex;

    StoreReader(Set<ShardId> shards, RowHasher hasher) {
      this.shards = ShardId.listNumbers(shards);
      this.hasher = hasher;
    }

    @Override
    public Visibility poll(CopyBatch batch, Duration maxWait) throws IOException {
      accessCount.incrementAndGet();
      if (isUnreadable) {
        throw new IOException("permission denied");
      }
      if (nextIndex == 0) {
        batch.getShards().forEach(CopyBatch.Shard::reset);
      }
      for (; nextIndex < changes.size(); nextIndex++) {
        if (shards.contains(changes.get(nextIndex).shard())) {
          deliverChange(batch, changes.get(nextIndex));
        }
      }
      readListener.run();
      return new Visibility(Visibility.Delay.NONE, OptionalLong.empty(), false, reorderingWindow);
    }

    @Override
    public boolean canScrubBeforePoll() {
      return scrubsEarly;
    }

    @Override
    public Duration estimateRescanDuration(long recordCount) {
      return Duration.ZERO;
    }

    @Override
    public Scrub.Step scrubStorage(long maxByteCount) {
      accessCount.incrementAndGet();
      scrubStepCount.incrementAndGet();
      Stream.generate(unscrubbedChanges::poll).takeWhile(Objects::nonNull).forEach(changes::add);
      return new Scrub.Step(1, 1, !isScrubStalled);
    }

    @Override
    public void listKeys(ShardId id, Consumer<byte[]> consumer) {
      int shard = id.number();
      for (Change change : List.copyOf(changes)) {
        if (change instanceof Put put && put.shard() == shard) {
          consumer.accept(put.key().getBytes(UTF_8));
        }
      }
    }

    @Override
    public List<RowFields> readRecord(ShardId id, byte[] key) {
      int shard = id.number();
      String name = new String(key, UTF_8);
      List<RowFields> rows = List.of();
      for (Change change : List.copyOf(changes)) {
        if (change instanceof Put put && put.shard() == shard && put.key().equals(name)) {
          byte[] json = put.document().getBytes(UTF_8);
          rows =
              List.of(
                  hasher
                      .createJsonRowHasher("_position", new BitSet())
                      .hashFields(json, 0, json.length));
        } else if (change.equals(new Delete(shard, name))) {
          rows = List.of();
        }
      }
      return rows;
    }

    @Override
    public void writeCheckpoint(DataOutput output) throws IOException {
      output.writeInt(nextIndex);
    }

    @Override
    public void close() {}

    private void deliverChange(CopyBatch batch, Change change) {
      deliveredCount.incrementAndGet();
      if (change instanceof Claim && !storesWatermarks) {
        return;
      }
      switch (change) {
        case Claim(int shard, long position) ->
            batch.getShard(shard).setWatermark(Watermark.of(position));
        case Delete(int shard, String name) -> {
          byte[] key = name.getBytes(UTF_8);
          batch.getShard(shard).deleteRecord(hasher.hashKey(key, 0, key.length));
        }
        case Put(int shard, String name, String document, long position) -> {
          byte[] key = name.getBytes(UTF_8);
          byte[] json = document.getBytes(UTF_8);
          long rowHash =
              hasher
                  .createJsonRowHasher("_position", new BitSet())
                  .hashRow(json, 0, json.length)
                  .hash();
          batch.getShard(shard).putRecord(hasher.hashKey(key, 0, key.length), position, rowHash);
        }
      }
    }
  }
}
