package dev.catchup.monitor.raft.peer;

import dev.catchup.protocol.v1.PeerStatus;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Queries on the responses of the monitors. */
public final class PeerStatuses {
  private PeerStatuses() {}

  public static Set<String> selectNames(List<PeerStatus> statuses, Predicate<PeerStatus> filter) {
    return statuses.stream()
        .filter(filter)
        .map(status -> status.getReplica().getName())
        .collect(Collectors.toSet());
  }
}
