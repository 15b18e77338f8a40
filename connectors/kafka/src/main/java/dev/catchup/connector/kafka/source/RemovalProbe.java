package dev.catchup.connector.kafka.source;

import dev.catchup.connector.kafka.client.BatchClient;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Finds the offsets that compaction or retention has removed from an in-sync replica. Each replica
 * has a cleaner of its own, and a consumer with a {@code client.rack} reads from a follower.
 *
 * <p>Only each fetch has a timeout. One for the whole probe would discard its progress, and so fail
 * at each attempt.
 */
final class RemovalProbe {
  /** A broker returns a larger first batch whole, so a response is at most one batch larger. */
  private static final int PAGE_BYTE_COUNT = 32 << 10;

  private final BatchClient client;
  private final TopicPartition partition;
  private final long[] offsets;
  private final BitSet removedIndexes = new BitSet();

  RemovalProbe(BatchClient client, TopicPartition partition, long[] ascendingOffsets) {
    this.client = client;
    this.partition = partition;
    offsets = ascendingOffsets;
  }

  long[] findRemovedOffsets(PartitionRoute route) throws IOException {
    probeReplica(route.leader());
    for (Node follower : route.followers()) {
      probeReplica(follower);
    }
    return removedIndexes.stream().mapToLong(index -> offsets[index]).toArray();
  }

  private void probeReplica(Node replica) throws IOException {
    int index = removedIndexes.nextClearBit(0);
    while (index < offsets.length) {
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedIOException("interrupted while probing " + partition);
      }
      PartitionData page = client.fetchPage(replica, partition, offsets[index], PAGE_BYTE_COUNT);
      Errors error = Errors.forCode(page.errorCode());
      if (error == Errors.OFFSET_OUT_OF_RANGE) {
        // An in-sync replica has reached every committed offset, so this one is below its start.
        removedIndexes.set(index);
      } else if (error == Errors.OFFSET_NOT_AVAILABLE
          || (error == Errors.NONE && page.highWatermark() <= offsets[index])) {
        return; // The replica has yet to learn of the commit, and its cleaner stays below that.
      } else if (error != Errors.NONE) {
        throw new IOException(
            "broker %d refused a fetch of %s: %s".formatted(replica.id(), partition, error.name()));
      } else {
        index = acceptPage(page, index);
      }
      index = removedIndexes.nextClearBit(index);
    }
  }

  /** Returns the index of the first offset that lies past the page. */
  private int acceptPage(PartitionData page, int firstIndex) throws IOException {
    int index = firstIndex;
    for (RecordBatch batch : FetchResponse.recordsOrFail(page).batches()) {
      if (index == offsets.length || batch.nextOffset() <= offsets[index]) {
        continue;
      }
      batch.ensureValid();
      Set<Long> presentOffsets = new HashSet<>();
      for (Record record : batch) {
        presentOffsets.add(record.offset());
      }
      for (; index < offsets.length && offsets[index] < batch.nextOffset(); index++) {
        if (!presentOffsets.contains(offsets[index])) {
          removedIndexes.set(index);
        }
      }
    }
    if (index == firstIndex) {
      throw new IOException(
          "a fetch of %s at offset %d returned no batch".formatted(partition, offsets[index]));
    }
    return index;
  }
}
