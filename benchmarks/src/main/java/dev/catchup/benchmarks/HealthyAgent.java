package dev.catchup.benchmarks;

import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.protocol.ReportCodec;
import dev.catchup.protocol.v1.CollectRequest;
import dev.catchup.protocol.v1.CollectResponse;
import dev.catchup.protocol.v1.ReportServiceGrpc;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Set;

/** Stands in for a copy agent whose view-shards have all caught up. */
final class HealthyAgent extends ReportServiceGrpc.ReportServiceImplBase {
  private static final long HEAD = 9_400_112;

  private final CollectResponse response;

  HealthyAgent(List<String> views, int firstShard, int shardCount) {
    CollectResponse.Builder builder = CollectResponse.newBuilder();
    for (String view : views) {
      for (int shard = firstShard; shard < firstShard + shardCount; shard++) {
        AuditResult result =
            new AuditResult(
                "0123456789abcdefghijkl",
                HEAD,
                System.currentTimeMillis(),
                HEAD,
                HEAD,
                0,
                0,
                true,
                false,
                Set.of(),
                true,
                shard,
                1,
                List.of(),
                0,
                null);
        builder.addReports(
            ReportCodec.encodeViewShardReport(
                new ViewShardReport(view, shard, result, 500, "source", null, 0, 1000, null)));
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
