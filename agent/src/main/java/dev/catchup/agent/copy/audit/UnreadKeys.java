package dev.catchup.agent.copy.audit;

import com.google.protobuf.ByteString;
import dev.catchup.core.copy.CopySession;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.gap.GapTable;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.SourceSchema;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Delays the confirmation of records whose keys the source agent has never read, until it has
 * looked up a sample in a database source. Only a scan of the copy finds their bytes. See
 * journal/bugs/unlogged-insert-1.md. Belongs to the store's event loop.
 */
public final class UnreadKeys {
  private enum Phase {
    NONE,
    SEARCHING,
    /** The next round starts a session, in which the source agent repeats the delayed states. */
    FOUND,
    /** The requests have the keys, until one is answered with an evaluation. */
    SENDING
  }

  /** Bounds the scans of the copy until its gap table is empty again. */
  private static final int MAX_KEY_COUNT = 32;

  private static final long SEARCH_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

  private final Set<KeyId> sample = new HashSet<>();
  private final Set<KeyId> checkedKeys = new HashSet<>();
  private final Map<KeyId, ByteString> bytesByKey = new HashMap<>();
  private Phase phase = Phase.NONE;
  private long searchNanos;
  private boolean hasLookups;
  private boolean hasKey = true;

  /** An absent record may then be the unread one, in another spelling. */
  private boolean hasUnscaledKey;

  /** Returns the keys whose bytes {@link #recordSearch} awaits. */
  public Set<KeyId> listKeysToSearch() {
    return phase == Phase.SEARCHING ? Set.copyOf(sample) : Set.of();
  }

  public void recordSearch(Set<KeyId> searchedKeys, Map<KeyId, byte[]> foundKeys) {
    if (phase == Phase.SEARCHING && sample.stream().anyMatch(searchedKeys::contains)) {
      phase = Phase.FOUND;
      sample.stream()
          .filter(foundKeys::containsKey)
          .forEach(key -> bytesByKey.put(key, ByteString.copyFrom(foundKeys.get(key))));
    }
  }

  void acceptSchema(SourceSchema schema) {
    hasKey = !schema.keyNames().isEmpty();
    hasUnscaledKey = schema.hasUnscaledKey();
  }

  /** States that the source is one whose rows can change without its log. */
  void enableLookups() {
    hasLookups = true;
  }

  /** Precedes each snapshot. */
  void beginRound(CopySession session, long nowNanos) {
    if (phase == Phase.FOUND
        || (phase == Phase.SEARCHING && nowNanos - searchNanos > SEARCH_TIMEOUT_NANOS)) {
      phase = Phase.SENDING;
      session.endSession();
    }
    if (phase == Phase.SENDING) {
      bytesByKey
          .keySet()
          .removeIf(key -> session.getIndex().findFingerprint(key) == Fingerprints.ABSENT);
    }
  }

  List<ByteString> listKeysToSend() {
    return phase == Phase.SENDING ? List.copyOf(bytesByKey.values()) : List.of();
  }

  /** Marks the delayed gaps as possibly in flight. They still age, and so time out. */
  Evaluation delayGaps(Evaluation evaluation, GapTable table, long nowNanos) {
    if (phase == Phase.SENDING) {
      phase = Phase.NONE;
      checkedKeys.addAll(sample);
      sample.clear();
      bytesByKey.clear();
    }
    List<KeyState> states = evaluation.keys().states();
    if (states.isEmpty() || !hasLookups || !hasKey) {
      return evaluation;
    }
    if (phase == Phase.NONE) {
      if (table.isEmpty()) {
        checkedKeys.clear();
      }
      states.stream()
          .filter(state -> isUnread(state) && !table.hasGap(state.getKey(), false))
          .limit(MAX_KEY_COUNT - checkedKeys.size())
          .forEach(state -> sample.add(state.getKey()));
      if (sample.isEmpty()) {
        return evaluation;
      }
      phase = Phase.SEARCHING;
      searchNanos = nowNanos;
    }
    List<KeyState> delayed =
        states.stream()
            .map(state -> state.addTraits(KeyState.Trait.LATER_WRITE.getMaskIf(isDelayed(state))))
            .toList();
    return evaluation.withKeys(evaluation.keys().withStates(delayed), evaluation.problem());
  }

  private boolean isDelayed(KeyState state) {
    return isUnread(state)
        || (hasUnscaledKey && state.type() == KeyState.Type.INCORRECT && state.isAbsent());
  }

  private boolean isUnread(KeyState state) {
    return state.type() == KeyState.Type.INCORRECT
        && state.kind() == GapKind.UNEXPECTED
        && state.hasTrait(KeyState.Trait.UNWRITTEN)
        && state.join() == null
        && !checkedKeys.contains(state.getKey());
  }
}
