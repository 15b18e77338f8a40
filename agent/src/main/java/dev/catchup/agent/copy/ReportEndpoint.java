package dev.catchup.agent.copy;

import dev.catchup.protocol.ReportCodec;
import dev.catchup.protocol.v1.CollectRequest;
import dev.catchup.protocol.v1.CollectResponse;
import dev.catchup.protocol.v1.ReportServiceGrpc;
import dev.catchup.protocol.v1.ViewShardGaps;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.OptionalLong;

/** Serves the reports that monitors collect. */
public final class ReportEndpoint extends ReportServiceGrpc.ReportServiceImplBase {
  private final String agentName;
  private final CopyRole role;

  public ReportEndpoint(String agentName, CopyRole role) {
    this.agentName = agentName;
    this.role = role;
  }

  @Override
  public void collectReports(CollectRequest request, StreamObserver<CollectResponse> observer) {
    if (!request.getAgentName().equals(agentName)) {
      String description = "this is agent %s, not %s".formatted(agentName, request.getAgentName());
      observer.onError(Status.FAILED_PRECONDITION.withDescription(description).asException());
      return;
    }
    for (ViewShardGaps gaps : request.getKnownGapsList()) {
      role.findOutcome(gaps.getView(), gaps.getShard())
          .ifPresent(
              outcome -> outcome.acceptKnownGaps(ReportCodec.decodeKnownGaps(gaps.getKnownGaps())));
    }
    CollectResponse.Builder response = CollectResponse.newBuilder().setCursor(System.nanoTime());
    role.createReports(
            request.hasSinceCursor()
                ? OptionalLong.of(request.getSinceCursor())
                : OptionalLong.empty())
        .forEach(report -> response.addReports(ReportCodec.encodeViewShardReport(report)));
    observer.onNext(response.build());
    observer.onCompleted();
  }
}
