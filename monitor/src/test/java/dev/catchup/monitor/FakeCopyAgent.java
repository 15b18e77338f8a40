package dev.catchup.monitor;

import static dev.catchup.testbed.ports.LoopbackPorts.findFreePort;

import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.protocol.ReportCodec;
import dev.catchup.protocol.Transport;
import dev.catchup.protocol.WitnessEndpoint;
import dev.catchup.protocol.v1.CollectRequest;
import dev.catchup.protocol.v1.CollectResponse;
import dev.catchup.protocol.v1.ReportServiceGrpc;
import dev.catchup.protocol.v1.ViewShardGaps;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A copy agent that reports every shard of one view as caught up, except for the gaps it is given.
 */
final class FakeCopyAgent extends ReportServiceGrpc.ReportServiceImplBase implements AutoCloseable {
  static final String VIEW = "search";
  static final long HEAD = 1_000_000;

  private final int shardCount;
  private final Map<Integer, List<GapGroup>> gapsByShard = new HashMap<>();
  private final int port;
  private Server server;
  private long roundNumber;
  private boolean isReporting = true;
  private List<ViewShardGaps> lastKnownGaps = List.of();

  FakeCopyAgent(int shardCount) throws IOException {
    this.shardCount = shardCount;
    port = findFreePort();
    start();
  }

  void start() throws IOException {
    server =
        Transport.PLAINTEXT.startServer(
            "127.0.0.1", port, (_, _) -> true, this, new WitnessEndpoint());
  }

  int getPort() {
    return port;
  }

  /** Replaces the shard's gaps with a confirmed one at each position, in ascending order. */
  synchronized void setGaps(int shard, long... positions) {
    gapsByShard.put(shard, Arrays.stream(positions).mapToObj(FakeCopyAgent::createGap).toList());
  }

  /** Pads the key names of the shard's present gaps to {@code length}. */
  synchronized void padKeyNames(int shard, int length) {
    gapsByShard.put(
        shard,
        gapsByShard.get(shard).stream()
            .map(gap -> gap.withKeyName(("%-" + length + "s").formatted(gap.firstKey().name())))
            .toList());
  }

  /** While false, responses have no reports; the agent remains a witness. */
  synchronized void setReporting(boolean newIsReporting) {
    isReporting = newIsReporting;
  }

  /** Returns the last non-empty list that a monitor sent. */
  synchronized List<ViewShardGaps> getKnownGaps() {
    return lastKnownGaps;
  }

  @Override
  public synchronized void collectReports(
      CollectRequest request, StreamObserver<CollectResponse> observer) {
    if (request.getKnownGapsCount() > 0) {
      lastKnownGaps = request.getKnownGapsList();
    }
    roundNumber++;
    CollectResponse.Builder response = CollectResponse.newBuilder();
    for (int shard = 0; isReporting && shard < shardCount; shard++) {
      List<GapGroup> gaps = gapsByShard.getOrDefault(shard, List.of());
      long verifiedPosition = gaps.isEmpty() ? HEAD : gaps.getFirst().validUntil();
      AuditResult result =
          new AuditResult(
              "history",
              HEAD,
              1_800_000_000_000L,
              HEAD,
              verifiedPosition,
              0,
              0,
              true,
              false,
              Set.of(),
              true,
              7,
              roundNumber,
              gaps,
              0,
              null);
      response.addReports(
          ReportCodec.encodeViewShardReport(
              new ViewShardReport(VIEW, shard, result, 10, "source-0", null, 0, 5_000, null)));
    }
    observer.onNext(response.build());
    observer.onCompleted();
  }

  @Override
  public void close() {
    server.shutdownNow();
  }

  private static GapGroup createGap(long position) {
    GapKey key =
        new GapKey(
            new KeyId(0, position), "key-" + position, GapKind.ABSENT, position, Positions.NONE, 0);
    return new GapGroup(
        position, GapKind.ABSENT, position, position, 1, position - 1, 0, true, key);
  }
}
