package dev.catchup.testbed.runner.load;

import dev.catchup.testbed.runner.cluster.SourceTopic;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/** Sends the writes of one {@link ProducerGroup}. Its thread is the only user of its shards. */
final class LoadWorker implements AutoCloseable {
  private static final long IDLE_NANOS = 5_000_000;
  private static final int MAX_WRITES_PER_ITERATION = 10_000;
  private static final int INITIAL_RECORDS_PER_BATCH = 40;

  private final Producer<String, byte[]> producer;
  private final List<ShardLoad> shards;
  private final Consumer<Exception> failureHandler;
  private final PriorityQueue<ShardLoad> shardsByNextTime =
      new PriorityQueue<>(Comparator.comparingDouble(ShardLoad::getNextTime));

  /** Bounded by the number of faults in the scenario. */
  private final Queue<Command> commands = new ConcurrentLinkedQueue<>();

  private @Nullable Thread thread;

  /** Changes a shard; {@code time} is in seconds since the start of the load. */
  interface ShardAction {
    void run(ShardLoad shard, double time);
  }

  private record Command(ShardLoad shard, ShardAction action) {}

  LoadWorker(
      Producer<String, byte[]> producer,
      List<ShardLoad> shards,
      Consumer<Exception> failureHandler) {
    this.producer = producer;
    this.shards = shards;
    this.failureHandler = failureHandler;
  }

  /** Writes this worker's part of {@code totalCount} records, which are spread evenly. */
  void writeInitialRecords(long totalCount, int shardCount) {
    // Shards take turns, because a request carries only one batch per partition.
    for (long firstIndex = 0;
        firstIndex * shardCount < totalCount;
        firstIndex += INITIAL_RECORDS_PER_BATCH) {
      for (ShardLoad shard : shards) {
        long endIndex =
            Math.min(
                firstIndex + INITIAL_RECORDS_PER_BATCH,
                Math.ceilDiv(totalCount - shard.shard, shardCount));
        for (long index = firstIndex; index < endIndex; index++) {
          sendWrite(shard, shard.writes.createInitialWrite(index), _ -> {});
        }
      }
    }
    producer.flush();
  }

  void startLoad(LoadMeter meter) {
    shardsByNextTime.addAll(shards);
    thread =
        Thread.ofPlatform()
            .name("load-" + shards.getFirst().shard)
            .daemon()
            .start(() -> runLoad(meter));
  }

  void submitAction(ShardLoad shard, ShardAction action) {
    commands.add(new Command(shard, action));
  }

  private void runLoad(LoadMeter meter) {
    try {
      while (!Thread.currentThread().isInterrupted()) {
        double time = meter.getTime();
        boolean hasBacklog = sendDueWrites(meter, time);
        for (Command command = commands.poll(); command != null; command = commands.poll()) {
          shardsByNextTime.remove(command.shard());
          command.action().run(command.shard(), time);
          shardsByNextTime.add(command.shard());
        }
        if (!hasBacklog) {
          LockSupport.parkNanos(IDLE_NANOS);
        }
      }
    } catch (InterruptException e) {
      // stopLoad interrupted a send that was waiting for buffer memory.
      Thread.currentThread().interrupt();
    } catch (RuntimeException e) {
      failureHandler.accept(e);
    }
  }

  /** Returns whether more writes are due. */
  private boolean sendDueWrites(LoadMeter meter, double time) {
    for (int i = 0; i < MAX_WRITES_PER_ITERATION; i++) {
      if (shardsByNextTime.element().getNextTime() > time) {
        return false;
      }
      ShardLoad shard = shardsByNextTime.remove();
      ShardLoad.DueWrite due = shard.takeNextWrite();
      if (meter.isGracePeriodOver(time)) {
        shard.schedule.skipWritesBefore(time);
      }
      shardsByNextTime.add(shard);
      if (due != null) {
        sendWrite(
            shard,
            due.write(),
            metadata -> {
              meter.recordAcknowledgement(due, metadata);
              if (due.position() != null) {
                due.position().complete(metadata.offset());
              }
            });
      }
    }
    return true;
  }

  private void sendWrite(
      ShardLoad shard, ShardWrites.Write write, Consumer<RecordMetadata> acknowledgementHandler) {
    var _ =
        producer.send(
            new ProducerRecord<>(SourceTopic.NAME, shard.shard, write.key, write.value),
            (metadata, exception) -> {
              if (exception == null) {
                acknowledgementHandler.accept(metadata);
              } else {
                failureHandler.accept(exception);
              }
            });
  }

  /** Stops the thread, and returns once every write that it sent is acknowledged. */
  void stopLoad() throws InterruptedException {
    if (thread != null) {
      thread.interrupt();
      thread.join();
    }
    producer.flush();
  }

  @Override
  public void close() {
    if (thread != null) {
      thread.interrupt();
    }
    producer.close(Duration.ZERO);
  }
}
