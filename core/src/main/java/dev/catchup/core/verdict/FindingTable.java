package dev.catchup.core.verdict;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.catchup.core.command.Command;
import dev.catchup.core.command.Snapshot;
import dev.catchup.core.finding.Annotation;
import dev.catchup.core.finding.ClosedFinding;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.Resolution;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.Adoption;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.Round;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The replicated open findings with their keys, and a bounded history of the closed ones. */
final class FindingTable {
  static final int MAX_HISTORY_SIZE = 100_000;

  /** The heap for the key lists of all open findings. A finding that does not fit has a range. */
  static final long MAX_LISTED_BYTE_COUNT = 64 << 20;

  /**
   * The latest change to the findings of one view-shard.
   *
   * @param appliedNanos when this monitor applied it; not replicated
   */
  record Change(Round round, long appliedNanos) {}

  /** The open findings of one view-shard. Each revision is a sum of hashes of the findings. */
  private static final class OpenFindings {
    final SortedMap<Long, Finding> byId = new TreeMap<>();
    long keyRevision;
    long metadataRevision;

    /** Of {@code byId}; null after a change. Concurrent readers may each fill it. */
    volatile @Nullable List<Finding> list;

    List<Finding> listFindings() {
      List<Finding> findings = list;
      if (findings == null) {
        findings = List.copyOf(byId.values());
        list = findings;
      }
      return findings;
    }
  }

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final Map<ViewShard, OpenFindings> openFindings = new HashMap<>();
  private final SortedMap<ViewShard, OpenFindings> sortedFindings = new TreeMap<>();
  private final Map<ViewShard, Change> lastChanges = new HashMap<>();
  private final Deque<ClosedFinding> history = new ArrayDeque<>();
  private final Map<Long, Annotation> annotations = new HashMap<>();

  /** Of the open findings and the history. */
  private final Map<Long, Long> groupIdsByFindingId = new HashMap<>();

  private final Map<Long, Finding> openFindingsByGroupId = new HashMap<>();
  private final Map<Long, Integer> closedCountsByGroupId = new HashMap<>();
  private final FindingArchive archive = new FindingArchive();

  private long lastFindingId;
  private long noteCount;
  private long listedByteCount;

  FindingTable() {}

  FindingTable(Snapshot snapshot, long nowNanos) {
    snapshot.annotations().forEach(this::putAnnotation);
    snapshot.openFindings().forEach(this::addFinding);
    snapshot
        .lastChanges()
        .forEach((viewShard, round) -> lastChanges.put(viewShard, new Change(round, nowNanos)));
    snapshot.closedFindings().forEach(this::appendToHistory);
    lastFindingId = snapshot.lastFindingId();
  }

  void putFinding(Finding finding, long timeMillis, long nowNanos) {
    Finding previous = removeFinding(finding.viewShard(), finding.id());
    if (previous != null && finding.group().recordCount() != previous.group().recordCount()) {
      putAnnotation(
          finding.id(),
          getAnnotation(finding.id()).recordChange(previous.group(), finding.group(), timeMillis));
    }
    addFinding(finding);
    lastFindingId = Math.max(lastFindingId, finding.id());
    lastChanges.put(finding.viewShard(), new Change(finding.round(), nowNanos));
  }

  void updateFinding(Command.UpdateFinding command, long timeMillis, long nowNanos) {
    Finding recorded = findOpenFinding(command.finding().viewShard(), command.finding().id());
    if (recorded != null) {
      putFinding(KeyListChange.applyUpdate(recorded, command), timeMillis, nowNanos);
    }
  }

  /** Neither owner has made this change, so both must adopt their findings again. */
  void moveFinding(Command.MoveFinding command, long timeMillis, long nowNanos) {
    Finding finding = removeFinding(command.viewShard(), command.findingId());
    if (finding != null) {
      ViewShard target = new ViewShard(command.viewShard().view(), command.newShard());
      addFinding(finding.withViewShard(target));
      if (command.viewShard().shard().hasNamedTable()) {
        // If only the source has renamed the table, the copy still has the damage under that name.
        archive.addFinding(new ClosedFinding(finding, Resolution.UNRESOLVED, timeMillis));
      }
      lastChanges.put(command.viewShard(), new Change(Round.NONE, nowNanos));
      lastChanges.put(target, new Change(Round.NONE, nowNanos));
    }
  }

  void closeFinding(Command.CloseFinding command, long timeMillis, long nowNanos) {
    Finding finding = removeFinding(command.viewShard(), command.findingId());
    if (finding == null) {
      return;
    }
    for (long successorId : command.successorIds()) {
      addNotes(command.viewShard(), successorId, getAnnotation(finding.id()).notes());
    }
    appendToHistory(new ClosedFinding(finding, command.resolution(), timeMillis));
    lastChanges.put(command.viewShard(), new Change(command.round(), nowNanos));
  }

  void acknowledgeFinding(Command.AcknowledgeFinding command, long timeMillis) {
    Annotation.Note note = new Annotation.Note(timeMillis, command.author(), command.note());
    annotateFinding(command.viewShard(), command.findingId(), own -> own.appendNote(note));
  }

  /** Gives an open finding those of {@code notes} that it lacks. */
  void addNotes(ViewShard viewShard, long findingId, List<Annotation.Note> notes) {
    if (!notes.isEmpty()) {
      annotateFinding(
          viewShard, findingId, own -> own.withNotes(Annotation.mergeNotes(own.notes(), notes)));
    }
  }

  Annotation getAnnotation(long findingId) {
    return annotations.getOrDefault(findingId, Annotation.EMPTY);
  }

  Map<Long, Annotation> listAnnotations() {
    return new TreeMap<>(annotations);
  }

  void archiveFindings(ViewShard viewShard, long timeMillis) {
    for (Finding finding : getOpenFindings(viewShard)) {
      removeFinding(viewShard, finding.id());
      appendToHistory(new ClosedFinding(finding, Resolution.UNRESOLVED, timeMillis));
    }
    lastChanges.remove(viewShard);
  }

  /** Returns an immutable list, in the order of the IDs. */
  List<Finding> getOpenFindings(ViewShard viewShard) {
    OpenFindings findings = openFindings.get(viewShard);
    return findings == null ? List.of() : findings.listFindings();
  }

  /** Returns a live view of the view-shards with open findings. */
  Set<ViewShard> listViewShards() {
    return openFindings.keySet();
  }

  /** See {@link FindingOffer#keyRevision}. */
  long getKeyRevision(ViewShard viewShard) {
    OpenFindings findings = openFindings.get(viewShard);
    return findings == null ? Adoption.NO_REVISION : findings.keyRevision;
  }

  /** See {@link FindingOffer#metadataRevision}. */
  long getMetadataRevision(ViewShard viewShard) {
    OpenFindings findings = openFindings.get(viewShard);
    return findings == null ? Adoption.NO_REVISION : findings.metadataRevision;
  }

  /** Returns {@link GapGroup#NO_ID} if neither an open finding nor the history has the ID. */
  long findGroupId(long findingId) {
    return groupIdsByFindingId.getOrDefault(findingId, GapGroup.NO_ID);
  }

  @Nullable Finding findOpenFindingOfGroup(long groupId) {
    return openFindingsByGroupId.get(groupId);
  }

  boolean hasClosedFindingOfGroup(long groupId) {
    return closedCountsByGroupId.containsKey(groupId);
  }

  /** Returns false if {@code archived} has ended because its table was removed or renamed. */
  boolean isTableStillAudited(Finding archived) {
    Finding open = findOpenFindingOfGroup(archived.group().id());
    return lastChanges.containsKey(archived.viewShard())
        && (open == null || open.id() != archived.id());
  }

  FindingArchive getArchive() {
    return archive;
  }

  List<Finding> listOpenFindings() {
    return listOpenFindings(_ -> true);
  }

  List<Finding> listOpenFindings(Predicate<ViewShard> filter) {
    List<Finding> selected = new ArrayList<>();
    sortedFindings.forEach(
        (viewShard, findings) -> {
          if (filter.test(viewShard)) {
            selected.addAll(findings.listFindings());
          }
        });
    return selected;
  }

  List<ClosedFinding> listClosedFindings() {
    return List.copyOf(history);
  }

  long getHistoryStartMillis() {
    return history.size() < MAX_HISTORY_SIZE ? -1 : history.getFirst().closedAtMillis() + 1;
  }

  @Nullable Change getLastChange(ViewShard viewShard) {
    return lastChanges.get(viewShard);
  }

  Map<ViewShard, Round> listLastChanges() {
    Map<ViewShard, Round> rounds = new TreeMap<>();
    lastChanges.forEach((viewShard, change) -> rounds.put(viewShard, change.round()));
    return rounds;
  }

  long getLastFindingId() {
    return lastFindingId;
  }

  long getNoteCount() {
    return noteCount;
  }

  long getListedByteCount() {
    return listedByteCount;
  }

  private void addFinding(Finding finding) {
    OpenFindings findings =
        openFindings.computeIfAbsent(finding.viewShard(), _ -> new OpenFindings());
    sortedFindings.put(finding.viewShard(), findings);
    findings.byId.put(finding.id(), finding);
    groupIdsByFindingId.put(finding.id(), finding.group().id());
    // A finding that is split off for the archive shares the group of the older one.
    openFindingsByGroupId.putIfAbsent(finding.group().id(), finding);
    countFinding(findings, finding, 1);
  }

  private @Nullable Finding removeFinding(ViewShard viewShard, long findingId) {
    OpenFindings findings = openFindings.get(viewShard);
    Finding finding = findings == null ? null : findings.byId.remove(findingId);
    if (findings != null && finding != null) {
      openFindingsByGroupId.computeIfPresent(
          finding.group().id(), (_, indexed) -> indexed.id() == findingId ? null : indexed);
      countFinding(findings, finding, -1);
      if (findings.byId.isEmpty()) {
        openFindings.remove(viewShard);
        sortedFindings.remove(viewShard);
      }
    }
    return finding;
  }

  /** {@code sign} is 1 to add the finding to the sums, and -1 to subtract it. */
  private void countFinding(OpenFindings findings, Finding finding, int sign) {
    findings.list = null;
    long id = finding.id();
    findings.keyRevision +=
        sign
            * HASHER.hashLongLongLongToLong(
                id, finding.round().tableId(), finding.round().number());
    findings.metadataRevision +=
        sign
            * HASHER.hashLongLongLongToLong(
                id, finding.group().id(), getAnnotation(id).notes().size());
    listedByteCount += sign * finding.keys().computeByteCount();
  }

  private void annotateFinding(
      ViewShard viewShard, long findingId, UnaryOperator<Annotation> change) {
    Finding finding = removeFinding(viewShard, findingId);
    if (finding != null) {
      putAnnotation(findingId, change.apply(getAnnotation(findingId)));
      addFinding(finding);
    }
  }

  private void putAnnotation(long findingId, Annotation annotation) {
    noteCount += annotation.notes().size() - getAnnotation(findingId).notes().size();
    annotations.put(findingId, annotation);
  }

  private @Nullable Finding findOpenFinding(ViewShard viewShard, long findingId) {
    OpenFindings findings = openFindings.get(viewShard);
    return findings == null ? null : findings.byId.get(findingId);
  }

  private void appendToHistory(ClosedFinding closed) {
    if (history.size() == MAX_HISTORY_SIZE) {
      Finding evicted = history.removeFirst().finding();
      long evictedId = evicted.id();
      closedCountsByGroupId.computeIfPresent(
          evicted.group().id(), (_, count) -> count == 1 ? null : count - 1);
      archive.removeFinding(evictedId);
      noteCount -= getAnnotation(evictedId).notes().size();
      annotations.remove(evictedId);
      groupIdsByFindingId.remove(evictedId);
    }
    Finding finding = closed.finding();
    closedCountsByGroupId.merge(finding.group().id(), 1, Integer::sum);
    archive.removeFinding(finding.id());
    if (closed.resolution() == Resolution.UNRESOLVED) {
      archive.addFinding(closed);
    }
    history.addLast(
        new ClosedFinding(
            finding.withKeys(finding.keys().dropList(finding.group())),
            closed.resolution(),
            closed.closedAtMillis()));
    groupIdsByFindingId.put(finding.id(), finding.group().id());
  }
}
