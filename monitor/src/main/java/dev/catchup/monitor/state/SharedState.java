package dev.catchup.monitor.state;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import dev.catchup.core.command.Batch;
import dev.catchup.core.command.Snapshot;
import dev.catchup.core.finding.RetainedFinding;
import dev.catchup.core.inventory.Settings;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.recovery.FindingLoss;
import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.report.Problem;
import dev.catchup.core.verdict.MonitorState;
import dev.catchup.core.verdict.ReadTime;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.core.verdict.ViewShardRow;
import dev.catchup.monitor.raft.ReplicatedLog;
import dev.catchup.protocol.EvidenceClock;
import dev.catchup.protocol.v1.BatchProto;
import dev.catchup.protocol.v1.IncidentHistoryProto;
import dev.catchup.protocol.v1.IncidentUpdateProto;
import dev.catchup.protocol.v1.MonitorSnapshotProto;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;

/** Guards the {@link MonitorState} for the threads of one monitor, and applies the log to it. */
public final class SharedState implements ReplicatedLog.Applier, ReplicatedLog.RecoveryTarget {
  @VisibleForTesting static final int SLICE_SIZE = 1024;

  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private final MonitorState state;
  private final BatchMetadata metadata = new BatchMetadata();
  private final IncidentHistory incidents = new IncidentHistory();
  private final ReportDemand reportDemand = new ReportDemand();
  private final Lock proposalLock = new ReentrantLock(true);

  public SharedState(Settings settings) {
    this(new MonitorState(settings, EvidenceClock.SYSTEM.readNanos()));
  }

  private SharedState(MonitorState state) {
    this.state = state;
  }

  /** Runs concurrently with other readers, so {@code reader} must not change the state. */
  public <T> T read(Function<MonitorState, T> reader) {
    return callLocked(lock.readLock(), reader);
  }

  /**
   * As {@link #read}, but overtakes a waiting writer, which may itself wait for a reader of every
   * verdict. Only for a {@code reader} that takes microseconds, so that writers cannot starve.
   */
  public <T> T readWithPriority(Function<MonitorState, T> reader) {
    if (!lock.readLock().tryLock()) {
      return read(reader);
    }
    try {
      return reader.apply(state);
    } finally {
      lock.readLock().unlock();
    }
  }

  /**
   * Returns what {@code reader} makes of the expected view-shards, a few at a time and in order.
   * Each step takes the lock anew, because a waiting writer would make every query wait too.
   */
  public <T> Iterator<T> readInSlices(BiFunction<MonitorState, List<ViewShardRow>, T> reader) {
    return Iterators.transform(
        Lists.partition(read(MonitorState::listRows), SLICE_SIZE).iterator(),
        slice -> read(locked -> reader.apply(locked, slice)));
  }

  /**
   * Returns, in order, the verdicts whose view-shard and owner pass {@code filter}. They are
   * evaluated as the caller iterates, so that the garbage collector need not copy all of them.
   */
  public Iterator<Verdict> iterateVerdicts(
      BiPredicate<ViewShard, String> filter, OptionalLong noQuorumSinceNanos) {
    long version = read(MonitorState::getVersion);
    return Iterators.concat(
        readInSlices(
            (locked, slice) -> {
              // A replica that restarts meanwhile replays its log, and lacks findings until it is
              // done.
              OptionalLong sinceNanos =
                  locked.getVersion() < version
                      ? OptionalLong.of(EvidenceClock.SYSTEM.readNanos())
                      : noQuorumSinceNanos;
              return locked.listVerdicts(slice, filter, readTime(sinceNanos)).iterator();
            }));
  }

  public static ReadTime readTime(OptionalLong noQuorumSinceNanos) {
    long timeMillis = System.currentTimeMillis();
    return new ReadTime(EvidenceClock.SYSTEM.readNanos(), timeMillis, noQuorumSinceNanos);
  }

  public <T> T compute(Function<MonitorState, T> writer) {
    return callLocked(lock.writeLock(), writer);
  }

  public void update(Consumer<MonitorState> writer) {
    compute(
        locked -> {
          writer.accept(locked);
          return locked;
        });
  }

  public ReportDemand getReportDemand() {
    return reportDemand;
  }

  public BatchMetadata getMetadata() {
    return metadata;
  }

  public IncidentHistory getIncidents() {
    return incidents;
  }

  /** Held from planning a batch until it is applied, so that no other batch outdates it. */
  public Lock getProposalLock() {
    return proposalLock;
  }

  /** Returns the log entry for the request {@code requestId} of an operator. */
  public static byte[] encodeRequest(String requestId, Batch batch) {
    return StateCodec.encodeBatch(batch).toBuilder().setRequestId(requestId).build().toByteArray();
  }

  /**
   * Returns the log entry for {@code update}. It has the first format version, so that a monitor of
   * an earlier release skips the update, and stays in the quorum during an upgrade.
   */
  public byte[] encodeIncidentUpdate(IncidentUpdateProto update) {
    Batch batch = new Batch(read(MonitorState::getVersion), System.currentTimeMillis(), List.of());
    return StateCodec.encodeBatch(batch).toBuilder()
        .setIncidentUpdate(update)
        .build()
        .toByteArray();
  }

  @Override
  public void applyEntry(byte[] entry) throws IOException {
    BatchProto proto = BatchProto.parseFrom(entry);
    Batch batch = StateCodec.decodeBatch(proto);
    update(
        locked -> {
          long previousVersion = locked.getVersion();
          locked.applyBatch(batch, EvidenceClock.SYSTEM.readNanos());
          if (locked.getVersion() != previousVersion) {
            metadata.applyBatch(proto);
            if (proto.hasIncidentUpdate()) {
              incidents.applyUpdate(proto.getIncidentUpdate());
            }
          }
        });
  }

  @Override
  public ReplicatedLog.CapturedState captureState() {
    Snapshot snapshot = read(MonitorState::createSnapshot);
    MonitorSnapshotProto metadataSnapshot = metadata.createSnapshot();
    IncidentHistoryProto incidentHistory = incidents.createSnapshot();
    return output ->
        StateCodec.encodeSnapshot(snapshot).toBuilder()
            .mergeFrom(metadataSnapshot)
            .setIncidentHistory(incidentHistory)
            .build()
            .writeTo(output);
  }

  @Override
  public void restoreSnapshot(InputStream input) throws IOException {
    MonitorSnapshotProto proto = MonitorSnapshotProto.parseFrom(input);
    Snapshot snapshot = StateCodec.decodeSnapshot(proto);
    metadata.restoreSnapshot(proto);
    incidents.restoreSnapshot(proto.getIncidentHistory());
    update(locked -> locked.restoreSnapshot(snapshot, EvidenceClock.SYSTEM.readNanos()));
  }

  @Override
  public long computeDigest() {
    return read(MonitorState::computeDigest);
  }

  @Override
  public void resetState() {
    metadata.restoreSnapshot(MonitorSnapshotProto.getDefaultInstance());
    incidents.restoreSnapshot(IncidentHistoryProto.getDefaultInstance());
    update(locked -> locked.resetReplicatedState(EvidenceClock.SYSTEM.readNanos()));
  }

  @Override
  public ReplicatedLog.Applier createEmptyCopy() {
    return new SharedState(
        this.<MonitorState>read(
            locked -> locked.createEmptyCopy(EvidenceClock.SYSTEM.readNanos())));
  }

  @Override
  public List<RetainedFinding> listOpenFindings() {
    return read(
        locked ->
            locked.listOpenFindings().stream()
                .map(
                    finding ->
                        new RetainedFinding(finding, locked.getAnnotation(finding.id()).notes()))
                .toList());
  }

  @Override
  public void recordReplacedFindings(List<RetainedFinding> findings) {
    update(locked -> locked.recordReplacedFindings(findings));
  }

  @Override
  public boolean isRecorded(RetainedFinding finding) {
    return read(locked -> locked.isRecorded(finding));
  }

  @Override
  public void setOutageCause(Problem cause) {
    update(locked -> locked.setOutageCause(cause));
  }

  @Override
  public long getLastFindingId() {
    return read(MonitorState::getLastFindingId);
  }

  @Override
  public void reserveFindingIds(long lastFindingId) {
    update(locked -> locked.reserveFindingIds(lastFindingId));
  }

  @Override
  public void suspectLoss(LogPosition position) {
    update(locked -> locked.suspectLoss(position));
  }

  @Override
  public void setFindingLoss(FindingLoss loss) {
    update(locked -> locked.setFindingLoss(loss));
  }

  @Override
  public boolean hasUnrecordedLoss() {
    return read(MonitorState::hasUnrecordedLoss);
  }

  private <T> T callLocked(Lock heldLock, Function<MonitorState, T> function) {
    heldLock.lock();
    try {
      return function.apply(state);
    } finally {
      heldLock.unlock();
    }
  }
}
