package dev.catchup.connector.kafka.client;

import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Selects the committed data of one {@code read_committed} fetch, which a broker sends unfiltered.
 */
public final class AbortFilter {
  private final Queue<AbortedTransaction> pendingTransactions =
      new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
  private final Set<Long> abortedProducerIds = new HashSet<>();

  public AbortFilter(PartitionData page) {
    if (page.abortedTransactions() != null) {
      pendingTransactions.addAll(page.abortedTransactions());
    }
  }

  /** Takes every batch of the page, in order. Returns false for markers and aborted data. */
  public boolean acceptBatch(RecordBatch batch) {
    while (!pendingTransactions.isEmpty()
        && pendingTransactions.element().firstOffset() < batch.nextOffset()) {
      abortedProducerIds.add(pendingTransactions.remove().producerId());
    }
    if (!batch.isControlBatch()) {
      return !batch.isTransactional() || !abortedProducerIds.contains(batch.producerId());
    }
    for (Record marker : batch) {
      if (ControlRecordType.parse(marker.key()) == ControlRecordType.ABORT) {
        abortedProducerIds.remove(batch.producerId());
      }
    }
    return false;
  }
}
