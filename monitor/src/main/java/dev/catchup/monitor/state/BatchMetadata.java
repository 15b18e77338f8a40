package dev.catchup.monitor.state;

import dev.catchup.protocol.v1.BatchProto;
import dev.catchup.protocol.v1.MonitorSnapshotProto;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/** The part of the replicated state that no verdict is derived from. Thread-safe. */
public final class BatchMetadata {
  private static final int MAX_REQUEST_COUNT = 10_000;

  /** Of the latest operator requests that took effect, oldest first. */
  private final SequencedSet<String> requestIds = new LinkedHashSet<>();

  /** By the copy agent's name, from the last file that a majority of the monitors had. */
  private Map<String, String> agentAddresses = Map.of();

  public synchronized boolean containsRequest(String requestId) {
    return requestIds.contains(requestId);
  }

  public synchronized Map<String, String> getAgentAddresses() {
    return agentAddresses;
  }

  synchronized void applyBatch(BatchProto batch) {
    if (!batch.getRequestId().isEmpty()) {
      requestIds.add(batch.getRequestId());
    }
    if (requestIds.size() > MAX_REQUEST_COUNT) {
      requestIds.removeFirst();
    }
    if (batch.getAgentAddressesCount() > 0) {
      agentAddresses = Map.copyOf(batch.getAgentAddressesMap());
    }
  }

  /** Returns a snapshot that has only the fields of this class. */
  synchronized MonitorSnapshotProto createSnapshot() {
    return MonitorSnapshotProto.newBuilder()
        .addAllRequestIds(requestIds)
        .putAllAgentAddresses(agentAddresses)
        .build();
  }

  synchronized void restoreSnapshot(MonitorSnapshotProto snapshot) {
    requestIds.clear();
    requestIds.addAll(snapshot.getRequestIdsList());
    agentAddresses = Map.copyOf(snapshot.getAgentAddressesMap());
  }
}
