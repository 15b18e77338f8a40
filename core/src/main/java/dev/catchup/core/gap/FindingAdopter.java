package dev.catchup.core.gap;

import static java.util.Objects.requireNonNull;

import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.FindingKeys;
import dev.catchup.core.finding.OwnedKey;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.SourceTable;
import dev.catchup.core.round.KeyReport;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Replaces the groups of a gap table by the committed findings that the leader has offered. As with
 * a restored gap, only fresh reads confirm an adopted key or show it repaired.
 *
 * @param findings from the oldest to the newest, since a key that several own stays with the first
 * @param revision see {@link FindingOffer#keyRevision}
 */
record FindingAdopter(List<OfferedFinding> findings, long revision) {
  /** The source as a finding knew it. */
  private record EarlierSource(SourceTable table, boolean isOtherHistory) {}

  /** Lists the keys that the adopting round must read, so that a repaired one is never reported. */
  List<KeyId> listKeys() {
    return findings.stream()
        .flatMap(offered -> offered.keys().stream())
        .map(OwnedKey::getId)
        .distinct()
        .toList();
  }

  /** Gives each listed key a row, before the round records its state. */
  void addRows(TrackedKeyStore rows, KeyNameCache names, KeyFacts facts) {
    for (OfferedFinding offered : findings) {
      for (OwnedKey owned : offered.keys()) {
        if (rows.findRow(owned.getId()) == null) {
          rows.putRow(TrackedKey.createUnread(owned.key(), facts));
        }
        if (owned.key().name() != null) {
          names.addNames(List.of(new KeyReport.KeyName(owned.getId(), owned.key().name())));
        }
      }
    }
  }

  /** Adopts the findings, once {@code rows} have the states of {@code evaluation}. */
  void adoptFindings(
      Evaluation evaluation,
      TrackedKeyStore rows,
      GroupTable groups,
      Predicate<KeyId> mayHaveMoved) {
    groups.endRuns();
    Map<KeyId, Long> groupIdsByKey = new HashMap<>();
    Map<EarlierSource, Set<KeyId>> joinedKeys = new LinkedHashMap<>();
    Function<EarlierSource, KeyTransition> transitions =
        source ->
            new KeyTransition(
                evaluation, source.table(), source.isOtherHistory(), Positions.NONE, mayHaveMoved);
    Map<Long, Boolean> isListedByGroupId = new HashMap<>();
    for (OfferedFinding offered : findings) {
      Finding finding = offered.finding();
      EarlierSource source =
          new EarlierSource(
              finding.keys().origin().table(),
              !finding.historyId().equals(evaluation.progress().historyId()));
      KeyTransition transition = transitions.apply(source);
      TrackedGroup group = groups.getGroup(offered.getGroupId());
      boolean isListed = offered.unlistedPosition() == Positions.NONE;
      TrackedGroup.Version version =
          new TrackedGroup.Version(finding.keys().holderId(), finding.group().addedCount());
      boolean isHeld = group.version.includes(version) || group.savedVersion.includes(version);
      isListedByGroupId.merge(group.id, isListed, Boolean::logicalAnd);
      group.wasWidened |= finding.keys().wasWidened() || !isListed;
      group.configurationId = finding.keys().origin().configurationId();
      group.isConfirmedByTimeout &= finding.keys().isConfirmedByTimeout();
      group.hasUnverifiedKey |=
          finding.keys().hasUnverifiedKey()
              || source.isOtherHistory()
              || hasLaterSnapshot(offered, rows);
      boolean isExtended =
          finding.group().fromPosition() < finding.group().firstKey().expectedPosition()
              && finding.keys().holderId() != FindingKeys.NO_HOLDER;
      group.maxFromPosition =
          isExtended && !source.isOtherHistory() ? finding.group().fromPosition() : Positions.MAX;
      if (isListed || !isHeld) {
        List<KeyId> keys = joinKeys(offered, rows, group, groupIdsByKey, transition.isNewHistory());
        joinedKeys.computeIfAbsent(source, _ -> new HashSet<>()).addAll(keys);
        group.version =
            new TrackedGroup.Version(
                groups.getTableId(),
                Math.max(group.version.addedCount() + keys.size(), version.addedCount()));
      }
      if (!isListed && !isHeld) {
        transition.widenGroup(group, finding.group(), transition.hasNewKeyColumns());
      }
    }
    joinedKeys.forEach(
        (source, keys) -> {
          Predicate<TrackedKey> hasJoined = row -> keys.contains(row.state().getKey());
          KeyTransition transition = transitions.apply(source);
          transition.markDepartures(rows, groups, hasJoined);
          transition.carryGroups(rows, groups, hasJoined);
        });
    releaseOtherKeys(rows, groups, groupIdsByKey.keySet(), isListedByGroupId);
  }

  /** Another table may have had the records before that snapshot, as after two renames in MySQL. */
  private static boolean hasLaterSnapshot(OfferedFinding offered, TrackedKeyStore rows) {
    return offered.keys().stream()
        .anyMatch(
            owned -> {
              KeyState state = requireNonNull(rows.findRow(owned.getId())).state();
              return state.hasTrait(KeyState.Trait.INEXACT_POSITION)
                  && state.position() > owned.key().expectedPosition();
            });
  }

  /** Returns the keys that {@code group} did not have. */
  private static List<KeyId> joinKeys(
      OfferedFinding offered,
      TrackedKeyStore rows,
      TrackedGroup group,
      Map<KeyId, Long> groupIdsByKey,
      boolean isNewHistory) {
    List<KeyId> keys = new ArrayList<>();
    for (OwnedKey owned : offered.keys()) {
      TrackedKey row = requireNonNull(rows.findRow(owned.getId()));
      long ownerId = groupIdsByKey.computeIfAbsent(owned.getId(), _ -> group.id);
      if (ownerId != group.id) {
        group.addSuccessor(ownerId);
      } else if (row.getGroupId() != group.id
          || (!isNewHistory
              && requireNonNull(row.gap()).position() < owned.key().expectedPosition())) {
        // The repair of the finding's entry must not end a later gap that this table has confirmed.
        Gap gap = row.gap();
        rows.putRow(
            gap != null
                    && row.isConfirmed()
                    && !isNewHistory
                    && gap.position() > owned.key().expectedPosition()
                ? row.withGap(gap.withGroupId(group.id))
                : row.joinGroup(group.id, owned, offered.finding().group().isUnmatched()));
        keys.add(owned.getId());
      }
    }
    return keys;
  }

  /**
   * A key that the table has grouped without knowing the findings may be in the range of one. A
   * restored key that its finding no longer lists was repaired, and needs a new confirmation.
   */
  private static void releaseOtherKeys(
      TrackedKeyStore rows,
      GroupTable groups,
      Set<KeyId> listedKeys,
      Map<Long, Boolean> isListedByGroupId) {
    UnlistedKeys unlisted =
        new UnlistedKeys(isListedByGroupId.keySet().stream().map(groups::getGroup).toList());
    rows.updateRows(
        row -> {
          Gap gap = row.gap();
          Boolean isListed = isListedByGroupId.get(row.getGroupId());
          if (gap == null
              || !gap.hasGroup()
              || listedKeys.contains(row.state().getKey())
              || Boolean.FALSE.equals(isListed)) {
            return row;
          }
          TrackedGroup owner = unlisted.findOwner(row);
          if (!row.isConfirmed()) {
            return owner == null && isListed == null
                ? row
                : row.withGap(gap.withGroupId(GapGroup.NO_ID));
          }
          if (owner == null) {
            return row;
          }
          owner.recordUnlistedKey(row);
          owner.recordJoins(groups.getTableId(), 1);
          return row.withGap(gap.withGroupId(owner.id));
        });
  }
}
