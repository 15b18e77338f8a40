package dev.catchup.core.recovery;

import java.util.Collection;

/**
 * What a leader tells the witnesses, a few copy agents, before it appends an entry. It is held in
 * memory, so no restored disk can make it old.
 *
 * @param position no entry after this one has been appended
 * @param lastFindingId no finding has a higher ID
 */
public record WitnessRecord(LogPosition position, long lastFindingId) {
  public static final WitnessRecord NONE = new WitnessRecord(LogPosition.EMPTY, 0);

  /** A witness that has restarted responds with {@link #NONE}, which does not count. */
  public static boolean isHeldByMajority(Collection<WitnessRecord> responses, int witnessCount) {
    return responses.stream().filter(record -> !record.equals(NONE)).count() > witnessCount / 2;
  }

  public WitnessRecord merge(WitnessRecord other) {
    return new WitnessRecord(
        position.isBefore(other.position) ? other.position : position,
        Math.max(lastFindingId, other.lastFindingId));
  }
}
