package dev.catchup.monitor;

import static dev.catchup.monitor.state.TaskGuard.guardTask;

import com.google.protobuf.UnsafeByteOperations;
import dev.catchup.config.NodeAddress;
import dev.catchup.core.finding.DetachedFindings;
import dev.catchup.core.finding.RetainedFinding;
import dev.catchup.core.verdict.MonitorState;
import dev.catchup.monitor.state.SharedState;
import dev.catchup.protocol.EvidenceClock;
import dev.catchup.protocol.FindingCodec;
import dev.catchup.protocol.GroupListCodec;
import dev.catchup.protocol.ProtocolVersion;
import dev.catchup.protocol.RatePacer;
import dev.catchup.protocol.ReportResponse;
import dev.catchup.protocol.Transport;
import dev.catchup.protocol.v1.CollectRequest;
import dev.catchup.protocol.v1.CollectResponse;
import dev.catchup.protocol.v1.ReportServiceGrpc;
import dev.catchup.protocol.v1.ViewShardBackup;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the reports of one copy agent over one stream. Each response causes the next request, so
 * the agent always holds one. One thread records the responses of all agents: writers that queue
 * for the state's lock would make each query wait until all of them have been scheduled in turn.
 */
final class AgentPoller implements AutoCloseable {
  /** {@code timeout} applies from the end of the hold. */
  record Timing(Duration hold, Duration timeout) {}

  private static final Logger LOG = LoggerFactory.getLogger(AgentPoller.class);

  /** Bounds the mean rate of requests while findings keep changing. */
  private static final long MIN_MEAN_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  /** No finding waits for a follower, and each response visits all view-shards of its agent. */
  private static final long MIN_FOLLOWER_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  /**
   * So many requests may follow each other at once, so that two close findings wait for nothing.
   */
  private static final int MAX_BURST_COUNT = 4;

  private static final long HOLD_ALIGNMENT_MILLIS = 20;
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  private final String agentName;
  private final String address;
  private final ManagedChannel channel;
  private final Collector.Context context;
  private final SharedState state;
  private final AtomicReference<@Nullable Timing> timing = new AtomicReference<>();
  private final AtomicBoolean isFailing = new AtomicBoolean();
  private volatile @Nullable ReportStream stream;
  private volatile boolean isClosed;

  AgentPoller(NodeAddress agent, ManagedChannel channel, Collector.Context context) {
    agentName = agent.name();
    address = agent.address().toString();
    this.channel = channel;
    this.context = context;
    state = context.state();
  }

  /**
   * Applies {@code newTiming} to the next requests. The first of all starts after {@code delay}.
   */
  void startPolling(Timing newTiming, Duration delay) {
    if (timing.getAndSet(newTiming) == null) {
      scheduleTask(this::openStream, delay.toNanos());
    }
  }

  void checkTimeout(long nowNanos) {
    ReportStream present = stream;
    if (present != null && nowNanos - present.deadlineNanos > 0) {
      present.endStream(Status.DEADLINE_EXCEEDED.asException());
    }
  }

  @Override
  public void close() {
    isClosed = true;
    ReportStream present = stream;
    if (present != null) {
      present.endStream(Status.CANCELLED.asException());
    }
  }

  private void scheduleTask(Runnable task, long delayNanos) {
    if (!isClosed) {
      var _ = context.scheduler().schedule(guardTask(task), delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  /**
   * Shortens a hold so that the responses of many agents arrive together, and share one wake-up.
   */
  private static long alignHold(long holdMillis) {
    long endMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime()) + holdMillis;
    return holdMillis < 10 * HOLD_ALIGNMENT_MILLIS
        ? holdMillis
        : holdMillis - Math.floorMod(endMillis, HOLD_ALIGNMENT_MILLIS);
  }

  private void openStream() {
    ReportStream opened = new ReportStream();
    opened.startCall();
    stream = opened;
  }

  /** An agent of the same name may still run on its former host, and audit another store. */
  private void checkAddress() {
    String committed = state.getMetadata().getAgentAddresses().get(agentName);
    if (committed != null && !committed.equals(address)) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "the address that a majority of the monitors has agreed on is " + committed)
          .asRuntimeException();
    }
  }

  private CollectRequest.Builder createRequest(BackupFilter backupFilter) {
    CollectRequest.Builder request =
        CollectRequest.newBuilder()
            .setAgentName(agentName)
            .setProtocolVersion(ProtocolVersion.CURRENT);
    backupFilter
        .selectDue(state.read(locked -> locked.listBackups(agentName)), System.nanoTime())
        .forEach(
            (viewShard, backup) ->
                request.addBackups(
                    ViewShardBackup.newBuilder()
                        .setView(viewShard.view())
                        .setTable(viewShard.shard().table())
                        .setShard(viewShard.shard().number())
                        .setHistoryId(backup.getHistoryId())
                        .setVerifiedPosition(backup.getVerifiedPosition())
                        .setBackup(UnsafeByteOperations.unsafeWrap(backup.getBytes()))));
    if (context.isLeader().getAsBoolean()) {
      request.addAllReleasedGroupIds(
          state.read(locked -> locked.listReleasedGroups(agentName, System.currentTimeMillis())));
      List<RetainedFinding> copies = state.read(locked -> locked.listSecondCopies(agentName));
      if (!copies.isEmpty()) {
        request.setSecondCopies(
            FindingCodec.encodeDetached(new DetachedFindings(List.of(), copies)));
      }
      state
          .compute(locked -> locked.takeOffers(agentName))
          .forEach(
              (viewShard, offer) -> request.addOffers(FindingCodec.encodeOffer(viewShard, offer)));
    }
    return request;
  }

  private void recordFailure(Throwable error, long sinceNanos) {
    context.reachedAgents().recordCall(agentName, false);
    String cause =
        Status.fromThrowable(error).getCode() == Status.Code.UNIMPLEMENTED
            ? "FAILED_PRECONDITION: it speaks an earlier protocol version; finish the upgrade"
            : Transport.describeError(error);
    String detail =
        "the call to copy agent " + agentName + " at " + address + " failed with " + cause;
    state.update(locked -> locked.recordCallFailure(agentName, detail, sinceNanos));
    if (!isFailing.getAndSet(true)) {
      LOG.warn("Cannot collect reports: {}", detail);
    }
  }

  /** One gRPC call. After its end, a new one asks for all reports. */
  private final class ReportStream extends ClientCall.Listener<CollectResponse> {
    private final ClientCall<CollectRequest, CollectResponse> call =
        channel.newCall(
            ReportServiceGrpc.getStreamReportsMethod(),
            CallOptions.DEFAULT.withExecutor(Runnable::run));

    /** On the monotonic clock; far ahead while no request is outstanding. */
    private volatile long deadlineNanos;

    private final GroupListCodec groupCodec = new GroupListCodec();
    private final BackupFilter backupFilter = new BackupFilter();
    private OptionalLong cursor = OptionalLong.empty();

    /** The responses in a row that have assumed something which this monitor lacks. */
    private int incompleteCount;

    private long sentNanos = EvidenceClock.SYSTEM.readNanos();
    private long maxHoldMillis;
    private final RatePacer leaderPacer = new RatePacer(MIN_MEAN_INTERVAL_NANOS, MAX_BURST_COUNT);
    private final RatePacer followerPacer =
        new RatePacer(MIN_FOLLOWER_INTERVAL_NANOS, MAX_BURST_COUNT);
    private boolean isEnded;

    synchronized void startCall() {
      call.start(this, new Metadata());
      sendRequest();
    }

    @Override
    public void onMessage(CollectResponse proto) {
      long responseNanos = EvidenceClock.SYSTEM.readNanos();
      deadlineNanos = System.nanoTime() + Long.MAX_VALUE / 2;
      try {
        ProtocolVersion.checkVersion(proto.getProtocolVersion());
        ReportResponse response = ReportResponse.decodeResponse(proto, groupCodec);
        scheduleTask(() -> acceptResponse(proto, response, responseNanos), 0);
      } catch (RuntimeException e) {
        endStream(e);
      }
    }

    private synchronized void acceptResponse(
        CollectResponse proto, ReportResponse response, long responseNanos) {
      if (isEnded || isClosed) {
        endStream(Status.CANCELLED.asException());
        return;
      }
      try {
        recordResponse(proto, response, responseNanos);
      } catch (RuntimeException e) {
        endStream(e);
        return;
      }
      RatePacer pacer = context.isLeader().getAsBoolean() ? leaderPacer : followerPacer;
      long delayNanos = pacer.getDueNanos() - System.nanoTime();
      if (delayNanos <= 0) {
        sendRequest();
      } else {
        scheduleTask(this::sendRequest, delayNanos);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      endStream(status.asException());
    }

    synchronized void endStream(Throwable error) {
      if (!isEnded) {
        isEnded = true;
        call.cancel("the monitor has ended the stream", null);
        if (!isClosed) {
          recordFailure(error, findEndOfHold(maxHoldMillis, EvidenceClock.SYSTEM.readNanos()));
        }
        scheduleTask(AgentPoller.this::openStream, RETRY_DELAY.toNanos());
      }
    }

    private synchronized void sendRequest() {
      if (isEnded) {
        return;
      }
      leaderPacer.recordEvent(System.nanoTime());
      followerPacer.recordEvent(System.nanoTime());
      Timing present = Objects.requireNonNull(timing.get());
      // If asking for all reports has not helped, as during a move, they are not asked for at once.
      maxHoldMillis =
          cursor.isEmpty() || incompleteCount == 1
              ? 0
              : alignHold(state.getReportDemand().limitHold(present.hold()).toMillis());
      deadlineNanos =
          System.nanoTime()
              + TimeUnit.MILLISECONDS.toNanos(maxHoldMillis)
              + present.timeout().toNanos();
      try {
        checkAddress();
        CollectRequest.Builder request =
            createRequest(backupFilter)
                .setMaxHoldMillis(Math.toIntExact(maxHoldMillis))
                .setNeedsAllReports(incompleteCount > 0);
        cursor.ifPresent(request::setSinceCursor);
        sentNanos = EvidenceClock.SYSTEM.readNanos();
        call.request(1);
        call.sendMessage(request.build());
      } catch (RuntimeException e) {
        endStream(e);
      }
    }

    private void recordResponse(
        CollectResponse proto, ReportResponse response, long responseNanos) {
      long requestNanos = findEndOfHold(proto.getHeldMillis(), responseNanos);
      boolean isComplete =
          state.compute(
              locked -> {
                checkAddress();
                return response.recordIn(locked, agentName, requestNanos, responseNanos);
              });
      incompleteCount = isComplete ? 0 : Math.min(2, incompleteCount + 1);
      cursor = OptionalLong.of(proto.getCursor());
      context.reachedAgents().recordCall(agentName, true);
      if (context.isLeader().getAsBoolean() && state.read(MonitorState::hasPendingChanges)) {
        context.onPendingChanges().run();
      }
      if (isFailing.getAndSet(false)) {
        LOG.info("Copy agent {} at {} is reachable", agentName, address);
      }
    }

    /** The agent measures its ages after the hold, so they date from no earlier than its end. */
    private long findEndOfHold(long heldMillis, long nowNanos) {
      return sentNanos + Math.min(TimeUnit.MILLISECONDS.toNanos(heldMillis), nowNanos - sentNanos);
    }
  }
}
