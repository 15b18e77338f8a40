package dev.catchup.spi.copy;

import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardIndex;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.copy.RowChanges.Operation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Collects what a {@link CopyReader} reads. It passes the rows on in bounded parts during the poll,
 * so a scan of any size needs constant memory. A reader keeps no reference to it between polls.
 *
 * <p>Different shards may be written by different threads at once.
 */
public final class CopyBatch {
  /** Receives each shard's rows and events in order. No two calls overlap. */
  public interface Consumer {
    /** The batch reuses {@code rows} after the call. */
    void acceptRows(ShardId shard, RowChanges rows);

    void acceptEvent(ShardId shard, CopyEvent event);
  }

  /** Follows {@link #setSharedWatermark}, in place of one event for each shard. */
  public interface SharedWatermarkConsumer {
    void acceptSharedWatermark(Watermark watermark);

    /** States whether {@code shard} has the shared watermarks that follow. */
    void acceptSharing(ShardId shard, boolean isShared);
  }

  private static final int MAX_SPARE_COUNT = 64;

  private final Consumer consumer;
  private final @Nullable SharedWatermarkConsumer sharedConsumer;
  private final ShardIndex<Shard> shards;
  private final Object consumerLock = new Object();

  /** Those for which this poll has stated more than an unchanged watermark. */
  private final Queue<Shard> statedShards = new ConcurrentLinkedQueue<>();

  private final Set<Shard> sharingShards = new LinkedHashSet<>();

  /** No idle shard holds a buffer. */
  private final Queue<RowChanges> spareRows = new LinkedBlockingQueue<>(MAX_SPARE_COUNT);

  private @Nullable Watermark sharedWatermark;
  private boolean hasNewSharedWatermark;

  public CopyBatch(Set<ShardId> shardIds, Consumer consumer) {
    this(shardIds, consumer, null);
  }

  /** Without a {@code sharedConsumer}, each shard gets a shared watermark as its own event. */
  public CopyBatch(
      Set<ShardId> shardIds, Consumer consumer, @Nullable SharedWatermarkConsumer sharedConsumer) {
    this.consumer = consumer;
    this.sharedConsumer = sharedConsumer;
    shards = new ShardIndex<>(shardIds, Shard::new);
  }

  public Shard getShard(ShardId id) {
    return shards.getValue(id);
  }

  /** For a reader of one table. It is fast enough to be called for each row. */
  public Shard getShard(int number) {
    return shards.getValue(number);
  }

  public Collection<Shard> getShards() {
    return shards.getValues();
  }

  /** Returns whether this poll has a row, a new event or a problem, so that it must not wait. */
  public boolean hasChanges() {
    return hasNewSharedWatermark
        || statedShards.stream().anyMatch(shard -> shard.hasChanges || shard.problem != null);
  }

  /** Returns the shards for which this poll has a row, a new event, a problem or a condition. */
  public Collection<Shard> getStatedShards() {
    return Collections.unmodifiableCollection(statedShards);
  }

  /**
   * Sets the watermark of each shard that has called {@link Shard#shareWatermark}, so that a poll
   * need not visit its idle tables. It follows the rows of the poll.
   */
  public void setSharedWatermark(Watermark claim) {
    synchronized (consumerLock) {
      hasNewSharedWatermark |= !sharingShards.isEmpty() && !claim.equals(sharedWatermark);
      sharedWatermark = claim;
      if (sharedConsumer != null) {
        sharedConsumer.acceptSharedWatermark(claim);
      } else {
        sharingShards.forEach(shard -> consumer.acceptEvent(shard.id, claim));
      }
    }
  }

  /** Returns the number of shards that have the shared watermark; a new batch has none. */
  public int countSharingShards() {
    synchronized (consumerLock) {
      return sharingShards.size();
    }
  }

  /** Forgets the statuses of the previous poll. The caller of a poll does this first. */
  public void beginPoll() {
    statedShards.forEach(Shard::beginPoll);
    statedShards.removeIf(shard -> !shard.isStated);
    hasNewSharedWatermark = false;
  }

  /** Passes on the remaining rows. The caller of a poll does this last. */
  public void flushRows() {
    statedShards.forEach(Shard::flushRows);
  }

  /**
   * One shard's part of the batch. A reader uses one of the four pairs of row methods.
   *
   * <p>{@code key} is the hash of the source record's key, {@code rowHash} is defined by {@link
   * RowHasher}, and {@code position} is the source position that the row claims, or {@link
   * Positions#NONE}. Deleting what does not exist has no effect.
   */
  public final class Shard {
    private final ShardId id;

    private final List<CopyCondition> conditions = new ArrayList<>();
    private @Nullable ShardProblem problem;
    private @Nullable Watermark watermark;
    private @Nullable RowChanges rows;
    private boolean hasChanges;
    private boolean isStated;
    private boolean isSharing;

    private Shard(ShardId id) {
      this.id = id;
    }

    public ShardId getId() {
      return id;
    }

    /** Replaces a record, in a store that cannot hold two rows for one key. */
    public void putRecord(KeyId key, long position, long rowHash) {
      addChange(Operation.PUT_RECORD, RowChanges.NO_ID, key, position, rowHash);
    }

    public void deleteRecord(KeyId key) {
      addChange(Operation.DELETE_RECORD, RowChanges.NO_ID, key, 0, 0);
    }

    /**
     * Deletes each record of {@link #putRecord} whose position is lower, as a log's retention does.
     */
    public void deleteRecordsBelow(long position) {
      addChange(Operation.DELETE_RECORDS_BELOW, RowChanges.NO_ID, RowChanges.NO_ID, position, 0);
    }

    /** Replaces the row whose storage key hashes to {@code rowId}. */
    public void putRow(KeyId rowId, KeyId key, long position, long rowHash) {
      addChange(Operation.PUT_ROW, rowId, key, position, rowHash);
    }

    public void deleteRow(KeyId rowId) {
      addChange(Operation.DELETE_ROW, rowId, RowChanges.NO_ID, 0, 0);
    }

    /**
     * Like {@link #putRow}, for a store whose storage key contains the record's key. A record with
     * one row then needs about half the memory.
     *
     * @param rowTag a hash of the storage key
     */
    public void putKeyedRow(KeyId key, long rowTag, long position, long rowHash) {
      addChange(Operation.PUT_KEYED_ROW, key.deriveRowId(rowTag), key, position, rowHash);
    }

    public void deleteKeyedRow(KeyId key, long rowTag) {
      addChange(Operation.DELETE_KEYED_ROW, key.deriveRowId(rowTag), key, 0, 0);
    }

    /** Adds a row, for a reader that itself knows the hash of each row that disappears. */
    public void addRow(KeyId key, long position, long rowHash) {
      addChange(Operation.ADD_ROW, RowChanges.NO_ID, key, position, rowHash);
    }

    public void removeRow(KeyId key, long rowHash) {
      addChange(Operation.REMOVE_ROW, RowChanges.NO_ID, key, 0, rowHash);
    }

    /** Describes the row of the previous call. */
    public void annotateLastRow(RowAnnotation annotation) {
      getRows().annotateLastChange(annotation);
    }

    /** States the cells of the row of the previous call. Only those of a joined view have any. */
    public void setLastRowCells(@Nullable RowCells cells) {
      if (cells != null) {
        annotateLastRow(cells);
      }
    }

    public void addEvent(CopyEvent event) {
      endSharing();
      if (!event.equals(watermark)) {
        hasChanges = true;
        markStated();
      }
      if (event instanceof Watermark claim) {
        // Only the last one of a poll counts, so it need not split the rows.
        watermark = claim;
      } else {
        watermark = event instanceof CopyEvent.Reset ? null : watermark;
        flushRows();
      }
      synchronized (consumerLock) {
        consumer.acceptEvent(id, event);
      }
    }

    /** Adds a {@link CopyEvent.Reset}, with which each shard of a new reader begins. */
    public void reset() {
      addEvent(new CopyEvent.Reset());
    }

    public void setWatermark(Watermark claim) {
      addEvent(claim);
    }

    /** See {@link CopyEvent.ExactPosition}. Only the last one of a poll counts. */
    public void setExactPosition(long position) {
      qualifyWatermark(new CopyEvent.ExactPosition(position));
    }

    /** See {@link CopyEvent.TentativeWatermark}. It follows {@link #setWatermark}. */
    public void setTentativeWatermark(long position) {
      qualifyWatermark(new CopyEvent.TentativeWatermark(position));
    }

    /** Such an event changes only with a row or the watermark, so it ends no wait. */
    private void qualifyWatermark(CopyEvent event) {
      synchronized (consumerLock) {
        consumer.acceptEvent(id, event);
      }
    }

    /** Gives the shard each shared watermark from now on, until its next row, event or problem. */
    public void shareWatermark() {
      synchronized (consumerLock) {
        if (!isSharing) {
          flushRows();
          isSharing = true;
          sharingShards.add(this);
          if (sharedConsumer != null) {
            sharedConsumer.acceptSharing(id, true);
          }
        }
      }
    }

    /** Sets what {@link #findWatermark} returns, after the consumer has loaded a checkpoint. */
    public void restoreWatermark(Watermark saved) {
      watermark = saved;
    }

    /**
     * Returns the last watermark since the reset. It may be an earlier reader's, or a restored one.
     */
    public Optional<Watermark> findWatermark() {
      return Optional.ofNullable(watermark);
    }

    /** States that this poll proves nothing about the shard. Its rows and the reader are kept. */
    public void setProblem(ShardProblem newProblem) {
      endSharing();
      problem = newProblem;
      markStated();
    }

    public void addCondition(CopyCondition condition) {
      conditions.add(condition);
      markStated();
    }

    /** Returns what has been stated since {@link CopyBatch#beginPoll}. */
    public ShardStatus getStatus() {
      return new ShardStatus(problem, List.copyOf(conditions));
    }

    private void addChange(
        Operation operation, KeyId rowId, KeyId key, long position, long rowHash) {
      if (rows != null && rows.size() == RowChanges.CAPACITY) {
        deliverRows(rows);
      }
      getRows().addChange(operation, rowId, key, position, rowHash);
      hasChanges = true;
    }

    private RowChanges getRows() {
      if (rows == null) {
        endSharing();
        markStated();
        rows = Objects.requireNonNullElseGet(spareRows.poll(), RowChanges::new);
      }
      return rows;
    }

    private void markStated() {
      if (!isStated) {
        isStated = true;
        statedShards.add(this);
      }
    }

    private void endSharing() {
      if (isSharing) {
        synchronized (consumerLock) {
          isSharing = false;
          sharingShards.remove(this);
          watermark = sharedWatermark != null ? sharedWatermark : watermark;

          if (sharedConsumer != null) {
            sharedConsumer.acceptSharing(id, false);
          }
        }
      }
    }

    private void beginPoll() {
      conditions.clear();
      problem = null;
      hasChanges = false;
      isStated = rows != null;
    }

    /** Passes on this shard's remaining rows. */
    public void flushRows() {
      RowChanges buffer = rows;
      if (buffer != null) {
        rows = null;
        try {
          deliverRows(buffer);
        } finally {
          var _ = spareRows.offer(buffer);
        }
      }
    }

    private void deliverRows(RowChanges buffer) {
      try {
        if (buffer.size() > 0) {
          synchronized (consumerLock) {
            consumer.acceptRows(id, buffer);
          }
        }
      } finally {
        buffer.clear();
      }
    }
  }
}
