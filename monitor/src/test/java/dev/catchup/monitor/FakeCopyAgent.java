package dev.catchup.monitor;

import static dev.catchup.testbed.ports.LoopbackPorts.findFreePort;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.catchup.core.finding.FindingKeys;
import dev.catchup.core.finding.FindingMetadata;
import dev.catchup.core.finding.FindingOffer;
import dev.catchup.core.finding.GroupDetails;
import dev.catchup.core.finding.KeyOrigin;
import dev.catchup.core.finding.OwnedKey;
import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.recovery.WitnessRecord;
import dev.catchup.core.report.Adoption;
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
import dev.catchup.core.report.TransientGaps;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.protocol.FindingCodec;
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
import dev.catchup.protocol.v1.ViewShardReportProto;
import dev.catchup.protocol.v1.WitnessRecordProto;
import dev.catchup.protocol.v1.WitnessServiceGrpc;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardId;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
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
  private List<Long> savedGroupIds = List.of();
  volatile Map<Integer, Long> failureAgeMillisByShard = Map.of();
  volatile Progress.Lag lag = Progress.Lag.NONE;

  /** While false, the witness keeps its record but fails every call. */
  volatile boolean isWitnessReachable = true;

  volatile long witnessLatencyMillis;

  /** While false, the agent fails every call for reports, but remains a witness. */
  volatile boolean isReportServiceReachable = true;

  final AtomicLong highestRefusedFindingId = new AtomicLong();

  /** What the witness has on its disk. */
  volatile WitnessRecord storedRecord = WitnessRecord.NONE;

  /** What a leader has told the witness at its next {@link #start}. */
  volatile LogPosition initialPosition = LogPosition.EMPTY;

  /** Lists no keys while the reports still have their gaps, as a leader sees outdated reports. */
  volatile boolean isRepaired;

  /** Lists the keys again on a second page, as after a round that has raised their positions. */
  volatile boolean repeatsKeys;

  /** Off by default, so that a note which a test finds has survived in the monitors themselves. */
  volatile boolean keepsMetadata;

  volatile boolean listsFirstKeys;

  private final Map<Integer, Adoption> adoptionsByShard = new HashMap<>();
  private final Map<Integer, Map<Long, FindingMetadata>> metadataByShard = new HashMap<>();
  private final Map<Long, List<Long>> successorIds = new HashMap<>();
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

    gapsByShard.put(shard, Arrays.stream(positions).mapToObj(FakeCopyAgent::createGap).toList());
  }

  /** Replaces the gap table with one in which a range has taken the keys of the shard's gaps. */
  synchronized void replaceTable(int shard, long fromPosition, long toPosition) {
    tableId++;
    adoptionsByShard.clear();
    gapsByShard
        .getOrDefault(shard, List.of())
        .forEach(gap -> successorIds.put(gap.id(), List.of(createGap(fromPosition).id())));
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

  /** Sets the groups that a report without a result states to be in the agent's file. */
  synchronized void setSavedGroupIds(List<Long> groupIds) {
    savedGroupIds = groupIds;
  }

  private ViewShardReportProto encodeReport(ViewShardReport report) {
    ViewShardReportProto.Builder proto = ReportCodec.encodeViewShardReport(report).toBuilder();
    if (report.result() == null) {
      proto.getSavedGroupIdsBuilder().addAllIds(savedGroupIds);
    }
    return proto.build();
  }

  /** Reports {@code newFailure} instead of results, unless it is null. */
  synchronized void setFailure(Problem newFailure) {
    failure = newFailure;
  }

  /** Returns the last non-empty list that a monitor sent. */
  synchronized List<ViewShardBackup> getBackups() {
    return lastBackups;
  }

  private synchronized void answerRequest(
      CollectRequest request, StreamObserver<CollectResponse> observer) {
    if (!isReportServiceReachable) {
      observer.onError(Status.UNAVAILABLE.asException());
      return;
    }
    if (request.getBackupsCount() > 0) {
      lastBackups = request.getBackupsList();
    }
    roundNumber++;
    request
        .getOffersList()
        .forEach(
            offer -> acceptOffer(offer.getViewShard().getShard(), FindingCodec.decodeOffer(offer)));
    CollectResponse.Builder response =
        CollectResponse.newBuilder().setProtocolVersion(ProtocolVersion.CURRENT);
    for (int shard = 0; isReporting && shard < shardCount; shard++) {
      List<GapGroup> gaps = gapsByShard.getOrDefault(shard, List.of());
      long verifiedPosition = gaps.isEmpty() ? HEAD : gaps.getFirst().validUntil();
      AuditResult result =
          new AuditResult(
              new Round(tableId, roundNumber),
              new Progress("history", 0, HEAD, 1_800_000_000_000L, HEAD, verifiedPosition, lag),
              new GapSummary(
                  gaps,
                  describeGroups(shard, gaps),
                  successorIds,
                  adoptionsByShard.getOrDefault(shard, Adoption.NONE),
                  "",
                  true,
                  true,
                  TransientGaps.NONE),
              null);
      response.addReports(
          encodeReport(
              new ViewShardReport(
                  VIEW,
                  ShardId.of(shard),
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
  }

  @Override
  public StreamObserver<CollectRequest> streamReports(StreamObserver<CollectResponse> observer) {
    ((ServerCallStreamObserver<CollectResponse>) observer).setOnCancelHandler(() -> {});
    return new StreamObserver<>() {
      @Override
      public void onNext(CollectRequest request) {
        answerRequest(request, observer);
      }

      @Override
      public void onError(Throwable error) {}

      @Override
      public void onCompleted() {}
    };
  }

  @Override
  public void close() {
    server.shutdownNow();
  }

  /**
   * Like a gap table, it keeps the metadata of a group that the offer lacks while that has keys.
   */
  private void acceptOffer(int shard, FindingOffer offer) {
    Adoption earlier = adoptionsByShard.getOrDefault(shard, Adoption.NONE);
    adoptionsByShard.put(
        shard,
        offer.findings().isEmpty()
            ? new Adoption(earlier.keyRevision(), earlier.roundNumber(), offer.metadataRevision())
            : new Adoption(offer.keyRevision(), roundNumber, offer.metadataRevision()));
    metadataByShard.computeIfAbsent(shard, _ -> new HashMap<>()).putAll(offer.metadataByGroupId());
  }

  private Map<Long, GroupDetails> describeGroups(int shard, List<GapGroup> gaps) {
    Map<Long, GroupDetails> details = new HashMap<>();
    for (GapGroup gap : gaps) {
      FindingKeys keys =
          new FindingKeys(
              KeyOrigin.UNKNOWN,
              listsFirstKeys ? List.of(new OwnedKey(gap.firstKey(), 0)) : List.of(),
              gap.toPosition(),
              tableId,
              0,
              false,
              false,
              false);
      details.put(
          gap.id(),
          new GroupDetails(
              keys,
              keepsMetadata ? metadataByShard.getOrDefault(shard, Map.of()).get(gap.id()) : null));
    }
    return details;
  }

  synchronized boolean hasNote(int shard) {
    return metadataByShard.getOrDefault(shard, Map.of()).values().stream()
        .anyMatch(metadata -> !metadata.notes().isEmpty());
  }

  private final class PartitionedWitness extends WitnessServiceGrpc.WitnessServiceImplBase {
    private final WitnessEndpoint witness =
        new WitnessEndpoint(
            storedRecord,
            record ->
                storedRecord = record.equals(WitnessRecord.NONE) ? record : record.markFromDisk());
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
