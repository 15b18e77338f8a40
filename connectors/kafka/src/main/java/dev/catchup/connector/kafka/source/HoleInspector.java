package dev.catchup.connector.kafka.source;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.kafka.client.BatchClient;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;

/** Completes inspections with the batch headers and transaction markers that a consumer hides. */
final class HoleInspector {
  private final BatchClient client;

  HoleInspector(BatchClient client) {
    this.client = client;
  }

  /**
   * Fetches for all of {@code leader}'s partitions together. A failure ends up in each inspection.
   */
  void inspectHoles(Node leader, Map<TopicPartition, HoleInspection> inspections) {
    try {
      readPages(leader, new HashMap<>(inspections));
    } catch (IOException | KafkaException e) {
      inspections.values().stream()
          .filter(inspection -> !inspection.isComplete())
          .forEach(inspection -> inspection.recordFailure(e.toString()));
    }
  }

  /** Runs the searches that {@link #inspectHoles} left in {@code inspections}. */
  void searchHiddenBatches(Node leader, Map<TopicPartition, HoleInspection> inspections) {
    try {
      runSearches(leader, new HashMap<>(inspections));
    } catch (IOException | KafkaException e) {
      inspections.values().stream()
          .filter(inspection -> inspection.findSearch() != null)
          .forEach(inspection -> inspection.recordFailure(e.toString()));
    }
  }

  /** Returns the partitions whose page at {@code offsets} has a negative base offset. */
  Set<TopicPartition> findNegativeOffsets(Node leader, Map<TopicPartition, Long> offsets) {
    Set<TopicPartition> partitions = new HashSet<>();
    for (var entry : offsets.entrySet()) {
      try {
        PartitionData page = client.fetchCommittedPage(leader, entry.getKey(), entry.getValue());
        for (var batch : FetchResponse.recordsOrFail(page).batches()) {
          if (batch.baseOffset() < 0) {
            partitions.add(entry.getKey());
          }
        }
      } catch (KafkaException _) {
        // The consumer reports a malformed batch itself.
      } catch (IOException _) {
        break; // Each further fetch could take a timeout.
      }
    }
    return partitions;
  }

  private void readPages(Node leader, Map<TopicPartition, HoleInspection> pending)
      throws IOException {
    int maxByteCount = client.getMaxPageByteCount();
    while (!pending.isEmpty()) {
      boolean hasProgress = false;
      Map<TopicPartition, Long> offsets = new LinkedHashMap<>();
      pending.forEach((partition, holes) -> offsets.put(partition, holes.getFetchOffset()));
      Map<Integer, PartitionData> pages = client.fetchPages(leader, offsets, maxByteCount);
      for (var entry : pending.entrySet()) {
        PartitionData page = pages.get(entry.getKey().partition());
        hasProgress |= page != null && passPage(page, entry.getValue());
      }
      pending.values().removeIf(HoleInspection::isComplete);
      if (!hasProgress) {
        throw new IOException("broker " + leader.id() + " returned no batch");
      }
    }
  }

  private void runSearches(Node leader, Map<TopicPartition, HoleInspection> pending)
      throws IOException {
    while (true) {
      pending.values().removeIf(inspection -> inspection.findSearch() == null);
      if (pending.isEmpty()) {
        return;
      }
      Map<TopicPartition, Long> timestamps = new HashMap<>();
      pending.forEach(
          (partition, inspection) ->
              timestamps.put(partition, requireNonNull(inspection.findSearch()).getTimestamp()));
      Map<Integer, ListOffsetsPartitionResponse> lookups =
          client.lookUpTimestamps(leader, timestamps);
      for (var entry : pending.entrySet()) {
        ListOffsetsPartitionResponse lookup = lookups.get(entry.getKey().partition());
        if (lookup == null) {
          throw new IOException("broker " + leader.id() + " omitted " + entry.getKey());
        }
        passLookup(leader, entry.getKey(), lookup, entry.getValue());
      }
    }
  }

  private void passLookup(
      Node leader,
      TopicPartition partition,
      ListOffsetsPartitionResponse lookup,
      HoleInspection inspection)
      throws IOException {
    HiddenBatchSearch search = requireNonNull(inspection.findSearch());
    long offset = lookup.offset();
    if (lookup.errorCode() != Errors.NONE.code()) {
      inspection.recordFailure(Errors.forCode(lookup.errorCode()).name());
    } else if (!search.isSuspect(offset)) {
      inspection.acceptSearchOutcome(search.acceptMiss(), offset);
    } else {
      // A broker returns the first batch of a response whatever its size.
      PartitionData page =
          client.fetchPages(leader, Map.of(partition, offset), 1).get(partition.partition());
      if (page == null || page.errorCode() != Errors.NONE.code()) {
        inspection.recordFailure("the fetch at offset " + offset + " failed");
      } else {
        inspection.acceptSearchOutcome(
            search.acceptPage(offset, FetchResponse.recordsOrFail(page).batches()), offset);
      }
    }
  }

  private static boolean passPage(PartitionData page, HoleInspection inspection) {
    if (page.errorCode() != Errors.NONE.code()) {
      inspection.recordFailure(Errors.forCode(page.errorCode()).name());
      return true;
    }
    return inspection.acceptPage(FetchResponse.recordsOrFail(page).batches(), page.highWatermark());
  }
}
