package dev.catchup.agent.copy.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.catchup.agent.copy.MergeResult;
import dev.catchup.agent.copy.ShardOutcome;
import dev.catchup.agent.support.Environment;
import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.copy.CopySession;
import dev.catchup.core.gap.GapPolicy;
import dev.catchup.core.gap.GapTable;
import dev.catchup.core.gap.SavedGroup;
import dev.catchup.core.gap.TableKeeper;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.KeyNames;
import dev.catchup.core.report.TableBackup;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.protocol.FindingCodec;
import dev.catchup.protocol.v1.SavedGroupsProto;
import dev.catchup.spi.KeyId;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The gap table of one view-shard, and the result that it publishes. It outlasts the index, and
 * belongs to the store's event loop.
 */
public final class ShardGaps {
  private final TableKeeper keeper;
  private final ShardOutcome outcome;
  private final Environment environment;
  private final UnreadKeys unreadKeys = new UnreadKeys();
  private Set<KeyId> repairCandidates = Set.of();

  public ShardGaps(TableKeeper keeper, ShardOutcome outcome, Environment environment) {
    this.keeper = keeper;
    this.outcome = outcome;
    this.environment = environment;
  }

  /** Returns the present table, which a restoration replaces. */
  public GapTable getTable() {
    return keeper.getTable();
  }

  public ShardOutcome getOutcome() {
    return outcome;
  }

  public UnreadKeys getUnreadKeys() {
    return unreadKeys;
  }

  /** Lists the keys that the last round of a shared copy would have removed from their findings. */
  public Set<KeyId> listRepairCandidates() {
    return repairCandidates;
  }

  /** Takes a monitor's backup, which stems from an earlier process unless this one is older. */
  public void restoreBackup(TableBackup backup) throws IOException {
    keeper.restoreBackup(backup, environment.readNanos());
    outcome.discardResultOfOtherTable(getTable());
  }

  /** Writes the groups of the gap table, and then its rows. */
  public void writeTable(CheckpointOutput output) throws IOException {
    FindingCodec.encodeSavedGroups(getTable().saveGroups()).writeDelimitedTo(output);
    keeper.writeTable(output);
  }

  /** Reads what {@link #writeTable} wrote. */
  public void readTable(CheckpointInput input) throws IOException {
    readRows(FindingCodec.decodeSavedGroups(SavedGroupsProto.parseDelimitedFrom(input)), input);
  }

  public void readRows(List<SavedGroup> groups, CheckpointInput rows) throws IOException {
    keeper.readTable(rows, groups, environment.readNanos());
  }

  /** Records what a scan of the copy found for {@link GapTable#listKeysToSearch}. */
  public void recordKeyNames(Set<KeyId> keys, Map<KeyId, byte[]> foundKeys) {
    unreadKeys.recordSearch(keys, foundKeys);
    Map<KeyId, String> names = Maps.transformValues(foundKeys, KeyNames::formatKey);
    keys.forEach(key -> getTable().recordSearch(key, names.get(key)));
    outcome.nameKeysOfResult(getTable());
  }

  /** Advances the table, and publishes the result if there is one. */
  Optional<AuditResult> applyEvaluation(
      CopySession session,
      OpenRound round,
      Evaluation evaluation,
      GapPolicy policy,
      boolean hasViewMatched) {
    session.getHeads().recordHead(evaluation.progress().head(), environment.readNanos());
    MergeResult merge = round.merge();
    Optional<AuditResult> result =
        merge == null
            ? session.acceptEvaluation(
                getTable(),
                unreadKeys.delayGaps(evaluation, getTable(), environment.readNanos()),
                policy,
                hasViewMatched)
            : applyMergedEvaluation(session, merge, evaluation, policy, hasViewMatched);
    result = result.map(evaluation::addHeldBackEntries);
    if (result.isPresent()) {
      keeper.recordResult(environment.readNanos());
      outcome.recordResult(
          result.get(), round.read().time(), round.link().getName(), round.storageDamage(), keeper);
    }
    return result;
  }

  private Optional<AuditResult> applyMergedEvaluation(
      CopySession session,
      MergeResult merge,
      Evaluation evaluation,
      GapPolicy policy,
      boolean hasViewMatched) {
    GapTable table = getTable();
    if (!(merge.withdrawGaps(evaluation, table) instanceof Evaluation remaining)) {
      outcome.recordFailure(requireNonNull(merge.outage()));
      return Optional.empty();
    }
    Set<KeyId> candidates = new HashSet<>();
    table.setMoveCheck(
        key -> {
          candidates.add(key);
          return !merge.repairedKeys().contains(key);
        });
    Optional<AuditResult> result =
        session.acceptEvaluation(table, remaining, policy, hasViewMatched);
    table.setMoveCheck(_ -> false);
    repairCandidates = candidates;
    if (!remaining.equals(evaluation)) {
      session.endSession(); // The source agent would not repeat the withdrawn states.
    }
    return result.map(merge::addNotes);
  }
}
