package dev.catchup.agent.source;

import dev.catchup.agent.support.Environment;
import dev.catchup.agent.support.EventLoop;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.SourceMessage.Refusal;
import dev.catchup.protocol.AuditCodec;
import dev.catchup.protocol.ProtocolVersion;
import dev.catchup.protocol.v1.CopyFrame;
import dev.catchup.protocol.v1.RenewalReply;
import dev.catchup.protocol.v1.RoundReply;
import dev.catchup.protocol.v1.RoundRequest;
import dev.catchup.protocol.v1.RoundRequests;
import dev.catchup.protocol.v1.SourceFrame;
import dev.catchup.spi.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The source agent's end of the stream of one copy agent. It passes each request to the loop of its
 * shard, and sends each reply as soon as it is ready. No method blocks. Thread-safe.
 */
public final class AuditStream {

  private static final Duration RENEWAL_CHECK_INTERVAL = Duration.ofMillis(50);

  private static final int MAX_FRAME_BYTE_COUNT = 1 << 20;

  private final RoundRouter router;
  private final Environment environment;
  private final long startNanos;
  private final EventLoop timerLoop;
  private final Consumer<SourceFrame> output;
  private final Map<Long, RoundCall> idleCalls = new LinkedHashMap<>();
  private @Nullable OpenRenewal renewal;
  private SourceFrame.@Nullable Builder nextFrame;
  private long nextFrameByteCount;
  private boolean isNextFrameUrgent;
  private volatile boolean isClosed;

  /** Creates a stream; {@code output} gets one frame at a time, and must not block. */
  public AuditStream(
      RoundRouter router,
      Environment environment,
      EventLoop timerLoop,
      Consumer<SourceFrame> output) {
    this.router = router;
    this.environment = environment;
    startNanos = environment.readNanos();
    this.timerLoop = timerLoop;
    this.output = output;
  }

  /** Throws {@link io.grpc.StatusRuntimeException} if the frame has another protocol version. */
  public void acceptFrame(CopyFrame frame) {
    long arrivalNanos = environment.readNanos();
    ProtocolVersion.checkVersion(frame.getProtocolVersion());
    if (frame.hasPingId()) {
      answerPing(frame.getPingId());
    }
    for (RoundRequests requests : frame.getRoundsList()) {
      acceptRequests(frame.getAgentName(), requests, arrivalNanos);
    }
    frame.getReleasedIdsList().forEach(this::releaseCall);
    if (frame.hasRenewalId()) {
      openRenewal(frame.getRenewalId(), arrivalNanos);
    }
  }

  /** Ends the open and the idle calls. Their sessions stay for another stream. */
  public synchronized void close() {
    isClosed = true;
    idleCalls.clear();
    renewal = null;
    nextFrame = null;
  }

  boolean isClosed() {
    return isClosed;
  }

  /**
   * Adds {@code reply} to the next frame.
   *
   * @param urgentLoop null if the reply can wait for others. Otherwise the frame is sent after the
   *     events that this loop has now
   */
  void addReply(RoundReply.Builder reply, long snapshotNanos, @Nullable EventLoop urgentLoop) {
    long millis = Math.ceilDiv(snapshotNanos - startNanos, TimeUnit.MILLISECONDS.toNanos(1));
    RoundReply message = reply.setSnapshotTimeMillis(millis).build();
    int byteCount = message.getSerializedSize();
    synchronized (this) {
      nextFrameByteCount += byteCount;
      updateFrame(urgentLoop, frame -> frame.addReplies(message));
      if (nextFrameByteCount > MAX_FRAME_BYTE_COUNT) {
        sendFrame();
      }
    }
  }

  synchronized void addIdleReply(RoundCall call, RoundReply.Builder reply) {
    if (!isClosed) {
      idleCalls.put(call.getId(), call);
      addReply(reply, call.getSnapshotNanos(), null);
    }
  }

  synchronized void wakeCall(RoundCall call) {
    if (idleCalls.containsKey(call.getId())) {
      releaseCall(call.getId());
      updateFrame(null, frame -> frame.addWokenIds(call.getId()));
    }
  }

  synchronized void releaseCall(long id) {
    Optional.ofNullable(idleCalls.remove(id)).ifPresent(RoundCall::markEnded);
  }

  private void acceptRequests(String agentName, RoundRequests requests, long arrivalNanos) {
    SessionKey key = new SessionKey(requests.getView(), agentName);
    long snapshotNanos =
        arrivalNanos - TimeUnit.MILLISECONDS.toNanos(requests.getSnapshotAgeMillis());
    Map<EventLoop, List<RoundCall>> callsByLoop = new LinkedHashMap<>();
    for (RoundRequest request : requests.getRequestsList()) {
      ShardId shardId = new ShardId(request.getTable(), request.getShard());
      RoundRouter.Route route = router.findRoute(key, requests.getProjectionFingerprint(), shardId);
      if (route instanceof RoundRouter.Target target
          && !target.checks().mayHaveSameSource(shardId, requests.getSourceAddressIdsList())) {
        route =
            new RoundRouter.Rejection(
                new Problem(
                    Reason.CONFIGURATION_MISMATCH,
                    "its file gives the source another address than the copy agent's"));
      }
      switch (route) {
        case RoundRouter.Target target when request.hasProbedDelay() ->
            TakeoverProbe.answerProbe(
                new RoundCall(this, target, key, request, arrivalNanos, snapshotNanos));
        case RoundRouter.Target target ->
            callsByLoop
                .computeIfAbsent(target.shard().getLoop(), _ -> new ArrayList<>())
                .add(new RoundCall(this, target, key, request, arrivalNanos, snapshotNanos));
        case RoundRouter.Rejection(Problem problem) ->
            addReply(
                RoundReply.newBuilder()
                    .setId(request.getId())
                    .setMessage(AuditCodec.encodeSourceMessage(new Refusal(problem))),
                snapshotNanos,
                timerLoop);
      }
    }
    callsByLoop.forEach(RoundCall::startCalls);
  }

  private synchronized void answerPing(long id) {
    updateFrame(null, frame -> frame.setPingId(id));
    sendFrame();
  }

  private synchronized void openRenewal(long id, long arrivalNanos) {
    renewal = new OpenRenewal(id, arrivalNanos, environment.readWallMillis(), idleCalls.values());
    checkRenewal(renewal);
  }

  private synchronized void checkRenewal(OpenRenewal open) {
    if (!open.equals(renewal)) {
      return;
    }
    RenewalReply reply = open.tryComplete(environment.readNanos());
    if (reply == null) {
      timerLoop.schedule(RENEWAL_CHECK_INTERVAL, () -> checkRenewal(open));
      return;
    }
    renewal = null;

    updateFrame(null, frame -> frame.setRenewal(reply));
    sendFrame();
  }

  private void updateFrame(@Nullable EventLoop urgentLoop, Consumer<SourceFrame.Builder> change) {
    if (isClosed) {
      return;
    }
    boolean isNew = nextFrame == null;
    if (nextFrame == null) {
      nextFrame = SourceFrame.newBuilder().setProtocolVersion(ProtocolVersion.CURRENT);
      isNextFrameUrgent = false;
    }
    change.accept(nextFrame);
    if (urgentLoop != null && !isNextFrameUrgent) {
      isNextFrameUrgent = true;
      urgentLoop.execute(this::sendFrame);
    } else if (isNew) {
      timerLoop.executeLazily(this::sendFrame);
    }
  }

  private synchronized void sendFrame() {
    if (nextFrame != null) {
      long millis = TimeUnit.NANOSECONDS.toMillis(environment.readNanos() - startNanos);
      SourceFrame frame = nextFrame.setTimeMillis(millis).build();
      nextFrame = null;
      nextFrameByteCount = 0;
      output.accept(frame);
    }
  }
}
