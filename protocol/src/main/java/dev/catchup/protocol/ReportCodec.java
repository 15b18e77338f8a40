package dev.catchup.protocol;

import com.google.common.collect.Lists;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.KnownGaps;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.protocol.v1.AuditResultProto;
import dev.catchup.protocol.v1.GapGroupProto;
import dev.catchup.protocol.v1.GapKeyProto;
import dev.catchup.protocol.v1.KnownGapsProto;
import dev.catchup.protocol.v1.ProblemProto;
import dev.catchup.protocol.v1.ViewShardReportProto;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import dev.catchup.spi.Secrets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Converts the records of {@code dev.catchup.core.report} to and from protobuf messages. Decoding
 * throws {@link IllegalArgumentException} for an unknown kind or reason.
 */
public final class ReportCodec {
  private ReportCodec() {}

  public static ViewShardReportProto encodeViewShardReport(ViewShardReport report) {
    ViewShardReportProto.Builder proto =
        ViewShardReportProto.newBuilder()
            .setView(report.view())
            .setShard(report.shard())
            .setResultAgeMillis(report.resultAgeMillis())
            .setSourceAgent(report.sourceAgent())
            .setFailureAgeMillis(report.failureAgeMillis())
            .setStorageCheckedAgeMillis(report.storageCheckedAgeMillis());
    if (report.result() != null) {
      proto.setResult(encodeAuditResult(report.result()));
    }
    if (report.failure() != null) {
      proto.setFailure(encodeProblem(report.failure()));
    }
    if (report.scrubProblem() != null) {
      proto.setScrubProblem(encodeProblem(report.scrubProblem()));
    }
    return proto.build();
  }

  /** The reports share equal names, which halves the objects that a monitor keeps for each. */
  public static List<ViewShardReport> decodeViewShardReports(List<ViewShardReportProto> protos) {
    Map<String, String> names = new HashMap<>();
    UnaryOperator<String> interner = name -> names.computeIfAbsent(name, UnaryOperator.identity());
    return protos.stream().map(proto -> decodeViewShardReport(proto, interner)).toList();
  }

  public static ViewShardReport decodeViewShardReport(ViewShardReportProto proto) {
    return decodeViewShardReport(proto, UnaryOperator.identity());
  }

  private static ViewShardReport decodeViewShardReport(
      ViewShardReportProto proto, UnaryOperator<String> interner) {
    return new ViewShardReport(
        interner.apply(proto.getView()),
        proto.getShard(),
        proto.hasResult() ? decodeAuditResult(proto.getResult(), interner) : null,
        proto.getResultAgeMillis(),
        interner.apply(proto.getSourceAgent()),
        proto.hasFailure() ? decodeProblem(proto.getFailure()) : null,
        proto.getFailureAgeMillis(),
        proto.getStorageCheckedAgeMillis(),
        proto.hasScrubProblem() ? decodeProblem(proto.getScrubProblem()) : null);
  }

  public static AuditResultProto encodeAuditResult(AuditResult result) {
    AuditResultProto.Builder proto =
        AuditResultProto.newBuilder()
            .setHistoryId(result.historyId())
            .setHead(result.head())
            .setHeadTimeMillis(result.headTimeMillis())
            .setLagMillis(result.lagMillis())
            .setLagEntryCount(result.lagEntryCount())
            .setIsComplete(result.isComplete())
            .setOmitsOnlyDeferredKeys(result.omitsOnlyDeferredKeys())
            .addAllInheritedGroupIds(result.inheritedGroupIds())
            .setIsSettled(result.isSettled())
            .setTrackerId(result.trackerId())
            .setRoundNumber(result.roundNumber())
            .setTransientGapCount(result.transientGapCount());
    if (result.watermark() == result.head() && result.verifiedPosition() == result.head()) {
      proto.setIsAtHead(true);
    } else {
      proto.setWatermark(result.watermark()).setVerifiedPosition(result.verifiedPosition());
    }
    result.gaps().forEach(gap -> proto.addGaps(encodeGapGroup(gap)));
    if (result.problem() != null) {
      proto.setProblem(encodeProblem(result.problem()));
    }
    return proto.build();
  }

  public static AuditResult decodeAuditResult(AuditResultProto proto) {
    return decodeAuditResult(proto, UnaryOperator.identity());
  }

  private static AuditResult decodeAuditResult(
      AuditResultProto proto, UnaryOperator<String> interner) {
    return new AuditResult(
        interner.apply(proto.getHistoryId()),
        proto.getHead(),
        proto.getHeadTimeMillis(),
        proto.getIsAtHead() ? proto.getHead() : proto.getWatermark(),
        proto.getIsAtHead() ? proto.getHead() : proto.getVerifiedPosition(),
        proto.getLagMillis(),
        proto.getLagEntryCount(),
        proto.getIsComplete(),
        proto.getOmitsOnlyDeferredKeys(),
        Set.copyOf(proto.getInheritedGroupIdsList()),
        proto.getIsSettled(),
        proto.getTrackerId(),
        proto.getRoundNumber(),
        // Unlike the result of a stream, an empty copy is shared.
        List.copyOf(Lists.transform(proto.getGapsList(), ReportCodec::decodeGapGroup)),
        proto.getTransientGapCount(),
        proto.hasProblem() ? decodeProblem(proto.getProblem()) : null);
  }

  public static KnownGapsProto encodeKnownGaps(KnownGaps knownGaps) {
    KnownGapsProto.Builder proto = KnownGapsProto.newBuilder().setHistoryId(knownGaps.historyId());
    if (knownGaps.appliedPosition() != Positions.NONE) {
      proto.setAppliedPosition(knownGaps.appliedPosition());
    }
    if (knownGaps.watermark() != Positions.NONE) {
      proto.setWatermark(knownGaps.watermark());
    }
    knownGaps.gaps().forEach(gap -> proto.addGaps(encodeGapGroup(gap)));
    return proto.build();
  }

  public static KnownGaps decodeKnownGaps(KnownGapsProto proto) {
    return new KnownGaps(
        proto.getHistoryId(),
        proto.getGapsList().stream().map(ReportCodec::decodeGapGroup).toList(),
        proto.hasAppliedPosition() ? proto.getAppliedPosition() : Positions.NONE,
        proto.hasWatermark() ? proto.getWatermark() : Positions.NONE);
  }

  public static GapGroupProto encodeGapGroup(GapGroup group) {
    GapGroupProto.Builder proto =
        GapGroupProto.newBuilder()
            .setId(group.id())
            .setKind(group.kind().name())
            .setFromPosition(group.fromPosition())
            .setToPosition(group.toPosition())
            .setRecordCount(group.recordCount())
            .setValidUntil(group.validUntil())
            .setAgeMillis(group.ageMillis())
            .setIsConfirmed(group.isConfirmed())
            .setFirstKey(encodeGapKey(group.firstKey()));
    if (group.searchedPosition() != Positions.NONE) {
      proto.setSearchedPosition(group.searchedPosition());
    }
    return proto.build();
  }

  public static GapGroup decodeGapGroup(GapGroupProto proto) {
    return new GapGroup(
        proto.getId(),
        GapKind.valueOf(proto.getKind()),
        proto.getFromPosition(),
        proto.getToPosition(),
        proto.getRecordCount(),
        proto.getValidUntil(),
        proto.getAgeMillis(),
        proto.getIsConfirmed(),
        decodeGapKey(proto.getFirstKey()),
        proto.hasSearchedPosition() ? proto.getSearchedPosition() : Positions.NONE);
  }

  public static GapKeyProto encodeGapKey(GapKey key) {
    GapKeyProto.Builder proto =
        GapKeyProto.newBuilder()
            .setIdHigh(key.id().high())
            .setIdLow(key.id().low())
            .setKind(key.kind().name())
            .setExpectedPosition(key.expectedPosition())
            .setFoundPosition(key.foundPosition())
            .setFoundFingerprint(key.foundFingerprint());
    if (key.name() != null) {
      proto.setName(key.name());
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
        proto.getFoundFingerprint());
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
