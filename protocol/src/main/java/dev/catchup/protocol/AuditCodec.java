package dev.catchup.protocol;

import dev.catchup.core.round.CopyMessage;
import dev.catchup.core.round.CopyMessage.Answer;
import dev.catchup.core.round.CopyMessage.SessionStart;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.round.SourceMessage.Judgement;
import dev.catchup.core.round.SourceMessage.Query;
import dev.catchup.core.round.SourceMessage.Refusal;
import dev.catchup.core.round.SourceMessage.Restart;
import dev.catchup.protocol.v1.AnswerProto;
import dev.catchup.protocol.v1.CopyMessageProto;
import dev.catchup.protocol.v1.CopySnapshotProto;
import dev.catchup.protocol.v1.JudgementProto;
import dev.catchup.protocol.v1.QueryProto;
import dev.catchup.protocol.v1.SessionStartProto;
import dev.catchup.protocol.v1.SourceMessageProto;
import java.util.ArrayList;
import java.util.List;

/**
 * Converts the messages of an audit round. Decoding throws IllegalArgumentException if malformed.
 */
public final class AuditCodec {
  private AuditCodec() {}

  public static CopyMessageProto encodeCopyMessage(int shard, CopyMessage message) {
    CopyMessageProto.Builder proto =
        CopyMessageProto.newBuilder().setShard(shard).setSequence(message.sequence());
    return switch (message) {
      case Snapshot snapshot -> proto.setSnapshot(encodeSnapshot(snapshot)).build();
      case Answer answer -> proto.setAnswer(encodeAnswer(answer)).build();
    };
  }

  public static CopyMessage decodeCopyMessage(CopyMessageProto proto) {
    return switch (proto.getBodyCase()) {
      case SNAPSHOT -> decodeSnapshot(proto.getSequence(), proto.getSnapshot());
      case ANSWER -> decodeAnswer(proto.getSequence(), proto.getAnswer());
      case BODY_NOT_SET -> throw new IllegalArgumentException("the copy message has no body");
    };
  }

  public static SourceMessageProto encodeSourceMessage(SourceMessage message) {
    SourceMessageProto.Builder proto = SourceMessageProto.newBuilder();
    return switch (message) {
      case Judgement judgement -> proto.setJudgement(encodeJudgement(judgement)).build();
      case Query query -> proto.setQuery(encodeQuery(query)).build();
      case Restart _ -> proto.setRestart(true).build();
      case Refusal refusal ->
          proto.setRefusal(ReportCodec.encodeProblem(refusal.problem())).build();
    };
  }

  public static SourceMessage decodeSourceMessage(SourceMessageProto proto) {
    return switch (proto.getBodyCase()) {
      case JUDGEMENT -> decodeJudgement(proto.getJudgement());
      case QUERY -> decodeQuery(proto.getQuery());
      case RESTART -> new Restart();
      case REFUSAL -> new Refusal(ReportCodec.decodeProblem(proto.getRefusal()));
      case BODY_NOT_SET -> throw new IllegalArgumentException("the source message has no body");
    };
  }

  private static CopySnapshotProto encodeSnapshot(Snapshot snapshot) {
    CopySnapshotProto.Builder proto =
        CopySnapshotProto.newBuilder()
            .setWatermark(snapshot.watermark())
            .setRoot(DigestCodec.encodeDigest(snapshot.root()));
    long previous = snapshot.watermark();
    for (long position : snapshot.frontier()) {
      proto.addFrontierDeltas(position - previous);
      previous = position;
    }
    if (!snapshot.overrides().isEmpty()) {
      proto.setOverrides(DigestCodec.encodeRecords(snapshot.overrides()));
    }
    SessionStart start = snapshot.start();
    if (start != null) {
      proto.setStart(
          SessionStartProto.newBuilder()
              .setInstanceId(start.instanceId())
              .setIsWatermarkInferred(start.isWatermarkInferred())
              .setHistoryId(start.historyId())
              .setIsPositionless(start.isPositionless()));
    }
    if (snapshot.knownGaps() != null) {
      proto.setKnownGaps(ReportCodec.encodeKnownGaps(snapshot.knownGaps()));
    }
    return proto.build();
  }

  private static Snapshot decodeSnapshot(long sequence, CopySnapshotProto proto) {
    List<Long> frontier = new ArrayList<>(proto.getFrontierDeltasCount());
    long position = DigestCodec.checkPosition(proto.getWatermark());
    for (int index = 0; index < proto.getFrontierDeltasCount(); index++) {
      position += proto.getFrontierDeltas(index);
      frontier.add(DigestCodec.checkPosition(position));
    }
    SessionStartProto start = proto.getStart();
    return new Snapshot(
        sequence,
        proto.hasStart()
            ? new SessionStart(
                start.getInstanceId(),
                start.getIsWatermarkInferred(),
                start.getHistoryId(),
                start.getIsPositionless())
            : null,
        proto.getWatermark(),
        frontier,
        DigestCodec.decodeRecords(proto.getOverrides()),
        DigestCodec.decodeDigest(proto.getRoot()),
        proto.hasKnownGaps() ? ReportCodec.decodeKnownGaps(proto.getKnownGaps()) : null);
  }

  private static AnswerProto encodeAnswer(Answer answer) {
    return AnswerProto.newBuilder()
        .addAllDigests(answer.digests().stream().map(DigestCodec::encodeBuckets).toList())
        .setRecords(DigestCodec.encodeRecords(answer.records()))
        .setRecordBudget(answer.recordBudget())
        .build();
  }

  private static Answer decodeAnswer(long sequence, AnswerProto proto) {
    return new Answer(
        sequence,
        proto.getDigestsList().stream().map(DigestCodec::decodeBuckets).toList(),
        DigestCodec.decodeRecords(proto.getRecords()),
        Math.max(0, proto.getRecordBudget()));
  }

  private static JudgementProto encodeJudgement(Judgement judgement) {
    JudgementProto.Builder proto =
        JudgementProto.newBuilder()
            .setResult(ReportCodec.encodeAuditResult(judgement.result()))
            .setHistoryFloor(judgement.historyFloor());
    if (!judgement.adoptions().isEmpty()) {
      proto.setAdoptions(DigestCodec.encodeRecords(judgement.adoptions()));
    }
    return proto.build();
  }

  private static Judgement decodeJudgement(JudgementProto proto) {
    return new Judgement(
        ReportCodec.decodeAuditResult(proto.getResult()),
        DigestCodec.decodeRecords(proto.getAdoptions()),
        proto.getHistoryFloor());
  }

  private static QueryProto encodeQuery(Query query) {
    return QueryProto.newBuilder()
        .setIsRoot(query.isRoot())
        .addAllSplitRanges(query.splitRanges().stream().map(DigestCodec::encodeRange).toList())
        .addAllListedRanges(query.listedRanges().stream().map(DigestCodec::encodeRange).toList())
        .addAllKeys(DigestCodec.encodeKeys(query.keys()))
        .build();
  }

  private static Query decodeQuery(QueryProto proto) {
    return new Query(
        proto.getIsRoot(),
        proto.getSplitRangesList().stream().map(DigestCodec::decodeRange).toList(),
        proto.getListedRangesList().stream().map(DigestCodec::decodeRange).toList(),
        DigestCodec.decodeKeys(proto.getKeysList()));
  }
}
