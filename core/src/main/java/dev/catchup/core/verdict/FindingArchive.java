package dev.catchup.core.verdict;

import dev.catchup.core.finding.ClosedFinding;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.GapKey;
import dev.catchup.spi.KeyId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The keys of the newest findings that ended without a repair. A later finding that has one of them
 * inherits the notes and the first-seen time; see journal/notes-follow-keys.md.
 */
final class FindingArchive {
  private static final long MAX_BYTE_COUNT = 16 << 20;

  /** A record's new table may have a finding before a listing shows that the old one is gone. */
  private static final long LISTING_DELAY_MILLIS = 60_000;

  /** A record moves only between the tables of one server. */
  private record Scope(String view, int shardNumber) {
    Scope(ViewShard viewShard) {
      this(viewShard.view(), viewShard.shard().number());
    }
  }

  private final SequencedMap<Long, ClosedFinding> findingsById = new LinkedHashMap<>();
  private final Map<Scope, Map<Long, ClosedFinding>> findingsByScope = new HashMap<>();
  private final Map<Long, ClosedFinding> findingsByGroupId = new HashMap<>();
  private long byteCount;

  void addFinding(ClosedFinding closed) {
    Finding finding = closed.finding();
    removeFinding(finding.id());
    findingsById.put(finding.id(), closed);
    findingsByGroupId.put(finding.group().id(), closed);
    findingsByScope
        .computeIfAbsent(new Scope(finding.viewShard()), _ -> new LinkedHashMap<>())
        .put(finding.id(), closed);
    byteCount += finding.keys().computeByteCount();
    while (byteCount > MAX_BYTE_COUNT) {
      removeFinding(findingsById.firstEntry().getKey());
    }
  }

  void removeFinding(long findingId) {
    ClosedFinding closed = findingsById.remove(findingId);
    if (closed != null) {
      findingsByGroupId.remove(closed.finding().group().id(), closed);
      byteCount -= closed.finding().keys().computeByteCount();
      findingsByScope.computeIfPresent(
          new Scope(closed.finding().viewShard()),
          (_, findings) -> {
            findings.remove(findingId);
            return findings.isEmpty() ? null : findings;
          });
    }
  }

  /** Returns {@code closed} with its keys, if the archive still has them. */
  ClosedFinding addKeys(ClosedFinding closed) {
    return findingsById.getOrDefault(closed.finding().id(), closed);
  }

  boolean hasArchivedSince(long groupId, long timeMillis) {
    ClosedFinding closed = findingsByGroupId.get(groupId);
    return closed != null && closed.closedAtMillis() > timeMillis;
  }

  boolean hasFindingsNear(ViewShard viewShard) {
    return findingsByScope.containsKey(new Scope(viewShard));
  }

  /** Lists the archived findings whose damage {@code finding} continues. */
  List<Finding> listPredecessors(Finding finding, Predicate<Finding> isTableStillAudited) {
    Map<Long, ClosedFinding> candidates = findingsByScope.get(new Scope(finding.viewShard()));
    if (candidates == null) {
      return List.of();
    }
    Set<KeyId> ids = new HashSet<>();
    Set<String> names = new HashSet<>();
    finding
        .streamListedKeys()
        .forEach(
            key -> {
              ids.add(key.id());
              Optional.ofNullable(key.name()).ifPresent(names::add);
            });
    // Only names outlast a new hash_seed.
    Predicate<GapKey> isShared = key -> ids.contains(key.id()) || names.contains(key.name());
    return candidates.values().stream()
        .filter(closed -> mayFollow(finding, closed, isTableStillAudited.test(closed.finding())))
        .map(ClosedFinding::finding)
        .filter(
            old -> old.streamListedKeys().anyMatch(isShared) || mayShareUnlistedKeys(finding, old))
        .toList();
  }

  /**
   * An older finding of another table has only an equal key, and not the same record. Only a read
   * shows that a record has left a table that is still audited, and that may take hours.
   */
  private static boolean mayFollow(
      Finding finding, ClosedFinding closed, boolean isTableStillAudited) {
    long firstSeenMillis = closed.finding().firstSeenMillis();
    return finding.firstSeenMillis() >= closed.closedAtMillis() - LISTING_DELAY_MILLIS
        || finding.firstSeenMillis() == firstSeenMillis
        || (isTableStillAudited && finding.firstSeenMillis() > firstSeenMillis);
  }

  private static boolean mayShareUnlistedKeys(Finding finding, Finding old) {
    return (isRange(finding) || isRange(old))
        && (finding.viewShard().equals(old.viewShard())
            || finding.group().recordCount() == old.group().recordCount());
  }

  private static boolean isRange(Finding finding) {
    return finding.group().recordCount() > Math.max(1, finding.keys().listed().size());
  }
}
