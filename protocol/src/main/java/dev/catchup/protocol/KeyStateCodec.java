package dev.catchup.protocol;

import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.round.JoinState;
import dev.catchup.core.round.KeyReport;
import dev.catchup.core.round.KeyReport.GapMove;
import dev.catchup.core.round.KeyReport.KeyName;
import dev.catchup.core.round.KeyReport.Overflow;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.TableRequest;
import dev.catchup.protocol.v1.GapMoveProto;
import dev.catchup.protocol.v1.KeyNameProto;
import dev.catchup.protocol.v1.KeyReportProto;
import dev.catchup.protocol.v1.KeyStatesProto;
import dev.catchup.protocol.v1.OverflowProto;
import dev.catchup.protocol.v1.TableRequestProto;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts what a gap table asks of a source agent, and the states that it gets back. */
final class KeyStateCodec {
  private static final KeyState.Type[] TYPES = KeyState.Type.values();
  private static final GapKind[] KINDS = GapKind.values();

  private KeyStateCodec() {}

  static TableRequestProto encodeRequest(TableRequest request) {
    TableRequestProto.Builder proto =
        TableRequestProto.newBuilder()
            .addAllRemovedKeys(DigestCodec.encodeKeys(request.removedKeys()))
            .addAllUnnamedKeys(DigestCodec.encodeKeys(request.unnamedKeys()))
            .setVerifiedPosition(request.verifiedPosition())
            .setKeyLimit(request.keyLimit())
            .setPassedPosition(request.passedPosition())
            .setHasOnlyFindings(request.hasOnlyFindings())
            .setIsKeyless(request.isKeyless())
            .setIsWatermarkExact(request.isWatermarkExact());
    if (request.maxVerifiedPosition() != Positions.MAX) {
      proto.setMaxVerifiedPosition(request.maxVerifiedPosition());
    }
    if (request.listedPosition() != Positions.MAX) {
      proto.setListedPosition(request.listedPosition());
    }
    if (!request.records().isEmpty()) {
      proto.setRecords(DigestCodec.encodeRecords(request.records()));
    }
    if (!request.sampledRecords().isEmpty()) {
      proto.setSampledRecords(DigestCodec.encodeRecords(request.sampledRecords()));
    }
    return proto.build();
  }

  static TableRequest decodeRequest(TableRequestProto proto) {
    return new TableRequest(
        DigestCodec.decodeRecords(proto.getRecords()),
        DigestCodec.decodeKeys(proto.getRemovedKeysList()),
        DigestCodec.decodeRecords(proto.getSampledRecords()),
        DigestCodec.decodeKeys(proto.getUnnamedKeysList()),
        proto.getVerifiedPosition(),
        Math.max(0, proto.getKeyLimit()),
        proto.hasMaxVerifiedPosition()
            ? Math.max(Positions.BEFORE_FIRST, proto.getMaxVerifiedPosition())
            : Positions.MAX,
        proto.hasListedPosition() ? proto.getListedPosition() : Positions.MAX,
        proto.getPassedPosition(),
        proto.getIsKeyless(),
        proto.getIsWatermarkExact(),
        proto.getHasOnlyFindings());
  }

  static KeyReportProto encodeReport(KeyReport report) {
    KeyReportProto.Builder proto =
        KeyReportProto.newBuilder()
            .setIsProven(report.isProven())
            .setCoveredPosition(report.coveredPosition())
            .setHasNoMatch(report.hasNoMatch())
            .setHasMatch(report.hasMatch());
    if (!report.states().isEmpty()) {
      proto.setStates(encodeStates(report.states()));
    }
    report.names().forEach(name -> proto.addNames(encodeName(name)));
    report.moves().forEach(move -> proto.addMoves(encodeMove(move)));
    Overflow overflow = report.overflow();
    if (overflow != null) {
      proto.setOverflow(
          OverflowProto.newBuilder()
              .setFromPosition(overflow.fromPosition())
              .setToPosition(overflow.toPosition())
              .setRecordCount(overflow.recordCount())
              .setSample(encodeStates(report.overflowSample())));
    }
    return proto.build();
  }

  static KeyReport decodeReport(KeyReportProto proto) {
    OverflowProto overflow = proto.getOverflow();
    return new KeyReport(
        decodeStates(proto.getStates()),
        proto.getNamesCount() == 0
            ? List.of()
            : proto.getNamesList().stream().map(KeyStateCodec::decodeName).toList(),
        proto.getIsProven(),
        proto.getCoveredPosition(),
        proto.hasOverflow()
            ? new Overflow(
                overflow.getFromPosition(), overflow.getToPosition(), overflow.getRecordCount())
            : null,
        decodeStates(overflow.getSample()),
        proto.getHasNoMatch(),
        proto.getHasMatch(),
        proto.getMovesList().stream().map(KeyStateCodec::decodeMove).toList());
  }

  private static GapMoveProto encodeMove(GapMove move) {
    return GapMoveProto.newBuilder()
        .setFromHigh(move.from().high())
        .setFromLow(move.from().low())
        .setToHigh(move.to().high())
        .setToLow(move.to().low())
        .setKeepsAge(move.keepsAge())
        .build();
  }

  private static GapMove decodeMove(GapMoveProto proto) {
    return new GapMove(
        new KeyId(proto.getFromHigh(), proto.getFromLow()),
        new KeyId(proto.getToHigh(), proto.getToLow()),
        proto.getKeepsAge());
  }

  @SuppressWarnings("EnumOrdinal") // The ordinals are part of the versioned protocol.
  private static KeyStatesProto encodeStates(List<KeyState> states) {
    KeyStatesProto.Builder proto = KeyStatesProto.newBuilder();
    for (KeyState state : states) {
      proto
          .addKeys(state.getKey().high())
          .addKeys(state.getKey().low())
          .addHeldPositions(state.held().position())
          .addHeldFingerprints(state.held().fingerprint())
          .addTypes(state.type().ordinal())
          .addValidUntils(state.validUntil())
          .addKinds(state.kind().ordinal())
          .addPositions(state.position())
          .addPreviousDistances(state.position() - state.previousPosition())
          .addTraitMasks(state.traitMask())
          .addDueContentHashes(state.dueContentHash());
    }
    JoinCodec.encodeJoinStates(states, proto);
    return proto.build();
  }

  private static List<KeyState> decodeStates(KeyStatesProto proto) {
    if (proto.equals(KeyStatesProto.getDefaultInstance())) {
      return List.of(); // Of nearly every round.
    }
    List<KeyId> keys = DigestCodec.decodeKeys(proto.getKeysList());
    if (IntStream.of(
            proto.getHeldPositionsCount(),
            proto.getHeldFingerprintsCount(),
            proto.getTypesCount(),
            proto.getValidUntilsCount(),
            proto.getKindsCount(),
            proto.getPositionsCount(),
            proto.getPreviousDistancesCount(),
            proto.getTraitMasksCount())
        .anyMatch(count -> count != keys.size())) {
      throw new IllegalArgumentException("the columns of the key states differ in length");
    }
    List<KeyState> states = new ArrayList<>(keys.size());
    IntFunction<@Nullable JoinState> joins = JoinCodec.decodeJoinStates(proto);
    for (int index = 0; index < keys.size(); index++) {
      states.add(
          new KeyState(
              new StoredRecord(
                  keys.get(index), proto.getHeldPositions(index), proto.getHeldFingerprints(index)),
              getConstant(TYPES, proto.getTypes(index)),
              proto.getValidUntils(index),
              getConstant(KINDS, proto.getKinds(index)),
              proto.getPositions(index),
              proto.getPositions(index) - proto.getPreviousDistances(index),
              proto.getTraitMasks(index),
              index < proto.getDueContentHashesCount() ? proto.getDueContentHashes(index) : 0,
              joins.apply(index)));
    }
    return states;
  }

  private static <T> T getConstant(T[] constants, int ordinal) {
    if (ordinal < 0 || ordinal >= constants.length) {
      throw new IllegalArgumentException("unknown ordinal " + ordinal + " in a key state");
    }
    return constants[ordinal];
  }

  private static KeyNameProto encodeName(KeyName name) {
    KeyNameProto.Builder proto =
        KeyNameProto.newBuilder().setIdHigh(name.key().high()).setIdLow(name.key().low());
    if (name.name() != null) {
      proto.setName(name.name());
    }
    return proto.build();
  }

  private static KeyName decodeName(KeyNameProto proto) {
    return new KeyName(
        new KeyId(proto.getIdHigh(), proto.getIdLow()), proto.hasName() ? proto.getName() : null);
  }
}
