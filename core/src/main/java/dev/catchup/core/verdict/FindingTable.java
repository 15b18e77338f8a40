package dev.catchup.core.verdict;

import dev.catchup.core.command.Command;
import dev.catchup.core.command.Snapshot;
import dev.catchup.core.finding.Annotation;
import dev.catchup.core.finding.ClosedFinding;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.Resolution;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.Round;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated open findings, and a bounded history of the closed ones. */
final class FindingTable {
  static final int MAX_HISTORY_SIZE = 100_000;

  /**
   * The latest change to the findings of one view-shard.
   *
   * @param appliedNanos when this monitor applied it; not replicated
   */
  record Change(Round round, long appliedNanos) {}

  private final Map<ViewShard, SortedMap<Long, Finding>> openFindings = new HashMap<>();
  private final Map<ViewShard, Change> lastChanges = new HashMap<>();
  private final Deque<ClosedFinding> history = new ArrayDeque<>();
  private final Map<Long, Annotation> annotations = new HashMap<>();
  private long lastFindingId;
  private long noteCount;

  FindingTable() {}

  FindingTable(Snapshot snapshot, long nowNanos) {
    snapshot.openFindings().forEach(finding -> putFinding(finding, nowNanos));
    snapshot
        .lastChanges()
        .forEach((viewShard, round) -> lastChanges.put(viewShard, new Change(round, nowNanos)));
    history.addAll(snapshot.closedFindings());
    snapshot.annotations().forEach(this::putAnnotation);
    lastFindingId = snapshot.lastFindingId();
  }

  void putFinding(Finding finding, long nowNanos) {
    openFindings
        .computeIfAbsent(finding.viewShard(), _ -> new TreeMap<>())
        .put(finding.id(), finding);
    lastFindingId = Math.max(lastFindingId, finding.id());
    lastChanges.put(finding.viewShard(), new Change(finding.round(), nowNanos));
  }

  void closeFinding(Command.CloseFinding command, long timeMillis, long nowNanos) {
    SortedMap<Long, Finding> findings = openFindings.get(command.viewShard());
    Finding finding = findings == null ? null : findings.remove(command.findingId());
    if (findings == null || finding == null) {
      return;
    }
    if (findings.isEmpty()) {
      openFindings.remove(command.viewShard());
    }
    for (long heirId : command.heirIds()) {
      if (findings.containsKey(heirId)) {
        inheritNotes(heirId, getAnnotation(finding.id()).notes());
      }
    }
    appendToHistory(new ClosedFinding(finding, command.resolution(), timeMillis));
    lastChanges.put(command.viewShard(), new Change(command.round(), nowNanos));
  }

  /** Must be called before {@code finding} replaces the open one with its ID. */
  void recordGrowth(Finding finding, long timeMillis) {
    Finding previous = findOpenFinding(finding.viewShard(), finding.id());
    if (previous != null && finding.group().recordCount() > previous.group().recordCount()) {
      Annotation old = getAnnotation(finding.id());
      putAnnotation(finding.id(), new Annotation(timeMillis, old.notes()));
    }
  }

  void acknowledgeFinding(Command.AcknowledgeFinding command, long timeMillis) {
    long id = command.findingId();
    if (findOpenFinding(command.viewShard(), id) != null) {
      putAnnotation(
          id,
          getAnnotation(id)
              .appendNote(new Annotation.Note(timeMillis, command.author(), command.note())));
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
      appendToHistory(new ClosedFinding(finding, Resolution.UNRESOLVED, timeMillis));
    }
    openFindings.remove(viewShard);
    lastChanges.remove(viewShard);
  }

  /** Returns a live view, in the order of the IDs. */
  Collection<Finding> getOpenFindings(ViewShard viewShard) {
    SortedMap<Long, Finding> findings = openFindings.get(viewShard);
    return findings == null ? List.of() : findings.values();
  }

  Optional<Finding> findByGroupId(ViewShard viewShard, long groupId) {
    return getOpenFindings(viewShard).stream()
        .filter(finding -> finding.group().id() == groupId)
        .findFirst();
  }

  List<Finding> listOpenFindings() {
    return openFindings.keySet().stream()
        .sorted()
        .flatMap(viewShard -> getOpenFindings(viewShard).stream())
        .toList();
  }

  List<ClosedFinding> listClosedFindings() {
    return List.copyOf(history);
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

  private void putAnnotation(long findingId, Annotation annotation) {
    noteCount += annotation.notes().size() - getAnnotation(findingId).notes().size();
    annotations.put(findingId, annotation);
  }

  private @Nullable Finding findOpenFinding(ViewShard viewShard, long findingId) {
    return openFindings.getOrDefault(viewShard, Collections.emptySortedMap()).get(findingId);
  }

  private void inheritNotes(long findingId, List<Annotation.Note> notes) {
    if (!notes.isEmpty()) {
      Annotation own = getAnnotation(findingId);
      List<Annotation.Note> merged =
          Stream.concat(own.notes().stream(), notes.stream())
              .distinct()
              .sorted(Comparator.comparingLong(Annotation.Note::timeMillis))
              .toList();
      putAnnotation(findingId, new Annotation(own.grewAtMillis(), merged));
    }
  }

  private void appendToHistory(ClosedFinding closedFinding) {
    if (history.size() == MAX_HISTORY_SIZE) {
      long evictedId = history.removeFirst().finding().id();
      noteCount -= getAnnotation(evictedId).notes().size();
      annotations.remove(evictedId);
    }
    history.addLast(closedFinding);
  }
}
