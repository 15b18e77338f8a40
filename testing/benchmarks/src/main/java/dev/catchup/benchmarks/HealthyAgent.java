package dev.catchup.benchmarks;

import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapSummary;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.Round;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.protocol.ProtocolVersion;
import dev.catchup.protocol.ReportCodec;
import dev.catchup.protocol.v1.CollectRequest;
import dev.catchup.protocol.v1.CollectResponse;
import dev.catchup.protocol.v1.ReportServiceGrpc;
import io.grpc.stub.StreamObserver;
import java.util.List;

/** Stands in for a copy agent whose view-shards have all caught up. */
final class HealthyAgent extends ReportServiceGrpc.ReportServiceImplBase {
  private static final long HEAD = 9_400_112;

  private final CollectResponse response;

  HealthyAgent(List<String> views, int firstShard, int shardCount) {
    CollectResponse.Builder builder =
        CollectResponse.newBuilder().setProtocolVersion(ProtocolVersion.CURRENT);
    for (String view : views) {
      for (int shard = firstShard; shard < firstShard + shardCount; shard++) {
        AuditResult result =
            new AuditResult(
                new Round(shard, 1),
                new Progress(
                    "0123456789abcdefghijkl",
                    0,
                    HEAD,
                    System.currentTimeMillis(),
                    HEAD,
                    HEAD,
                    Progress.Lag.NONE),
                GapSummary.createEmpty(HEAD),
                null);
        builder.addReports(
            ReportCodec.encodeViewShardReport(
                new ViewShardReport(
                    view, shard, result, 500, "source", null, 0, 1000, null, null)));
      }
    }
    response = builder.build();
  }

  @Override
  public void collectReports(CollectRequest request, StreamObserver<CollectResponse> observer) {
    observer.onNext(response);
    observer.onCompleted();
  }
}
