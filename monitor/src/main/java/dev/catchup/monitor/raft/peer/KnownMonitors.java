package dev.catchup.monitor.raft.peer;

import dev.catchup.core.recovery.WitnessRecord;
import dev.catchup.protocol.RecoveryCodec;
import dev.catchup.protocol.v1.PeerStatus;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The monitors that the configuration file may not list, while members are replaced. Thread-safe.
 */
public final class KnownMonitors {
  private volatile Map<String, String> announcedAddresses = Map.of();
  private volatile Map<String, String> witnessedAddresses = Map.of();
  private volatile Map<String, String> newestLogAddresses = Map.of();

  /** Records what a leader tells a monitor that is not a member yet. */
  public void recordAnnouncement(WitnessRecord record) {
    announcedAddresses = record.memberAddresses();
  }

  public void recordWitnesses(List<WitnessRecord> records) {
    witnessedAddresses =
        records.stream().reduce(WitnessRecord.NONE, WitnessRecord::merge).memberAddresses();
  }

  public void recordStatuses(List<PeerStatus> statuses) {
    newestLogAddresses =
        Collections.max(
                statuses,
                Comparator.comparing(
                    status -> RecoveryCodec.decodePosition(status.getReplica().getLastPosition())))
            .getMemberAddressesMap();
  }

  /** A recovered monitor's log has the members. */
  public void recordRecovery() {
    announcedAddresses = Map.of();
    witnessedAddresses = Map.of();
  }

  public Set<String> getAnnouncedNames() {
    return announcedAddresses.keySet();
  }

  public Map<String, String> listAddresses() {
    Map<String, String> addresses = new HashMap<>(announcedAddresses);
    addresses.putAll(witnessedAddresses);
    addresses.putAll(newestLogAddresses);
    return addresses;
  }
}
