package dev.catchup.protocol;

import com.google.common.base.Preconditions;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.Adoption;
import dev.catchup.core.report.Advance;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.report.GapSummary;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.Reason;
import dev.catchup.core.report.ReportRenewal;
import dev.catchup.core.report.Round;
import dev.catchup.core.report.ScrubScope;
import dev.catchup.core.report.TableBackup;
import dev.catchup.core.report.TransientGaps;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.protocol.v1.AdoptionProto;
import dev.catchup.protocol.v1.AdvanceProto;
import dev.catchup.protocol.v1.AuditResultProto;
import dev.catchup.protocol.v1.GapGroupProto;
import dev.catchup.protocol.v1.GapKeyProto;
import dev.catchup.protocol.v1.GroupIdsProto;
import dev.catchup.protocol.v1.ProblemProto;
import dev.catchup.protocol.v1.ProgressProto;
import dev.catchup.protocol.v1.ReportRenewalProto;
import dev.catchup.protocol.v1.ViewShardReportProto;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Secrets;
import dev.catchup.spi.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Converts the records of {@code dev.catchup.core.report} to and from protobuf messages. Decoding
 * throws {@link IllegalArgumentException} for an unknown kind or reason.
 */
public final class ReportCodec {
  private ReportCodec() {}

  public static ViewShardReportProto encodeViewShardReport(ViewShardReport report) {
    return encodeViewShardReport(report, new GroupListCodec());
  }

  public static ViewShardReportProto encodeViewShardReport(
      ViewShardReport report, GroupListCodec groupCodec) {
    ViewShardReportProto.Builder proto =
        ViewShardReportProto.newBuilder()
            .setView(report.view())
            .setTable(report.shard().table())
            .setShard(report.shard().number())
            .setResultAgeMillis(report.resultAgeMillis())
            .setSourceAgent(report.sourceAgent())
            .setFailureAgeMillis(report.failureAgeMillis())
            .setStorageCheckedAgeMillis(report.storageCheckedAgeMillis());
    if (report.result() != null) {
      AuditResultProto.Builder result = encodeAuditResult(report.result());
      groupCodec.encodeGroups(
          new ViewShard(report.view(), report.shard()), report.result().gaps().groups(), result);
      proto.setResult(result);
    }
    if (report.failure() != null) {
      proto.setFailure(encodeProblem(report.failure()));
    }
    if (!report.scrubScope().equals(ScrubScope.UNSTATED)) {
      proto.setScrubScope(ScrubScopeCodec.encodeScope(report.scrubScope()));
    }
    if (report.scrubProblem() != null) {
      proto.setScrubProblem(encodeProblem(report.scrubProblem()));
    }
    if (report.savedGroupIds() != null) {
      proto.getSavedGroupIdsBuilder().addAllIds(report.savedGroupIds());
    }
    if (report.backup() != null) {
      proto.setBackup(ByteString.copyFrom(report.backup().getBytes()));
    }
    return proto.build();
  }

  /** Decodes the reports of a unary call. */
  public static List<ViewShardReport> decodeViewShardReports(List<ViewShardReportProto> protos) {
    return decodeViewShardReports(protos, new GroupListCodec());
  }

  /** The reports share equal names, which halves the objects that a monitor keeps for each. */
  static List<ViewShardReport> decodeViewShardReports(
      List<ViewShardReportProto> protos, GroupListCodec groupCodec) {
    Map<String, String> names = new HashMap<>();
    UnaryOperator<String> interner = name -> names.computeIfAbsent(name, UnaryOperator.identity());
    return protos.stream()
        .map(proto -> decodeViewShardReport(proto, interner, groupCodec))
        .toList();
  }

  public static ViewShardReport decodeViewShardReport(ViewShardReportProto proto) {
    return decodeViewShardReport(proto, UnaryOperator.identity(), new GroupListCodec());
  }

  private static ViewShardReport decodeViewShardReport(
      ViewShardReportProto proto, UnaryOperator<String> interner, GroupListCodec groupCodec) {
    ViewShard viewShard =
        new ViewShard(
            interner.apply(proto.getView()), new ShardId(proto.getTable(), proto.getShard()));
    return new ViewShardReport(
        viewShard.view(),
        viewShard.shard(),
        proto.hasResult()
            ? decodeAuditResult(
                proto.getResult(), groupCodec.decodeGroups(viewShard, proto.getResult()), interner)
            : null,
        proto.getResultAgeMillis(),
        interner.apply(proto.getSourceAgent()),
        proto.hasFailure() ? decodeProblem(proto.getFailure()) : null,
        proto.getFailureAgeMillis(),
        proto.getStorageCheckedAgeMillis(),
        proto.hasScrubProblem() ? decodeProblem(proto.getScrubProblem()) : null,
        proto.hasBackup() ? new TableBackup(proto.getBackup().toByteArray()) : null,
        proto.hasScrubScope()
            ? ScrubScopeCodec.decodeScope(proto.getScrubScope())
            : ScrubScope.UNSTATED,
        proto.hasSavedGroupIds() ? proto.getSavedGroupIds().getIdsList() : null);
  }

  public static ReportRenewalProto encodeRenewal(ReportRenewal renewal) {
    ReportRenewalProto.Builder proto =
        ReportRenewalProto.newBuilder()
            .setView(renewal.view())
            .setSourceAgent(renewal.sourceAgent())
            .setResultAgeMillis(renewal.resultAgeMillis())
            .setStorageCheckedAgeMillis(renewal.storageCheckedAgeMillis())
            .setHeadTimeMillis(renewal.headTimeMillis())
            .setGroupId(renewal.group().id())
            .setGroupResultIdSum(renewal.group().resultIdSum());
    renewal
        .group()
        .advancesByShardNumber()
        .forEach(
            (number, advance) ->
                proto.putGroupAdvances(
                    number,
                    AdvanceProto.newBuilder()
                        .setHead(advance.head())
                        .setWatermark(advance.watermark())
                        .build()));
    renewal
        .results()
        .forEach(result -> proto.addShards(result.shard().toString()).addResultIds(result.id()));
    return proto.build();
  }

  public static ReportRenewal decodeRenewal(ReportRenewalProto proto) {
    Preconditions.checkArgument(
        proto.getShardsCount() == proto.getResultIdsCount(),
        "a renewal has %s shards, but %s result IDs",
        proto.getShardsCount(),
        proto.getResultIdsCount());
    return new ReportRenewal(
        proto.getView(),
        proto.getSourceAgent(),
        proto.getResultAgeMillis(),
        proto.getStorageCheckedAgeMillis(),
        proto.getHeadTimeMillis(),
        proto.getShardsCount() == 0
            ? List.of()
            : IntStream.range(0, proto.getShardsCount())
                .mapToObj(
                    index ->
                        new ReportRenewal.Result(
                            ShardId.parse(proto.getShards(index)), proto.getResultIds(index)))
                .toList(),
        new ReportRenewal.Group(
            proto.getGroupId(),
            proto.getGroupResultIdSum(),
            proto.getGroupAdvancesCount() == 0
                ? Map.of()
                : Map.copyOf(
                    Maps.transformValues(
                        proto.getGroupAdvancesMap(),
                        advance -> new Advance(advance.getHead(), advance.getWatermark())))));
  }

  /** Omits the groups. */
  private static AuditResultProto.Builder encodeAuditResult(AuditResult result) {
    GapSummary gaps = result.gaps();
    AuditResultProto.Builder proto =
        AuditResultProto.newBuilder()
            .setTableId(result.round().tableId())
            .setRoundNumber(result.round().number())
            .setProgress(encodeProgress(result.progress()))
            .setTableName(gaps.tableName())
            .setIsComplete(gaps.isComplete())
            .setHasResolvedInitialGaps(gaps.hasResolvedInitialGaps())
            .setTransientGapCount(gaps.transientGaps().count())
            .setTransientGapMaxMillis(gaps.transientGaps().recentMaxMillis());
    gaps.detailsByGroupId()
        .forEach(
            (id, details) -> proto.putDetailsByGroupId(id, FindingCodec.encodeDetails(details)));
    gaps.successorIds()
        .forEach(
            (id, ids) ->
                proto.putSuccessorIds(id, GroupIdsProto.newBuilder().addAllIds(ids).build()));
    Adoption adoption = gaps.adoption();
    if (!adoption.equals(Adoption.NONE)) {
      proto.setAdoption(
          AdoptionProto.newBuilder()
              .setKeyRevision(adoption.keyRevision())
              .setRoundNumber(adoption.roundNumber())
              .setMetadataRevision(adoption.metadataRevision()));
    }
    if (result.problem() != null) {
      proto.setProblem(encodeProblem(result.problem()));
    }
    return proto;
  }

  private static AuditResult decodeAuditResult(
      AuditResultProto proto, List<GapGroup> groups, UnaryOperator<String> interner) {
    return new AuditResult(
        new Round(proto.getTableId(), proto.getRoundNumber()),
        decodeProgress(proto.getProgress(), interner),
        new GapSummary(
            groups,
            proto.getDetailsByGroupIdCount() == 0
                ? Map.of()
                : Map.copyOf(
                    Maps.transformValues(
                        proto.getDetailsByGroupIdMap(), FindingCodec::decodeDetails)),
            proto.getSuccessorIdsCount() == 0
                ? Map.of()
                : Map.copyOf(
                    Maps.transformValues(
                        proto.getSuccessorIdsMap(), ids -> List.copyOf(ids.getIdsList()))),
            proto.hasAdoption() ? decodeAdoption(proto.getAdoption()) : Adoption.NONE,
            interner.apply(proto.getTableName()),
            proto.getIsComplete(),
            proto.getHasResolvedInitialGaps(),
            new TransientGaps(proto.getTransientGapCount(), proto.getTransientGapMaxMillis())),
        proto.hasProblem() ? decodeProblem(proto.getProblem()) : null);
  }

  private static Adoption decodeAdoption(AdoptionProto proto) {
    return new Adoption(
        proto.getKeyRevision(), proto.getRoundNumber(), proto.getMetadataRevision());
  }

  static ProgressProto encodeProgress(Progress progress) {
    return ProgressProto.newBuilder()
        .setHistoryId(progress.historyId())
        .setFirstPosition(progress.firstPosition())
        .setHead(progress.head())
        .setHeadTimeMillis(progress.headTimeMillis())
        .setWatermarkDistance(progress.head() - progress.watermark())
        .setVerifiedDistance(progress.head() - progress.verifiedPosition())
        .setLagMillis(progress.lag().millis())
        .setLagEntryCount(progress.lag().entryCount())
        .setApplierLagMillis(progress.lag().applierMillis())
        .setLagUncertaintyMillis(progress.lag().uncertaintyMillis())
        .setLagExcessMillis(progress.lag().excessMillis())
        .build();
  }

  static Progress decodeProgress(ProgressProto proto, UnaryOperator<String> interner) {
    return new Progress(
        interner.apply(proto.getHistoryId()),
        proto.getFirstPosition(),
        proto.getHead(),
        proto.getHeadTimeMillis(),
        proto.getHead() - proto.getWatermarkDistance(),
        proto.getHead() - proto.getVerifiedDistance(),
        new Progress.Lag(
            proto.getLagMillis(),
            proto.getLagEntryCount(),
            proto.getApplierLagMillis(),
            proto.getLagUncertaintyMillis(),
            proto.getLagExcessMillis()));
  }

  public static GapGroupProto encodeGapGroup(GapGroup group) {
    return GapGroupProto.newBuilder()
        .setId(group.id())
        .setAddedCount(group.addedCount())
        .setFromPosition(group.fromPosition())
        .setToPosition(group.toPosition())
        .setRecordCount(group.recordCount())
        .setValidUntil(group.validUntil())
        .setAgeMillis(group.ageMillis())
        .setStatus(group.status().name())
        .setFirstKey(encodeGapKey(group.firstKey()))
        .build();
  }

  public static GapGroup decodeGapGroup(GapGroupProto proto) {
    return new GapGroup(
        proto.getId(),
        proto.getAddedCount(),
        GapStatus.valueOf(proto.getStatus()),
        proto.getFromPosition(),
        proto.getToPosition(),
        proto.getRecordCount(),
        proto.getValidUntil(),
        proto.getAgeMillis(),
        decodeGapKey(proto.getFirstKey()));
  }

  public static GapKeyProto encodeGapKey(GapKey key) {
    GapKeyProto.Builder proto =
        GapKeyProto.newBuilder()
            .setIdHigh(key.id().high())
            .setIdLow(key.id().low())
            .setKind(key.kind().name())
            .setExpectedPosition(key.expectedPosition())
            .setFoundPosition(key.foundPosition());
    if (key.name() != null) {
      proto.setName(key.name());
    }
    if (key.cause() != null) {
      proto.setCause(JoinCodec.encodeCause(key.cause()));
    }
    return proto.build();
  }

  public static GapKey decodeGapKey(GapKeyProto proto) {
    return new GapKey(
        new KeyId(proto.getIdHigh(), proto.getIdLow()),
        proto.hasName() ? proto.getName() : null,
        GapKind.valueOf(proto.getKind()),
        proto.getExpectedPosition(),
        proto.getFoundPosition(),
        proto.hasCause() ? JoinCodec.decodeCause(proto.getCause()) : null);
  }

  public static ProblemProto encodeProblem(Problem problem) {
    return ProblemProto.newBuilder()
        .setReason(problem.reason().name())
        .setDetail(Secrets.redactSecrets(problem.detail()))
        .build();
  }

  public static Problem decodeProblem(ProblemProto proto) {
    return new Problem(Reason.valueOf(proto.getReason()), proto.getDetail());
  }
}
