package dev.catchup.agent.source;

import static dev.catchup.core.round.KeyState.Type.INCORRECT;
import static dev.catchup.core.round.KeyState.Type.UNDECIDABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.digest.Digest;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.Progress;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.KeyReport;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.core.round.TableRequest;
import dev.catchup.projection.Projection;
import dev.catchup.projection.SourcePaths;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import dev.catchup.spi.source.HeadCondition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The source's head is at 30, and DDL has changed it by position 20. */
class UnloggedChangeCheckTest {
  private static final long HEAD = 30;
  private static final SessionKey KEY = new SessionKey("view", "agent");
  private static final SourcePaths PATHS = new SourcePaths(Projection.WHOLE_DOCUMENT);

  private UnloggedChangeCheck check = createCheck("column");
  private long watermark = 10;

  /** As the copy's gap table keeps it. */
  private long coveredPosition = watermark;

  @Test
  void judgesNoRecordThatHasDifferedSinceTheChange() {
    assertThat(runRound(createCorrupt(1))).containsExactly(UNDECIDABLE);
    assertThat(runRound(createCorrupt(1))).containsExactly(UNDECIDABLE);
  }

  @Test
  void judgesOtherRecordsBesideAnUndecidableOne() {
    assertThat(runRound(createCorrupt(1), createAbsent(2, false)))
        .containsExactly(UNDECIDABLE, INCORRECT);
    assertThat(runRound(createCorrupt(1), createCorrupt(3)))
        .containsExactly(UNDECIDABLE, INCORRECT);
  }

  @Test
  void judgesRecordThatMatchedOnAnotherSourceAgent() {
    assertThat(runRound()).isEmpty();
    check = createCheck("column");

    assertThat(runRound(createCorrupt(1))).containsExactly(INCORRECT);
  }

  @Test
  void judgesRecordThatMatchedOnAnotherSourceAgentAtThePositionOfTheChange() {
    check.setChangePositions(Map.of("column", HEAD));
    runRound();
    check = new UnloggedChangeCheck();
    check.setChangePositions(Map.of("column", HEAD));

    assertThat(runRound(createCorrupt(1))).containsExactly(INCORRECT);
  }

  @Test
  void forgetsMatchWhenTheWatermarkMoves() {
    assertThat(runRound()).isEmpty();
    watermark = 5;
    coveredPosition = watermark;

    assertThat(runRound(createCorrupt(1))).containsExactly(UNDECIDABLE);
  }

  @Test
  void forgetsMatchAtTheNextChange() {
    assertThat(runRound()).isEmpty();
    check.setChangePositions(Map.of("column", HEAD));

    assertThat(runRound(createCorrupt(1))).containsExactly(UNDECIDABLE);
  }

  @Test
  void judgesNoAbsentRecordThatIsInsertedAgainAfterTruncation() {
    check = createCheck(HeadCondition.UnloggedChanges.ALL_MEMBERS);
    assertThat(runRound()).isEmpty();

    assertThat(runRound(createAbsent(1, true), createAbsent(2, false)))
        .containsExactly(UNDECIDABLE, INCORRECT);
  }

  private List<KeyState.Type> runRound(KeyState... states) {
    TableRequest request =
        new TableRequest(List.of(), List.of(), List.of(), List.of(), coveredPosition, 100);
    check.beginRound(
        KEY, new Snapshot(1, null, watermark, List.of(), List.of(), Digest.EMPTY, request, false));
    long verifiedPosition = states.length == 0 ? HEAD : Positions.NONE;
    Evaluation evaluation =
        new Evaluation(
            new Progress("history", 0, HEAD, 0, watermark, verifiedPosition, Progress.Lag.NONE),
            new KeyReport(
                List.of(states), List.of(), true, watermark, null, List.of(), false, true),
            null,
            List.of(),
            0,
            null,
            false);
    Evaluation reply =
        (Evaluation)
            check
                .reviseEvaluation(KEY, evaluation, PATHS)
                .orElseGet(() -> check.extendCoverage(KEY, evaluation, PATHS));
    coveredPosition = Math.max(coveredPosition, reply.keys().coveredPosition());
    return reply.keys().states().stream().map(KeyState::type).toList();
  }

  private static UnloggedChangeCheck createCheck(String changedMember) {
    UnloggedChangeCheck created = new UnloggedChangeCheck();
    created.setChangePositions(Map.of(changedMember, 20L));
    return created;
  }

  private static KeyState createCorrupt(int keyNumber) {
    return createState(keyNumber, 1234, GapKind.CORRUPT, 0);
  }

  private static KeyState createAbsent(int keyNumber, boolean hasLaterWrite) {
    return createState(
        keyNumber,
        Fingerprints.ABSENT,
        GapKind.ABSENT,
        KeyState.Trait.LATER_WRITE.getMaskIf(hasLaterWrite));
  }

  private static KeyState createState(
      int keyNumber, long fingerprint, GapKind kind, int traitMask) {
    StoredRecord held = new StoredRecord(new KeyId(keyNumber, keyNumber), 1, fingerprint);
    return new KeyState(held, INCORRECT, Positions.NONE, kind, 1, 0, traitMask);
  }
}
