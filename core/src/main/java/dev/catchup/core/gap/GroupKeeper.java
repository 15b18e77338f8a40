package dev.catchup.core.gap;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.catchup.core.finding.FindingOffer;
import dev.catchup.core.finding.GroupDetails;
import dev.catchup.core.finding.KeyOrigin;
import dev.catchup.core.report.Adoption;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.report.SourceTable;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the groups of one gap table in line with the source and the committed findings. Not
 * thread-safe.
 */
final class GroupKeeper {
  private final TableKeeper.Binding binding;
  private final GroupTable groups;
  private final KeyNameCache names;
  private final KeyLister lister;
  private SourceTable table = SourceTable.UNKNOWN;
  private Adoption adoption = Adoption.NONE;
  private @Nullable FindingAdopter offeredAdopter;

  /** The one whose keys the open round reads. */
  private @Nullable FindingAdopter requestedAdopter;

  private boolean hasUnreportedMetadata;

  /** Whether it has forgotten where the keys of a group went, which an older log would need. */
  private boolean needsAdoption;

  GroupKeeper(
      GroupTable groups, TableKeeper.Binding binding, GapLimits limits, KeyNameCache names) {
    this.groups = groups;
    this.binding = binding;
    this.names = names;
    lister = new KeyLister(limits.listedKeyLimit(), names);
  }

  /** Returns whether a round has nothing to adopt or to report. */
  boolean isIdle() {
    return offeredAdopter == null
        && !hasUnreportedMetadata
        && groups.getListedCount() == 0
        && groups.findWidenedGroup().isEmpty();
  }

  void releaseLimits() {
    lister.releaseLimit();
  }

  /** Takes the metadata of {@code offer} now, and its keys in the next round. */
  void acceptOffer(FindingOffer offer, Function<byte[], KeyId> keyHasher) {
    needsAdoption |= groups.recordMetadata(offer.metadataByGroupId());
    adoption =
        new Adoption(adoption.keyRevision(), adoption.roundNumber(), offer.metadataRevision());
    hasUnreportedMetadata = true;
    if (!offer.findings().isEmpty() && offer.keyRevision() != adoption.keyRevision()) {
      offeredAdopter =
          new FindingAdopter(
              offer.findings().stream()
                  .map(finding -> OfferedFinding.translateKeys(finding, binding, keyHasher))
                  .toList(),
              offer.keyRevision());
    }
  }

  /** Opens a round, and lists the keys that it must read. */
  List<KeyId> requestKeys() {
    requestedAdopter = offeredAdopter;
    return requestedAdopter == null ? List.of() : requestedAdopter.listKeys();
  }

  /** Must precede the recording of the round's states. */
  void addOfferedRows(TrackedKeyStore rows, KeyFacts facts) {
    if (requestedAdopter != null) {
      requestedAdopter.addRows(rows, names, facts);
    }
  }

  /** Returns the change of the source since the round of {@code previous}. */
  KeyTransition createTransition(
      Evaluation evaluation, Coverage previous, Predicate<KeyId> mayHaveMoved) {
    boolean isNewHistory = !previous.historyId().equals(evaluation.progress().historyId());
    return new KeyTransition(evaluation, table, isNewHistory, previous.passedFloor(), mayHaveMoved);
  }

  /**
   * Follows the source and adopts the offered findings, once {@code rows} have the round's states.
   */
  void advanceGroups(KeyTransition transition, TrackedKeyStore rows, long roundNumber) {
    Evaluation evaluation = transition.evaluation();
    transition.markDepartures(rows, groups, _ -> true);
    if (transition.isNewHistory() && table.hasOtherNameThan(evaluation.table().name())) {
      // The findings move to the shard that their table has now.
      rows.updateRows(row -> row.withGap(null));
      groups.clear();
      adoption = new Adoption(Adoption.NO_REVISION, roundNumber, Adoption.NO_REVISION);
      offeredAdopter = null;
      requestedAdopter = null;
    } else if (transition.isNeeded()) {
      carryRanges(transition);
      transition.carryGroups(rows, groups, _ -> true);
    }
    table = evaluation.table();
    if (needsAdoption) {
      adoption = new Adoption(Adoption.NO_REVISION, roundNumber, adoption.metadataRevision());
      needsAdoption = false;
    }
    if (requestedAdopter != null) {
      requestedAdopter.adoptFindings(evaluation, rows, groups, transition.mayHaveMoved());
      adoption =
          new Adoption(requestedAdopter.revision(), roundNumber, adoption.metadataRevision());
      boolean hasNewerOffer =
          offeredAdopter != null && offeredAdopter.revision() != requestedAdopter.revision();
      offeredAdopter = hasNewerOffer ? offeredAdopter : null;
      requestedAdopter = null;
    }
  }

  /** Ends a round, and lists the groups that have keys. */
  List<GapGroup> listGroups(TableScan scan, Evaluation evaluation, OverflowTracker overflow) {
    Map<Long, GapGroup> rowsByGroupId = scan.getListing().listRowsByGroupId();
    overflow.widenGroup(evaluation.keys().overflow(), groups, rowsByGroupId, scan);
    if (!overflow.hasOverflow()) {
      groups.resolveRanges(rowsByGroupId, scan.getAccountedPosition(), evaluation.progress());
    }
    List<GapGroup> listed = groups.describeGroups(rowsByGroupId);
    listed.replaceAll(
        group -> scan.isUnmatched(group.id()) ? group.withKind(GapKind.UNMATCHED) : group);
    listed.replaceAll(
        group -> isSupported(group, scan) ? group : group.withStatus(GapStatus.UNDECIDABLE));
    return listed;
  }

  Map<Long, GroupDetails> describeGroups(
      List<GapGroup> listed, TableScan scan, TrackedKeyStore rows) {
    hasUnreportedMetadata = false;
    return lister.describeGroups(
        listed,
        groups,
        scan,
        rows,
        new KeyOrigin(
            binding.keySpaceId(), binding.projectionId(), table, computeConfigurationId()));
  }

  /** Returns whether the finding of a group opened under another configuration. */
  boolean isReconfigured(long groupId) {
    long id = groups.getGroup(groupId).configurationId;
    return id != 0 && id != computeConfigurationId();
  }

  Adoption getAdoption() {
    return adoption;
  }

  List<SavedGroup> saveGroups() {
    return groups.saveGroups(table);
  }

  void restoreGroups(List<SavedGroup> saved, boolean hasAllRows) {
    groups.restoreGroups(saved, hasAllRows);
    table = saved.isEmpty() ? table : saved.getFirst().table();
  }

  /** The range of a group is evidence only during an overflow. */
  private boolean isSupported(GapGroup group, TableScan scan) {
    TrackedGroup.Unlisted unlisted = groups.getGroup(group.id()).unlisted;
    return scan.hasWrongRecord(group.id())
        || (unlisted != null && unlisted.summary().isConfirmed());
  }

  private long computeConfigurationId() {
    return Hashing.komihash5_0().hashLongLongToLong(binding.contentId(), table.optionsId());
  }

  private void carryRanges(KeyTransition transition) {
    if (!transition.isNewHistory() && !transition.hasNewKeyColumns()) {
      return;
    }
    groups.endRuns();
    for (TrackedGroup group : groups.getGroups()) {
      group.maxFromPosition = Positions.MAX;
      TrackedGroup.Unlisted unlisted = group.unlisted;
      if (unlisted != null) {
        group.unlisted = null;
        transition.widenGroup(group, unlisted.summary(), transition.hasNewKeyColumns());
      }
    }
  }
}
