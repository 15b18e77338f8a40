package dev.catchup.core.recovery;

import java.util.Collection;
import java.util.Map;

/**
 * What a leader tells the witnesses, a few copy agents, before it appends an entry. It is held in
 * memory, so no restored disk can make it old.
 *
 * @param position no entry after this one has been appended
 * @param lastFindingId no finding has a higher ID
 * @param memberAddresses the Raft address of each member at {@code position}, by name
 */
public record WitnessRecord(
    LogPosition position, long lastFindingId, Map<String, String> memberAddresses) {
  public static final WitnessRecord NONE = new WitnessRecord(LogPosition.EMPTY, 0);

  public WitnessRecord(LogPosition position, long lastFindingId) {
    this(position, lastFindingId, Map.of());
  }

  /** A witness that has restarted responds with {@link #NONE}, which does not count. */
  public static boolean isHeldByMajority(Collection<WitnessRecord> responses, int witnessCount) {
    return responses.stream().filter(record -> !record.equals(NONE)).count() > witnessCount / 2;
  }

  public WitnessRecord merge(WitnessRecord other) {
    WitnessRecord later = other.position.isBefore(position) ? this : other;
    return new WitnessRecord(
        later.position, Math.max(lastFindingId, other.lastFindingId), later.memberAddresses);
  }
}
