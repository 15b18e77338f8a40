package dev.catchup.connector.kafka.source;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.kafka.client.BatchClient;
import dev.catchup.connector.kafka.client.BatchClient.Connection;
import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.connector.kafka.client.LeaderHead;
import dev.catchup.connector.kafka.source.ReadRequest.CheckSize;
import dev.catchup.connector.kafka.source.ReadRequest.Fetch;
import dev.catchup.connector.kafka.source.ReadRequest.Verify;
import dev.catchup.connector.kafka.source.ReadResult.Failure;
import dev.catchup.connector.kafka.source.ReadResult.Fetched;
import dev.catchup.connector.kafka.source.ReadResult.Retry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link ReadRequest}s from one broker. It blocks, and shares no state with the reader's
 * thread. Confined to one thread.
 */
final class LeaderReader implements AutoCloseable {
  private final Node leader;
  private final BatchClient client;
  private final FetchSession session;
  private final BufferSupplier buffers = BufferSupplier.create();

  /** Null if this reader follows heads, in a session. */
  private final @Nullable HoleResolver holeResolver;

  LeaderReader(KafkaSettings settings, String clientId, Node leader, boolean readsBacklogs) {
    this.leader = leader;
    client = settings.createBatchClient(clientId);
    session = new FetchSession(client, leader);
    holeResolver =
        readsBacklogs
            ? new HoleResolver(client, new FollowerReader(settings.createBatchClient(clientId)))
            : null;
  }

  /** A partition without a result is to be read again at the next interval. */
  Map<TopicPartition, ReadResult> readPartitions(List<ReadRequest> requests, int maxByteCount)
      throws IOException {
    Connection connection = client.connectBroker(leader);
    Map<TopicPartition, ReadResult> results = new HashMap<>();
    Map<TopicPartition, Verify> verifications = new HashMap<>();
    Map<TopicPartition, Fetch> fetches = new LinkedHashMap<>();
    List<PartitionRoute> checkedRoutes = new ArrayList<>();
    for (ReadRequest request : requests) {
      TopicPartition partition = request.route().partition();
      switch (request) {
        case Verify verify -> verifications.put(partition, verify);
        case Fetch fetch when connection.equals(fetch.verifiedConnection()) ->
            fetches.put(partition, fetch);
        case Fetch _ -> results.put(partition, Retry.AFTER_VERIFICATION);
        case ReadRequest.CheckEpoch check -> checkedRoutes.add(check.route());
        case CheckSize size -> results.put(partition, checkSize(size.check()));
      }
    }
    if (!verifications.isEmpty()) {
      results.putAll(
          new LogVerifier(client, session, connection, leader, verifications).verifyLogs());
    }
    if (!fetches.isEmpty() || !checkedRoutes.isEmpty()) {
      fetchRecords(fetches, checkedRoutes, maxByteCount, results);
      fetchPendingPages(fetches, maxByteCount, results);
    }
    if (!connection.equals(client.getConnection())) {
      throw new IOException("the connection was closed during a read");
    }
    return results;
  }

  long readMetadataOffset() throws IOException {
    return client.findMetadataOffset(leader);
  }

  /** May be called on any thread. */
  void cancelRequests() {
    client.cancelRequests();
    if (holeResolver != null) {
      holeResolver.followerReader().cancelRequests();
    }
  }

  @Override
  public void close() {
    client.close();
    buffers.close();
    if (holeResolver != null) {
      holeResolver.followerReader().close();
    }
  }

  private void fetchRecords(
      Map<TopicPartition, Fetch> fetches,
      List<PartitionRoute> checkedRoutes,
      int maxByteCount,
      Map<TopicPartition, ReadResult> results)
      throws IOException {
    Map<TopicPartition, FetchRequest.PartitionData> partitions = new LinkedHashMap<>();
    fetches.forEach(
        (partition, fetch) ->
            partitions.put(
                partition, createFetch(fetch.route(), fetch.offset(), fetch.maxByteCount())));
    for (Fetch fetch : fetches.values()) {
      partitions.computeIfAbsent(getNextPartition(fetch), _ -> createFetch(fetch.route(), 0, 0));
    }
    checkedRoutes.forEach(
        route -> partitions.put(route.partition(), createFetch(route, Long.MAX_VALUE, 0)));
    long sentNanos = System.nanoTime();
    Map<TopicPartition, PartitionData> pages =
        holeResolver == null
            ? session.fetchChanges(partitions, maxByteCount)
            : session.fetchInOrder(partitions, maxByteCount);
    for (PartitionRoute route : checkedRoutes) {
      PartitionData page = pages.get(route.partition());
      if (page != null) {
        results.put(route.partition(), parseEpochCheck(page, sentNanos));
      }
    }
    HeapShares shares = HeapShares.divideHeap(pages.values(), maxByteCount);
    long remainingFillByteCount = HoleResolver.MAX_FILL_BYTE_COUNT;
    for (Fetch fetch : fetches.values()) {
      PartitionData page = pages.get(fetch.route().partition());
      PartitionData nextPage = pages.get(getNextPartition(fetch));
      if (page == null || nextPage == null) {
        continue;
      }
      ReadResult result = checkErrors(fetch, page, nextPage, shares.responseByteCount() > 0);
      if (result == null) {
        LeaderHead head = LeaderHead.createHead(page, fetch.route().leaderEpoch(), sentNanos);
        result = parsePage(fetch, page, head, shares.computeShare(page));
      }
      if (result instanceof Fetched leaderResult && leaderResult.page().hasHoles()) {
        result =
            holeResolver == null || remainingFillByteCount <= 0
                ? Retry.WITH_INSPECTION
                : holeResolver.resolveHoles(fetch, leaderResult);
        if (result instanceof Fetched filled) {
          remainingFillByteCount -= filled.byteCount() - leaderResult.byteCount();
        }
      }
      results.put(fetch.route().partition(), result);
    }
  }

  /**
   * Returns the partition after the topic's last one. Added partitions take over keys of the
   * others, so each fetch asks for it, and gives heads only while the broker does not know it.
   */
  private static TopicPartition getNextPartition(Fetch fetch) {
    return new TopicPartition(fetch.route().partition().topic(), fetch.route().partitionCount());
  }

  private static FetchRequest.PartitionData createFetch(
      PartitionRoute route, long offset, int byteCount) {
    return new FetchRequest.PartitionData(
        route.topicId(), offset, -1, byteCount, Optional.of(route.leaderEpoch()));
  }

  /** A replica compares the topic ID, then the epoch, and only then the impossible offset. */
  private static ReadResult parseEpochCheck(PartitionData page, long sentNanos) {
    return switch (Errors.forCode(page.errorCode())) {
      case OFFSET_OUT_OF_RANGE, UNKNOWN_LEADER_EPOCH ->
          new ReadResult.EpochChecked(false, sentNanos);
      case FENCED_LEADER_EPOCH -> new ReadResult.EpochChecked(true, sentNanos);
      default -> Retry.AT_NEXT_INTERVAL;
    };
  }

  private static @Nullable ReadResult checkErrors(
      Fetch fetch, PartitionData page, PartitionData nextPage, boolean hasAnyRecords) {
    Errors error = Errors.forCode(page.errorCode());
    if (error != Errors.NONE) {
      return Failure.createFailure(error, fetch.offset());
    }
    if (nextPage.errorCode() != Errors.UNKNOWN_TOPIC_OR_PARTITION.code()) {
      return new Failure(Failure.Kind.TRANSIENT, "the topic has gained partitions");
    }
    // A full response may leave no room for some partitions, but never for all.
    return !hasAnyRecords && fetch.offset() < page.lastStableOffset()
        ? new Failure(Failure.Kind.TRANSIENT, "no batch was returned at offset " + fetch.offset())
        : null;
  }

  private ReadResult parsePage(
      Fetch fetch, PartitionData page, LeaderHead head, long maxHeapByteCount) {
    try {
      RecordPage records = RecordPage.parsePage(page, fetch.offset(), maxHeapByteCount, buffers);
      return new Fetched(head, records, FetchResponse.recordsSize(page), null, null);
    } catch (RecordPage.CorruptOffsetException e) {
      return new Failure(Failure.Kind.CORRUPT_OFFSET, String.valueOf(e.getMessage()));
    } catch (KafkaException e) {
      return new Failure(
          Failure.Kind.UNREADABLE,
          "fetch failed at offset %d: %s".formatted(fetch.offset(), e.getMessage()));
    }
  }

  /** Fetches what lies above the last stable offset, for the partitions that have reached it. */
  private void fetchPendingPages(
      Map<TopicPartition, Fetch> fetches, int maxByteCount, Map<TopicPartition, ReadResult> results)
      throws IOException {
    Map<TopicPartition, Long> offsets = new HashMap<>();
    fetches.forEach(
        (partition, fetch) -> {
          if (results.get(partition) instanceof Fetched fetched) {
            long offset = Math.max(fetch.pendingOffset(), fetched.page().endOffset());
            if (fetched.page().endOffset() >= fetched.head().endOffset()
                && offset < fetched.head().highWatermark()) {
              offsets.put(partition, offset);
            }
          }
        });
    if (offsets.isEmpty()) {
      return;
    }
    Map<TopicPartition, PartitionData> pages = client.fetchPages(leader, offsets, maxByteCount);
    boolean hasAnyRecords = pages.values().stream().anyMatch(LeaderReader::hasRecords);
    offsets.forEach(
        (partition, offset) -> {
          Fetched fetched = (Fetched) requireNonNull(results.get(partition));
          PartitionData page = pages.get(partition);
          if (page != null && page.errorCode() != Errors.NONE.code()) {
            results.put(partition, Failure.createFailure(Errors.forCode(page.errorCode()), offset));
          } else if (!hasAnyRecords && !pages.isEmpty()) {
            results.put(
                partition,
                new Failure(Failure.Kind.TRANSIENT, "no batch was returned at offset " + offset));
          } else {
            results.put(
                partition,
                new Fetched(
                    fetched.head(), fetched.page(), fetched.byteCount(), fetched.holes(), page));
          }
        });
  }

  private ReadResult checkSize(ReplicaSizeCheck check) throws IOException {
    long[] byteCount = {0};
    try {
      ReplicaSizeCheck.Outcome outcome =
          check.runStep(client, leader, pageByteCount -> byteCount[0] = pageByteCount);
      return new ReadResult.SizeChecked(outcome, byteCount[0]);
    } catch (KafkaException e) {
      return new Failure(
          Failure.Kind.UNREADABLE, "cannot check the size of the log: " + e.getMessage());
    }
  }

  private static boolean hasRecords(PartitionData page) {
    return FetchResponse.recordsSize(page) > 0;
  }
}
