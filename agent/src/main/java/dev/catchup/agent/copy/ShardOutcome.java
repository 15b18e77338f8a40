package dev.catchup.agent.copy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.catchup.agent.copy.ReportCollection.RenewalKey;
import dev.catchup.agent.copy.audit.IdleGroup;
import dev.catchup.agent.support.Environment;
import dev.catchup.core.finding.Annotation;
import dev.catchup.core.finding.GroupDetails;
import dev.catchup.core.gap.GapTable;
import dev.catchup.core.gap.SavedGroup;
import dev.catchup.core.gap.TableKeeper;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.Advance;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapSummary;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.ProgressUpdate;
import dev.catchup.core.report.ReportRenewal;
import dev.catchup.core.report.ScrubScope;
import dev.catchup.core.report.TableBackup;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The latest result of one view-shard, as its store's loop publishes it. Thread-safe. */
public final class ShardOutcome {
  /** Mutable, so that a renewal leaves the garbage collector no object to copy. */
  private static final class Latest {
    AuditResult result;
    long resultId;
    long resultNanos;

    /** The last change that a {@link ProgressUpdate} cannot describe. */
    long reportNanos;

    ReadTime readTime;
    String sourceAgent;
    long headTimeMillis;
    long renewalNanos;

    /** The group whose stamp has dated the result; its later stamps do not set renewalNanos. */
    @Nullable IdleGroup datingGroup;

    /** Of that stamp. Monitors apply them to a result that they know as a member's. */
    Map<Integer, Advance> advances = Map.of();

    @Nullable TableBackup backup;
    long backupNanos;

    /** By group ID, when its details last changed. */
    Map<Long, Long> detailNanos = Map.of();

    @Nullable Problem storageDamage;

    Latest(AuditResult result, ReadTime readTime, String sourceAgent, long nowNanos) {
      this.result = result;
      this.readTime = readTime;
      this.sourceAgent = sourceAgent;
      resultId = result.round().computeId();
      resultNanos = nowNanos;
      reportNanos = nowNanos;
      headTimeMillis = result.progress().headTimeMillis();
      renewalNanos = nowNanos;
    }

    void requireWholeReport(long nowNanos) {
      resultNanos = nowNanos;
      reportNanos = nowNanos;
    }

    /** Beside a finding, damage is omitted, so that the other keys keep their answers. */
    @Nullable Problem findScrubProblem(ScrubSchedule schedule) {
      return storageDamage != null && listGroupSizes(result).isEmpty()
          ? storageDamage
          : schedule.findProblem(readTime);
    }
  }

  /** A failure that reports have shown, and when every monitor last had to be sent it. */
  private record ShownFailure(Failure failure, long dueNanos) {}

  private record Membership(IdleGroup group, long idleSinceNanos) {}

  /**
   * An unchanged failure is repeated this often, for a monitor whose inventory has changed since.
   * In an outage of many view-shards, monitors call far more often.
   */
  private static final long FAILURE_REPEAT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final String view;
  private final ShardId shard;
  private final Runnable onUrgentChange;
  private final Consumer<AuditResult> onResult;
  private final Environment environment;
  private @Nullable Latest latest;
  private @Nullable Failure failure;
  private @Nullable ShownFailure shownFailure;
  private long sourceScrubPeriodMillis;
  private long sourceScrubTimeMillis;
  private @Nullable List<Long> savedGroupIds;
  private @Nullable Membership membership;

  public ShardOutcome(
      String view,
      ShardId shard,
      Runnable onUrgentChange,
      Consumer<AuditResult> onResult,
      Environment environment) {
    this.onResult = onResult;
    this.onUrgentChange = onUrgentChange;
    this.environment = environment;
    this.view = view;
    this.shard = shard;
  }

  /** Records a result of the present table of {@code keeper}. */
  public synchronized void recordResult(
      AuditResult result,
      ReadTime readTime,
      String sourceAgent,
      @Nullable Problem storageDamage,
      TableKeeper keeper) {
    long nowNanos = environment.readNanos();
    Latest previous = latest;
    Latest present = new Latest(result, readTime, sourceAgent, nowNanos);
    boolean hasChanged = false;
    if (previous != null
        && failure == null
        && Objects.equals(storageDamage, previous.storageDamage)
        && readTime.coverage().equals(previous.readTime.coverage())
        && ProgressUpdate.canDescribeChange(previous.result, result)) {
      present.reportNanos = previous.reportNanos;
      present.detailNanos = previous.detailNanos;
    } else {
      hasChanged =
          previous == null
              || failure != null
              || !listGroupSizes(result).equals(listGroupSizes(previous.result));
      present.detailNanos = dateDetails(result, nowNanos);
    }
    if (hasChanged && previous != null && ConfirmationLog.isEnabled()) {
      ConfirmationLog.logConfirmations(
          view,
          shard,
          new ConfirmationLog.Round(
              previous.result, previous.readTime.startNanos(), previous.resultNanos),
          new ConfirmationLog.Round(result, readTime.startNanos(), nowNanos));
    }
    latest = present;
    onResult.accept(result);
    latest.storageDamage = storageDamage;
    latest.backup = keeper.getBackup();
    latest.backupNanos = keeper.getBackupNanos();
    failure = null;
    if (hasChanged) {
      onUrgentChange.run();
    }
  }

  /** Records a round that has confirmed the last result. */
  public synchronized void recordRenewal(
      long headTimeMillis, ReadTime readTime, String sourceAgent, @Nullable Problem storageDamage) {
    if (latest != null) {
      latest.headTimeMillis = headTimeMillis;
      if (!readTime.coverage().equals(latest.readTime.coverage())) {
        latest.requireWholeReport(environment.readNanos()); // No renewal carries the coverage.
      }
      latest.readTime = readTime;
      latest.storageDamage = storageDamage;
      latest.sourceAgent = sourceAgent;
      latest.renewalNanos = environment.readNanos();
      latest.datingGroup = null;
      failure = null;
    }
  }

  /** See {@link ScrubScope}. */
  public synchronized void recordSourceScrub(long periodMillis, long timeMillis) {
    if (latest != null
        && (periodMillis != sourceScrubPeriodMillis || timeMillis != sourceScrubTimeMillis)) {
      latest.requireWholeReport(environment.readNanos());
    }
    sourceScrubPeriodMillis = periodMillis;
    sourceScrubTimeMillis = timeMillis;
  }

  public synchronized void recordFailure(Problem problem) {
    boolean hasBegun = failure == null;
    failure = Failure.continueFailure(failure, problem, environment.readNanos());
    if (hasBegun) {
      onUrgentChange.run();
    }
  }

  /** Lets the stamps of {@code group} date the result, until {@link #leaveGroup}. */
  public synchronized void joinGroup(IdleGroup group, long idleSinceNanos) {
    membership = new Membership(group, idleSinceNanos);
  }

  public synchronized void leaveGroup() {
    applyGroupStamp();
    membership = null;
    if (latest != null && latest.datingGroup != null) {
      latest.datingGroup = null;
      latest.renewalNanos = environment.readNanos();
      if (latest.advances.containsKey(shard.number())) {
        latest.resultNanos = latest.renewalNanos;
      }
    }
  }

  /** Records the groups of the table once its file has been read, or is known to be absent. */
  public synchronized void recordSavedGroups(List<SavedGroup> groups) {
    savedGroupIds = groups.stream().map(SavedGroup::id).toList();
  }

  /** Returns the notes of a group's finding, as of the last result. */
  synchronized List<Annotation.Note> listNotes(long groupId) {
    GroupDetails details =
        latest == null ? null : latest.result.gaps().detailsByGroupId().get(groupId);
    return details == null || details.metadata() == null ? List.of() : details.metadata().notes();
  }

  synchronized long getVerifiedPosition() {
    return latest == null ? Positions.NONE : latest.result.progress().verifiedPosition();
  }

  /** Returns the read of the latest result, or null unless that has shown no difference at all. */
  synchronized @Nullable ReadTime findCleanRead() {
    applyGroupStamp();
    return latest != null
            && latest.storageDamage == null
            && latest.result.problem() == null
            && latest.result.gaps().groups().isEmpty()
            && latest.result.progress().verifiedPosition() != Positions.NONE
        ? latest.readTime
        : null;
  }

  synchronized boolean isComplete() {
    return latest != null && latest.result.gaps().isComplete();
  }

  /**
   * Adds a report, an update or a renewal, unless the monitor has the present state.
   *
   * @param storeFailure takes precedence over a failure of this shard alone
   */
  public synchronized void addReport(
      ReportCollection collection, @Nullable Failure storeFailure, ScrubSchedule schedule) {
    applyGroupStamp();
    Failure shown = storeFailure != null ? storeFailure : failure;
    Latest present = latest;
    if (present != null && shown != null) {
      addFailure(collection, present, shown, schedule);
      return;
    }
    shownFailure = null;
    if (present == null) {
      collection.addReport(createReport(collection, shown, schedule));
      return;
    }
    boolean hasNewResult = collection.isNew(present.resultNanos);
    boolean hasNewDate = collection.isNew(present.renewalNanos);
    IdleGroup group = present.datingGroup;
    if (!hasNewResult && !hasNewDate && group == null) {
      return;
    }
    boolean hasScrubProblem = present.findScrubProblem(schedule) != null;
    if (hasScrubProblem) {
      present.reportNanos = environment.readNanos();
    }
    if (hasScrubProblem || (hasNewResult && collection.isNew(present.reportNanos))) {
      collection.addReport(createReport(collection, null, schedule));
    } else if (hasNewResult) {
      collection.addUpdate(createUpdate(present, collection));
    }
    if (!hasScrubProblem && (group != null || !hasNewResult)) {
      collection.addRenewal(
          group != null
              ? new RenewalKey.OfGroup(group.getId())
              : new RenewalKey.OfRead(
                  view, present.sourceAgent, present.readTime, present.headTimeMillis),
          () -> createRenewal(present),
          new ReportRenewal.Result(shard, present.resultId),
          hasNewResult || hasNewDate);
    }
  }

  private void addFailure(
      ReportCollection collection, Latest present, Failure shown, ScrubSchedule schedule) {
    long nowNanos = environment.readNanos();
    present.reportNanos = nowNanos; // No update ends a failure.
    if (shownFailure == null
        || !shownFailure.failure().equals(shown)
        || nowNanos - shownFailure.dueNanos() >= FAILURE_REPEAT_NANOS) {
      shownFailure = new ShownFailure(shown, nowNanos);
    }
    if (collection.isNew(shownFailure.dueNanos()) || collection.isNew(present.resultNanos)) {
      collection.addReport(createReport(collection, shown, schedule));
    }
  }

  private void applyGroupStamp() {
    IdleGroup.Stamp stamp = membership == null ? null : membership.group().getStamp();
    if (membership != null
        && stamp != null
        && latest != null
        && stamp.renewalNanos() - membership.idleSinceNanos() > 0
        && stamp.readTime().startNanos() - latest.readTime.startNanos() > 0) {
      boolean wasDatedByGroup = membership.group().equals(latest.datingGroup);
      Advance advance = stamp.advancesByShardNumber().get(shard.number());
      if (advance != null) {
        latest.result = latest.result.withProgress(advance.applyTo(latest.result.progress()));
      }
      boolean wasAdvanced = latest.advances.containsKey(shard.number());
      // Monitors derive an advanced result only for a member, and only from the present stamp.
      if (advance == null ? wasAdvanced : !wasDatedByGroup) {
        latest.resultNanos = environment.readNanos();
      }
      latest.advances = stamp.advancesByShardNumber();
      long renewalNanos = latest.renewalNanos;
      recordRenewal(
          stamp.headTimeMillis(),
          stamp.readTime(),
          membership.group().getSourceAgent(),
          latest.storageDamage);
      latest.datingGroup = membership.group();
      if (wasDatedByGroup) {
        latest.renewalNanos = renewalNanos;
      }
    }
  }

  private ViewShardReport createReport(
      ReportCollection collection, @Nullable Failure shown, ScrubSchedule schedule) {
    Problem problem = shown == null ? null : shown.problem();
    long failureAgeMillis = shown == null ? 0 : computeAgeMillis(shown.sinceNanos());
    if (latest == null) {
      return ViewShardReport.createWithoutResult(
          view, shard, problem, failureAgeMillis, savedGroupIds);
    }
    return new ViewShardReport(
        view,
        shard,
        omitKnownDetails(latest, collection).withHeadTime(latest.headTimeMillis),
        computeAgeMillis(latest.readTime.startNanos()),
        latest.sourceAgent,
        problem,
        failureAgeMillis,
        computeCheckedAgeMillis(latest.readTime),
        latest.findScrubProblem(schedule),
        collection.isNew(latest.backupNanos) ? latest.backup : null,
        new ScrubScope(latest.readTime.coverage(), sourceScrubPeriodMillis, sourceScrubTimeMillis),
        null);
  }

  private ProgressUpdate createUpdate(Latest present, ReportCollection collection) {
    Progress progress = present.result.progress();
    return new ProgressUpdate(
        new ViewShard(view, shard),
        present.result.round(),
        progress.head(),
        present.headTimeMillis,
        progress.watermark(),
        progress.verifiedPosition(),
        progress.lag(),
        present.result.gaps().transientGaps(),
        present.sourceAgent,
        computeAgeMillis(present.readTime.startNanos()),
        computeCheckedAgeMillis(present.readTime),
        collection.admitBackup(collection.isNew(present.backupNanos) ? present.backup : null));
  }

  private Map<Long, Long> dateDetails(AuditResult result, long nowNanos) {
    Map<Long, GroupDetails> details = result.gaps().detailsByGroupId();
    if (details.isEmpty()) {
      return Map.of();
    }
    Latest previous = latest;
    return Map.copyOf(
        Maps.transformEntries(
            details,
            (id, present) ->
                previous != null
                        && previous.result.round().tableId() == result.round().tableId()
                        && present.equals(previous.result.gaps().detailsByGroupId().get(id))
                    ? previous.detailNanos.getOrDefault(id, nowNanos)
                    : nowNanos));
  }

  private static AuditResult omitKnownDetails(Latest present, ReportCollection collection) {
    GapSummary gaps = present.result.gaps();
    return gaps.detailsByGroupId().isEmpty()
        ? present.result
        : present.result.withGaps(
            gaps.withDetails(
                Maps.filterKeys(
                    gaps.detailsByGroupId(),
                    id -> collection.isNew(requireNonNull(present.detailNanos.get(id))))));
  }

  private ReportRenewal createRenewal(Latest present) {
    return new ReportRenewal(
        view,
        present.sourceAgent,
        computeAgeMillis(present.readTime.startNanos()),
        computeCheckedAgeMillis(present.readTime),
        present.headTimeMillis,
        new ArrayList<>(),
        present.datingGroup == null
            ? ReportRenewal.Group.NONE
            : new ReportRenewal.Group(present.datingGroup.getId(), 0, present.advances));
  }

  /** The replaced table knew less, and may have taken a lost record for a late one. */
  public synchronized void discardResultOfOtherTable(GapTable table) {
    if (latest != null && latest.result.round().tableId() != table.getId()) {
      latest = null;
      savedGroupIds = null;
    }
  }

  public synchronized void nameKeysOfResult(GapTable table) {
    if (latest != null && latest.result.round().tableId() == table.getId()) {
      latest.result = table.addNamesTo(latest.result);
      onResult.accept(latest.result);
      latest.requireWholeReport(environment.readNanos());
    }
  }

  private static Map<Long, Long> listGroupSizes(AuditResult result) {
    List<GapGroup> groups = result.gaps().groups();
    return groups.isEmpty()
        ? Map.of()
        : groups.stream()
            .filter(GapGroup::isConfirmed)
            .collect(Collectors.toMap(GapGroup::id, GapGroup::recordCount));
  }

  private long computeCheckedAgeMillis(ReadTime readTime) {
    OptionalLong checkedNanos = readTime.storageCheckedNanos();
    return checkedNanos.isPresent() ? computeAgeMillis(checkedNanos.getAsLong()) : -1;
  }

  private long computeAgeMillis(long nanos) {
    return Math.ceilDiv(environment.computeAgeNanos(nanos), TimeUnit.MILLISECONDS.toNanos(1));
  }
}
