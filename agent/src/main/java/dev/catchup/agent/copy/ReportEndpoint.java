package dev.catchup.agent.copy;

import com.google.common.base.Preconditions;
import com.google.common.collect.Comparators;
import dev.catchup.core.report.TableBackup;
import dev.catchup.protocol.FindingCodec;
import dev.catchup.protocol.GroupListCodec;
import dev.catchup.protocol.ProtocolVersion;
import dev.catchup.protocol.v1.CollectRequest;
import dev.catchup.protocol.v1.CollectResponse;
import dev.catchup.protocol.v1.FindingOfferProto;
import dev.catchup.protocol.v1.ReportServiceGrpc;
import dev.catchup.protocol.v1.ViewShardBackup;
import dev.catchup.spi.ShardId;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the reports that monitors collect. */
public final class ReportEndpoint extends ReportServiceGrpc.ReportServiceImplBase {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReportEndpoint.class);
  private static final Duration MAX_HOLD = Duration.ofSeconds(30);

  private final String agentName;
  private final ReportSource source;

  public ReportEndpoint(String agentName, ReportSource source) {
    this.agentName = agentName;
    this.source = source;
  }

  @Override
  public void collectReports(CollectRequest request, StreamObserver<CollectResponse> observer) {
    new Call(observer, true).onNext(request);
  }

  @Override
  public StreamObserver<CollectRequest> streamReports(StreamObserver<CollectResponse> observer) {
    return new Call(observer, false);
  }

  private void acceptRequest(CollectRequest request) {
    ProtocolVersion.checkVersion(request.getProtocolVersion());
    if (!request.getAgentName().equals(agentName)) {
      String description = "this is agent %s, not %s".formatted(agentName, request.getAgentName());
      throw Status.FAILED_PRECONDITION.withDescription(description).asRuntimeException();
    }
    for (ViewShardBackup backup : request.getBackupsList()) {
      source.restoreBackup(
          backup.getView(),
          new ShardId(backup.getTable(), backup.getShard()),
          new TableBackup(backup.getBackup().toByteArray())
              .withVerifiedPosition(backup.getHistoryId(), backup.getVerifiedPosition()));
    }
    if (request.hasSecondCopies()) {
      source.keepFindings(FindingCodec.decodeDetached(request.getSecondCopies()).changed());
    }
    source.releaseFindings(request.getReleasedGroupIdsList());
    for (FindingOfferProto offer : request.getOffersList()) {
      ShardId shard = FindingCodec.decodeViewShard(offer.getViewShard()).shard();
      source.acceptOffer(offer.getViewShard().getView(), shard, FindingCodec.decodeOffer(offer));
    }
  }

  private CollectResponse createResponse(
      OptionalLong sinceNanos, long arrivalNanos, GroupListCodec groupCodec) {
    long nowNanos = System.nanoTime();
    ReportCollection collection = new ReportCollection(sinceNanos, nowNanos, groupCodec);
    source.addReports(collection);
    return collection.createResponse().toBuilder()
        .setHeldMillis(Math.toIntExact(TimeUnit.NANOSECONDS.toMillis(nowNanos - arrivalNanos)))
        .build();
  }

  /** One gRPC call, which has at most one unanswered request. */
  private final class Call implements StreamObserver<CollectRequest> {
    private final StreamObserver<CollectResponse> responses;
    private final boolean isUnary;
    private final GroupListCodec groupCodec = new GroupListCodec();
    private boolean hasRequest;
    private boolean isEnded;

    Call(StreamObserver<CollectResponse> responses, boolean isUnary) {
      this.responses = responses;
      this.isUnary = isUnary;
      // Without a handler, a response to a cancelled call would throw.
      ((ServerCallStreamObserver<CollectResponse>) responses).setOnCancelHandler(() -> {});
    }

    @Override
    public void onNext(CollectRequest request) {
      long arrivalNanos = System.nanoTime();
      runStep(
          () -> {
            Preconditions.checkState(!hasRequest, "the previous request has no response yet");
            hasRequest = true;
            acceptRequest(request);
            if (!request.hasSinceCursor()) {
              sendResponse(OptionalLong.empty(), arrivalNanos);
              return;
            }
            OptionalLong sinceNanos =
                request.getNeedsAllReports()
                    ? OptionalLong.empty()
                    : OptionalLong.of(request.getSinceCursor());
            source
                .getReportSignal()
                .notifyOnChange(
                    request.getSinceCursor(),
                    Comparators.min(MAX_HOLD, Duration.ofMillis(request.getMaxHoldMillis())),
                    () -> runStep(() -> sendResponse(sinceNanos, arrivalNanos)));
          });
    }

    @Override
    public synchronized void onError(Throwable error) {
      isEnded = true;
    }

    @Override
    public void onCompleted() {
      runStep(this::completeCall);
    }

    private void sendResponse(OptionalLong sinceNanos, long arrivalNanos) {
      responses.onNext(createResponse(sinceNanos, arrivalNanos, groupCodec));
      hasRequest = false;
      if (isUnary) {
        completeCall();
      }
    }

    private void completeCall() {
      isEnded = true;
      responses.onCompleted();
    }

    private synchronized void runStep(Runnable step) {
      try {
        if (!isEnded) {
          step.run();
        }
      } catch (RuntimeException e) {
        if (!(e instanceof StatusRuntimeException)) {
          LOGGER.error("Cannot answer a monitor's request for reports", e);
        }
        isEnded = true;
        responses.onError(e);
      }
    }
  }
}
