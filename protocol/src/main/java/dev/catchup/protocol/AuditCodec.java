package dev.catchup.protocol;

import dev.catchup.core.digest.PositionFilter;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.report.SourceTable;
import dev.catchup.core.round.CopyMessage;
import dev.catchup.core.round.CopyMessage.Answer;
import dev.catchup.core.round.CopyMessage.SessionStart;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.PositionList;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.core.round.SourceMessage.Query;
import dev.catchup.core.round.SourceMessage.Refusal;
import dev.catchup.core.round.SourceMessage.Renewal;
import dev.catchup.core.round.SourceMessage.Restart;
import dev.catchup.protocol.v1.AnswerProto;
import dev.catchup.protocol.v1.CopyMessageProto;
import dev.catchup.protocol.v1.CopySnapshotProto;
import dev.catchup.protocol.v1.EvaluationProto;
import dev.catchup.protocol.v1.QueryProto;
import dev.catchup.protocol.v1.RecordsProto;
import dev.catchup.protocol.v1.SessionStartProto;
import dev.catchup.protocol.v1.SourceMessageProto;
import dev.catchup.spi.Positions;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Converts the messages of an audit round. Decoding throws IllegalArgumentException if malformed.
 */
public final class AuditCodec {
  private AuditCodec() {}

  public static CopyMessageProto encodeCopyMessage(CopyMessage message) {
    CopyMessageProto.Builder proto = CopyMessageProto.newBuilder().setSequence(message.sequence());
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
      case Evaluation evaluation -> proto.setEvaluation(encodeEvaluation(evaluation)).build();
      case Renewal(long headTimeMillis) -> proto.setRenewalHeadTimeMillis(headTimeMillis).build();
      case Query query -> proto.setQuery(encodeQuery(query)).build();
      case Restart _ -> proto.setRestart(true).build();
      case Refusal refusal ->
          proto.setRefusal(ReportCodec.encodeProblem(refusal.problem())).build();
    };
  }

  public static SourceMessage decodeSourceMessage(SourceMessageProto proto) {
    return switch (proto.getBodyCase()) {
      case EVALUATION -> decodeEvaluation(proto.getEvaluation());
      case RENEWAL_HEAD_TIME_MILLIS -> new Renewal(proto.getRenewalHeadTimeMillis());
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
            .setIsRepeated(snapshot.isRepeated())
            .setRoot(DigestCodec.encodeDigest(snapshot.root()));
    encodeFrontier(snapshot, proto);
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
              .setIsPositionless(start.isPositionless())
              .setHasMissedWrites(start.hasMissedWrites())
              .setFirstPosition(start.firstPosition())
              .setAnchor(encodeAnchor(start.anchor())));
    }
    proto.setRequest(KeyStateCodec.encodeRequest(snapshot.request()));
    return proto.build();
  }

  private static Snapshot decodeSnapshot(long sequence, CopySnapshotProto proto) {

    SessionStartProto start = proto.getStart();
    return new Snapshot(
        sequence,
        proto.hasStart()
            ? new SessionStart(
                start.getInstanceId(),
                start.getIsWatermarkInferred(),
                start.getHistoryId(),
                start.getIsPositionless(),
                start.getHasMissedWrites(),
                decodeAnchor(start.getAnchor()),
                start.getFirstPosition())
            : null,
        proto.getWatermark(),
        decodeFrontier(proto),
        DigestCodec.decodeRecords(proto.getOverrides()),
        DigestCodec.decodeDigest(proto.getRoot()),
        KeyStateCodec.decodeRequest(proto.getRequest()),
        proto.getIsRepeated());
  }

  private static void encodeFrontier(Snapshot snapshot, CopySnapshotProto.Builder proto) {
    List<Long> frontier = snapshot.frontier();
    long previous = snapshot.watermark();
    for (int first = 0; first < frontier.size(); ) {
      long position = frontier.get(first);
      int runLength = 1;
      while (first + runLength < frontier.size()
          && frontier.get(first + runLength) == position + runLength) {
        runLength++;
      }
      proto.addFrontierRuns(position - previous);
      if (runLength > 1) {
        proto.addFrontierRuns(1L - runLength);
      }
      previous = position + runLength - 1;
      first += runLength;
    }
  }

  private static List<Long> decodeFrontier(CopySnapshotProto proto) {
    PositionList frontier = new PositionList();
    long position = DigestCodec.checkPosition(proto.getWatermark());
    for (int index = 0; index < proto.getFrontierRunsCount(); index++) {
      long value = proto.getFrontierRuns(index);
      boolean isRun = index > 0 && value <= 0;
      for (long remaining = isRun ? value : -1; remaining < 0; remaining++) {
        if (frontier.size() == Snapshot.MAX_FRONTIER_SIZE) {
          throw new IllegalArgumentException(
              "the frontier exceeds " + Snapshot.MAX_FRONTIER_SIZE + " positions");
        }
        position += isRun ? 1 : value;
        frontier.addPosition(DigestCodec.checkPosition(position));
      }
    }
    return frontier;
  }

  private static AnswerProto encodeAnswer(Answer answer) {
    return AnswerProto.newBuilder()
        .addAllDigests(answer.digests().stream().map(DigestCodec::encodeBuckets).toList())
        .setRecords(DigestCodec.encodeRecords(answer.records()))
        .setRecordBudget(answer.recordBudget())
        .setCells(JoinCodec.encodeCells(answer.cells()))
        .build();
  }

  private static Answer decodeAnswer(long sequence, AnswerProto proto) {
    return new Answer(
        sequence,
        proto.getDigestsList().stream().map(DigestCodec::decodeBuckets).toList(),
        DigestCodec.decodeRecords(proto.getRecords()),
        Math.max(0, proto.getRecordBudget()),
        JoinCodec.decodeCells(proto.getCells()));
  }

  private static EvaluationProto encodeEvaluation(Evaluation evaluation) {
    EvaluationProto.Builder proto =
        EvaluationProto.newBuilder()
            .setProgress(ReportCodec.encodeProgress(evaluation.progress()))
            .setKeys(KeyStateCodec.encodeReport(evaluation.keys()))
            .setHistoryFloor(evaluation.historyFloor())
            .setAnchor(encodeAnchor(evaluation.anchor()))
            .setIsLogTruncated(evaluation.isLogTruncated());
    if (evaluation.lastCommittedPosition() > evaluation.progress().head()) {
      proto.setLastCommittedPosition(evaluation.lastCommittedPosition());
    }
    if (evaluation.problem() != null) {
      proto.setProblem(ReportCodec.encodeProblem(evaluation.problem()));
    }
    if (!evaluation.table().equals(SourceTable.UNKNOWN)) {
      proto.setTable(FindingCodec.encodeTable(evaluation.table()));
    }
    if (!evaluation.adoptions().isEmpty()) {
      proto.setAdoptions(DigestCodec.encodeRecords(evaluation.adoptions()));
    }
    return proto.build();
  }

  private static Evaluation decodeEvaluation(EvaluationProto proto) {
    return new Evaluation(
        ReportCodec.decodeProgress(proto.getProgress(), UnaryOperator.identity()),
        KeyStateCodec.decodeReport(proto.getKeys()),
        proto.hasProblem() ? ReportCodec.decodeProblem(proto.getProblem()) : null,
        DigestCodec.decodeRecords(proto.getAdoptions()),
        proto.getHistoryFloor(),
        decodeAnchor(proto.getAnchor()),
        proto.getIsLogTruncated(),
        FindingCodec.decodeTable(proto.getTable()),
        proto.hasLastCommittedPosition() ? proto.getLastCommittedPosition() : Positions.NONE);
  }

  private static RecordsProto encodeAnchor(@Nullable StoredRecord anchor) {
    return DigestCodec.encodeRecords(anchor == null ? List.of() : List.of(anchor));
  }

  private static @Nullable StoredRecord decodeAnchor(RecordsProto proto) {
    List<StoredRecord> records = DigestCodec.decodeRecords(proto);
    return records.isEmpty() ? null : records.getFirst();
  }

  private static QueryProto encodeQuery(Query query) {
    return QueryProto.newBuilder()
        .setIsRoot(query.isRoot())
        .setPositionBits(query.filter().positionBits())
        .setBucketMask(query.filter().bucketMask())
        .addAllSplitRanges(query.splitRanges().stream().map(DigestCodec::encodeRange).toList())
        .addAllListedRanges(query.listedRanges().stream().map(DigestCodec::encodeRange).toList())
        .addAllKeys(DigestCodec.encodeKeys(query.keys()))
        .addAllCellKeys(DigestCodec.encodeKeys(query.cellKeys()))
        .build();
  }

  private static Query decodeQuery(QueryProto proto) {
    return new Query(
        proto.getIsRoot(),
        new PositionFilter(proto.getPositionBits(), proto.getBucketMask()),
        proto.getSplitRangesList().stream().map(DigestCodec::decodeRange).toList(),
        proto.getListedRangesList().stream().map(DigestCodec::decodeRange).toList(),
        DigestCodec.decodeKeys(proto.getKeysList()),
        DigestCodec.decodeKeys(proto.getCellKeysList()));
  }
}
