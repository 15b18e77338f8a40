package dev.catchup.monitor;

import static dev.catchup.testbed.ports.LoopbackPorts.findFreePort;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.recovery.WitnessRecord;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.report.GapSummary;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.Round;
import dev.catchup.core.report.TableBackup;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.protocol.OperatorCodec;
import dev.catchup.protocol.ProtocolVersion;
import dev.catchup.protocol.RecoveryCodec;
import dev.catchup.protocol.ReportCodec;
import dev.catchup.protocol.Transport;
import dev.catchup.protocol.WitnessEndpoint;
import dev.catchup.protocol.v1.CollectRequest;
import dev.catchup.protocol.v1.CollectResponse;
import dev.catchup.protocol.v1.GapKeysRequest;
import dev.catchup.protocol.v1.GapKeysResponse;
import dev.catchup.protocol.v1.ReportServiceGrpc;
import dev.catchup.protocol.v1.ScrubRequest;
import dev.catchup.protocol.v1.ScrubResponse;
import dev.catchup.protocol.v1.StoreServiceGrpc;
import dev.catchup.protocol.v1.ViewShardBackup;
import dev.catchup.protocol.v1.WitnessRecordProto;
import dev.catchup.protocol.v1.WitnessServiceGrpc;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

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
  private long tableId = 7;
  private long roundNumber;
  private boolean isReporting = true;
  private Problem failure;
  volatile Map<Integer, Long> failureAgeMillisByShard = Map.of();
  volatile Progress.Lag lag = Progress.Lag.NONE;

  /** While false, the witness keeps its record but fails every call. */
  volatile boolean isWitnessReachable = true;

  volatile long witnessLatencyMillis;

  final AtomicLong highestRefusedFindingId = new AtomicLong();

  /** What the witness remembers after the next {@link #start}. */
  volatile LogPosition initialPosition = LogPosition.EMPTY;

  /** Lists no keys while the reports still have their gaps, as a leader sees outdated reports. */
  volatile boolean isRepaired;

  /** Lists the keys again on a second page, as after a round that has raised their positions. */
  volatile boolean repeatsKeys;

  private final SetMultimap<Integer, Long> endedGroupIds = HashMultimap.create();
  private List<ViewShardBackup> lastBackups = List.of();

  FakeCopyAgent(int shardCount) throws IOException {
    this.shardCount = shardCount;
    port = findFreePort();
    start();
  }

  void start() throws IOException {
    server =
        Transport.PLAINTEXT.startServer(
            "127.0.0.1", port, (_, _) -> true, this, new PartitionedWitness(), new KeyEndpoint());
  }

  int getPort() {
    return port;
  }

  /** Replaces the shard's gaps with a confirmed one at each position, in ascending order. */
  synchronized void setGaps(int shard, long... positions) {
    gapsByShard.getOrDefault(shard, List.of()).forEach(gap -> endedGroupIds.put(shard, gap.id()));
    gapsByShard.put(shard, Arrays.stream(positions).mapToObj(FakeCopyAgent::createGap).toList());
  }

  /** Replaces the gap table with one whose only gap in the shard has a range of positions. */
  synchronized void replaceTable(int shard, long fromPosition, long toPosition) {
    tableId++;
    gapsByShard.put(shard, List.of(createGap(fromPosition)));
    for (long position = fromPosition; position < toPosition; position++) {
      growGap(shard);
    }
  }

  /** Adds a key at the next position to the shard's only gap. */
  synchronized void growGap(int shard) {
    GapGroup gap = gapsByShard.get(shard).getFirst();
    gapsByShard.put(
        shard,
        List.of(
            new GapGroup(
                gap.id(),
                gap.addedCount() + 1,
                gap.status(),
                gap.fromPosition(),
                gap.toPosition() + 1,
                gap.recordCount() + 1,
                gap.validUntil(),
                gap.ageMillis(),
                gap.firstKey())));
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

  /** Reports {@code newFailure} instead of results, unless it is null. */
  synchronized void setFailure(Problem newFailure) {
    failure = newFailure;
  }

  /** Returns the last non-empty list that a monitor sent. */
  synchronized List<ViewShardBackup> getBackups() {
    return lastBackups;
  }

  @Override
  public synchronized void collectReports(
      CollectRequest request, StreamObserver<CollectResponse> observer) {
    if (request.getBackupsCount() > 0) {
      lastBackups = request.getBackupsList();
    }
    roundNumber++;
    CollectResponse.Builder response =
        CollectResponse.newBuilder().setProtocolVersion(ProtocolVersion.CURRENT);
    for (int shard = 0; isReporting && shard < shardCount; shard++) {
      List<GapGroup> gaps = gapsByShard.getOrDefault(shard, List.of());
      long verifiedPosition = gaps.isEmpty() ? HEAD : gaps.getFirst().validUntil();
      AuditResult result =
          new AuditResult(
              new Round(tableId, roundNumber),
              new Progress("history", 0, HEAD, 1_800_000_000_000L, HEAD, verifiedPosition, lag),
              new GapSummary(gaps, listEmptyGroups(shard), HEAD, true, true, 0, Map.of()),
              null);
      response.addReports(
          ReportCodec.encodeViewShardReport(
              new ViewShardReport(
                  VIEW,
                  shard,
                  failure == null ? result : null,
                  10,
                  "source-0",
                  failure,
                  failureAgeMillisByShard.getOrDefault(shard, 0L),
                  5_000,
                  null,
                  new TableBackup(new byte[] {(byte) shard}))));
    }
    observer.onNext(response.build());
    observer.onCompleted();
  }

  @Override
  public void close() {
    server.shutdownNow();
  }

  /** A group that is listed again takes precedence over its empty predecessor. */
  private Map<Long, Long> listEmptyGroups(int shard) {
    return Maps.toMap(endedGroupIds.get(shard), _ -> 1L);
  }

  private final class PartitionedWitness extends WitnessServiceGrpc.WitnessServiceImplBase {
    private final WitnessEndpoint witness = new WitnessEndpoint();
    private final WitnessRecord initialRecord = new WitnessRecord(initialPosition, 0);

    @Override
    public void mergeRecord(
        WitnessRecordProto request, StreamObserver<WitnessRecordProto> observer) {
      if (isWitnessReachable) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(witnessLatencyMillis));
        witness.mergeRecord(
            RecoveryCodec.encodeWitnessRecord(
                initialRecord.merge(RecoveryCodec.decodeWitnessRecord(request))),
            observer);
      } else {
        highestRefusedFindingId.accumulateAndGet(request.getLastFindingId(), Math::max);
        observer.onError(Status.UNAVAILABLE.asException());
      }
    }
  }

  /** Lists one key for each position of each gap. */
  private final class KeyEndpoint extends StoreServiceGrpc.StoreServiceImplBase {
    @Override
    public void scrubStore(ScrubRequest request, StreamObserver<ScrubResponse> observer) {
      observer.onNext(ScrubResponse.getDefaultInstance());
      observer.onCompleted();
    }

    @Override
    public void listGapKeys(GapKeysRequest request, StreamObserver<GapKeysResponse> observer) {
      GapKeysResponse.Builder page = GapKeysResponse.newBuilder().setTableId(7).setIsComplete(true);
      synchronized (FakeCopyAgent.this) {
        for (GapGroup gap :
            gapsByShard.getOrDefault(isRepaired ? -1 : request.getShard(), List.of())) {
          for (long position = gap.fromPosition(); position <= gap.toPosition(); position++) {
            page.addKeysBuilder()
                .setKey(OperatorCodec.encodeKey(new KeyId(0, position), null))
                .setGroupId(gap.id())
                .setKind(gap.firstKey().kind().name())
                .setExpectedPosition(request.hasAfter() ? HEAD : position);
          }
        }
      }
      observer.onNext(page.setHasMore(repeatsKeys && !request.hasAfter()).build());
      observer.onCompleted();
    }
  }

  private static GapGroup createGap(long position) {
    GapKey key =
        new GapKey(
            new KeyId(0, position), "key-" + position, GapKind.ABSENT, position, Positions.NONE);
    return GapGroup.createForKey(position + 1, GapStatus.CONFIRMED, key, position - 1, 0);
  }
}
