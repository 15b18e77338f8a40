package dev.catchup.agent.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.core.copy.CopySession;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.gap.GapPolicy;
import dev.catchup.core.gap.GapTable;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.core.round.SourceMessage.Refusal;
import dev.catchup.core.round.SourceMessage.Renewal;
import dev.catchup.core.round.SourceMessage.Restart;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.SourceShard;
import dev.catchup.protocol.v1.CopyFrame;
import dev.catchup.protocol.v1.RoundDelay;
import dev.catchup.protocol.v1.RoundReply;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.SplitMix64;
import dev.catchup.spi.source.Head;
import dev.catchup.spi.source.HeadCondition;
import dev.catchup.spi.source.SourceEvent;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Two shards on one loop, in virtual time. Their copies hold no record. */
class AuditStreamTest {
  private static final int GAP_COUNT = 50_000;
  private static final ShardId FIRST = ShardId.of(0);
  private static final ShardId SECOND = new ShardId("other", 0);
  private static final Duration TICK = Duration.ofMillis(100);

  /** The copy agent's side of one view-shard. */
  private final class Copy {
    final CopySession session = new CopySession(1);
    final GapTable table = new GapTable(1, GapLimits.createForMemory(1L << 30));
    final String view;
    final ShardId shard;

    Copy(String view, ShardId shard) {
      this.view = view;
      this.shard = shard;
      session.setWatermark(-1);
    }

    long sendSnapshot() {
      loop.advanceTime(TICK);
      return client.sendMessage(view, shard, session.takeSnapshot(table, 0, 0), false);
    }

    AuditResult acceptEvaluation(long id) {
      GapPolicy policy =
          new GapPolicy(true, false, TestStream.POLICY.gapTimeout(), Duration.ofSeconds(1));
      return session
          .acceptEvaluation(table, (Evaluation) client.findReply(id), policy, true)
          .orElseThrow();
    }

    /** Returns the ID of the request. */
    long runRound() {
      long id = sendSnapshot();
      readHead(shard);
      loop.runSteps();
      acceptEvaluation(id);
      return id;
    }
  }

  private final ManualLoop loop = new ManualLoop();
  private final Map<ShardId, ShardState> shards =
      Map.of(FIRST, loop.createShard(FIRST, loop), SECOND, loop.createShard(SECOND, loop));
  private final Map<ShardId, Long> heads = new HashMap<>(Map.of(FIRST, -1L, SECOND, -1L));
  private final TestStream client = new TestStream(id -> shards.get(id).getHandle(), loop, loop);
  private final Copy copy = new Copy("view", FIRST);
  private final Copy neighbour = new Copy("view", SECOND);

  @BeforeEach
  void readEmptyShards() {
    shards.values().forEach(shard -> shard.beginHistory(createRecords()));
    shards.keySet().forEach(this::readHead);
  }

  @Test
  void repliesForEachShardOnceItHasAHeadThatWasRequestedAfterTheSnapshot() {
    long earlierNanos = loop.readNanos();
    long id = copy.sendSnapshot();
    long neighbourId = neighbour.sendSnapshot();

    shards.get(FIRST).acceptHead(new Head(-1, earlierNanos, "", List.of()));
    readHead(SECOND);

    assertThat(client.findReply(id)).isNull();
    assertThat(client.findReply(neighbourId)).isInstanceOf(Evaluation.class);
    readHead(FIRST);
    assertThat(client.findReply(id)).isInstanceOf(Evaluation.class);
  }

  @Test
  void keepsRoundOpenWhileReaderIsBehindAndBlamesNoDelayOnTheCopy() {
    long id = copy.sendSnapshot();
    long timestampMillis = loop.readWallMillis() - TICK.toMillis();
    for (int second = 1; second <= 10; second++) {
      loop.advanceTime(Duration.ofSeconds(1));
      shards.get(FIRST).acceptBacklog(new SourceEvent.Backlog(second, 20));
    }

    assertThat(client.listReplies(id)).hasSize(3).allMatch(RoundReply::getIsInterim);
    assertThat(client.listReplies(id).getLast().getMessage().getRefusal().getDetail())
        .endsWith("(40% read, about 12 s left)");
    appendEntry(FIRST, timestampMillis);
    readHead(FIRST);
    assertThat(copy.acceptEvaluation(id).progress().lag().millis()).isEqualTo(TICK.toMillis());
  }

  @ParameterizedTest
  @CsvSource({
    "1400, 0, false, ROUND_DELAY_NONE",
    "1500, 0, false, ROUND_DELAY_READER",
    "0, 5000, false, ROUND_DELAY_NONE",
    "0, 0, true, ROUND_DELAY_STARVED"
  })
  void statesWhyRoundIsLate(long headMillis, long stepMillis, boolean isStarved, RoundDelay delay) {
    client.isStarved = isStarved;
    long id = startFlood(Duration.ofMillis(headMillis));
    loop.advanceTime(Duration.ofMillis(stepMillis));
    loop.runSteps();

    assertThat(client.listReplies(id).getLast().getDelay()).isEqualTo(delay);
  }

  @Test
  void boundsCommitTimeOfEachLateEntryByItsArrival() {
    loop.advanceTime(Duration.ofSeconds(10));
    long[] absent = {Fingerprints.ABSENT};
    long[] present = {Fingerprints.computeRowTerm(1)};
    // A producer has dated the second entry long before a slow broker committed it.
    shards
        .get(FIRST)
        .appendEntries(
            List.of(
                new ProjectedEntry(
                    0, createKey(0), new byte[1], absent, loop.readWallMillis(), Map.of()),
                new ProjectedEntry(1, createKey(1), new byte[1], present, 0, Map.of())));
    heads.put(FIRST, 1L);

    long id = copy.sendSnapshot();
    readHead(FIRST);

    Progress.Lag lag = copy.acceptEvaluation(id).progress().lag();
    assertThat(lag.entryCount()).isEqualTo(1);
    assertThat(lag.millis() - lag.excessMillis()).isEqualTo(TICK.toMillis());
  }

  @Test
  void refusesFinallyIfReaderIsSilentOrFails() {
    long id = copy.sendSnapshot();
    client.isReaderActive = false;
    loop.advanceTime(Duration.ofSeconds(4));
    long neighbourId = neighbour.sendSnapshot();
    shards.get(SECOND).markUnavailable(new Problem(Reason.SOURCE_UNREACHABLE, "down"));

    assertThat(((Refusal) client.findReply(id)).problem().reason())
        .isEqualTo(Reason.SOURCE_AGENT_BEHIND);
    assertThat(((Refusal) client.findReply(neighbourId)).problem().reason())
        .isEqualTo(Reason.SOURCE_UNREACHABLE);
  }

  @Test
  void keepsRoundIfReaderIsSilentAtOnlyOneCheck() {
    long id = copy.sendSnapshot();
    loop.advanceTime(Duration.ofSeconds(3));

    client.isReaderActive = false;
    loop.advanceTime(Duration.ofMillis(500));
    client.isReaderActive = true;
    loop.advanceTime(Duration.ofSeconds(1));

    assertThat(client.findReply(id)).isNull();
  }

  @Test
  void evaluatesOnlyTheLastOfTheRequestsThatWait() {
    long replacedId = copy.sendSnapshot();
    long id = new Copy("view", FIRST).sendSnapshot();

    readHead(FIRST);

    assertThat(client.listReplies(replacedId)).isEmpty();
    assertThat(client.findReply(id)).isInstanceOf(Evaluation.class);
  }

  @Test
  void reusesHeadOnlyForTheNextSnapshotOfASession() {
    loop.advanceTime(TICK);
    long firstId =
        client.sendMessage("view", FIRST, copy.session.takeSnapshot(copy.table, 0, 0), true);
    assertThat(client.findReply(firstId)).isNull();
    readHead(FIRST);
    copy.acceptEvaluation(firstId);

    loop.advanceTime(TICK);
    long id = client.sendMessage("view", FIRST, copy.session.takeSnapshot(copy.table, 0, 0), true);

    assertThat(client.findReply(id)).isInstanceOfAny(Evaluation.class, Renewal.class);
  }

  @Test
  void evaluatesOtherViewsAndShardsBetweenTheStepsOfAFlood() {
    long floodId = startFlood();
    Copy otherView = new Copy("other", FIRST);

    long neighbourId = neighbour.sendSnapshot();
    long otherId = otherView.sendSnapshot();
    shards.keySet().forEach(this::readHead);
    assertThat(client.findReply(neighbourId)).isInstanceOf(Evaluation.class);
    for (int step = 0; step < 2 * GAP_COUNT / 2048 && client.findReply(otherId) == null; step++) {
      loop.runStep();
    }

    assertThat(client.findReply(otherId)).isInstanceOf(Evaluation.class);
    assertThat(client.findReply(floodId)).isNull();
    loop.runSteps();
    assertThat(copy.acceptEvaluation(floodId).gaps().groups().getFirst().recordCount())
        .isEqualTo(GAP_COUNT);
  }

  @Test
  void keepsTheCopyAgentWaitingForAStarvedEvaluation() {
    long id = startFlood();

    loop.advanceTime(Duration.ofSeconds(10));
    loop.runSteps();

    assertThat(client.listReplies(id))
        .extracting(RoundReply::getIsInterim)
        .containsExactly(true, false);
    assertThat(client.findReply(id)).isInstanceOf(Evaluation.class);
  }

  @Test
  void restartsRoundWhoseHistoryIsReplaced() {
    long id = startFlood();

    shards.get(FIRST).beginHistory(createRecords());
    loop.runSteps();

    assertThat(client.findReply(id)).isInstanceOf(Restart.class);
  }

  @Test
  void abandonsEvaluationForAnotherRoundOfItsSession() {
    long floodId = startFlood();

    long id = new Copy("view", FIRST).sendSnapshot();
    readHead(FIRST);
    loop.runSteps();

    assertThat(client.listReplies(floodId)).isEmpty();
    assertThat(client.findReply(id)).isInstanceOf(Evaluation.class);
  }

  @Test
  void renewsIdleShardsOnlyAfterTheirNextHeads() {
    assertThat(client.listReplies(copy.runRound())).singleElement().matches(RoundReply::getIsIdle);
    neighbour.runRound();
    loop.advanceTime(Duration.ofSeconds(3));
    assertThat(loop.getTimerCount()).isZero();

    requestRenewal();
    long headTimeMillis = loop.readWallMillis();
    readHead(FIRST);
    loop.advanceTime(TICK);
    assertThat(client.frames).isEmpty();
    readHead(SECOND);
    loop.advanceTime(TICK);

    assertThat(client.frames).hasSize(1);
    assertThat(listWokenIds()).isEmpty();
    assertThat(client.frames.getFirst().getRenewal().getHeadTimeMillis()).isEqualTo(headTimeMillis);
  }

  @Test
  void wakesShardWithoutHeadInsteadOfDelayingRenewal() {
    long id = copy.runRound();
    neighbour.runRound();

    requestRenewal();
    readHead(SECOND);
    loop.advanceTime(Duration.ofSeconds(1));

    assertThat(listWokenIds()).containsExactly(id);
    assertThat(client.frames.getLast().hasRenewal()).isTrue();
  }

  @Test
  void listsHeadThatAllIdleTablesShareInEachRenewal() {
    copy.runRound();
    neighbour.runRound();
    heads.replaceAll((_, _) -> 5L);

    for (int count = 0; count < 2; count++) {
      requestRenewal();
      shards.keySet().forEach(this::readHead);
      loop.advanceTime(TICK);

      assertThat(listWokenIds()).isEmpty();
      assertThat(client.frames.getLast().getRenewal().getHeadsMap()).isEqualTo(Map.of(0, 5L));
    }
  }

  @Test
  void wakesTableWhoseOwnLogHasMoved() {
    long id = copy.runRound();
    neighbour.runRound();
    heads.put(FIRST, 5L);

    requestRenewal();
    shards.keySet().forEach(this::readHead);
    loop.advanceTime(Duration.ofSeconds(1));

    assertThat(listWokenIds()).containsExactly(id);
    assertThat(client.frames.getLast().hasRenewal()).isTrue();
    assertThat(client.frames.getLast().getRenewal().getHeadsMap()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void wakesChangedShardBeforeRenewal(Consumer<AuditStreamTest> change) {
    long id = copy.runRound();

    requestRenewal();
    change.accept(this);
    readHead(FIRST);
    loop.advanceTime(TICK);

    assertThat(listWokenIds()).containsExactly(id);
    assertThat(client.frames.getLast().hasRenewal()).isTrue();
  }

  static Stream<Named<Consumer<AuditStreamTest>>> listChanges() {
    Head scrubbed = new Head(-1, 0, "", List.of(new HeadCondition.Scrubbed(TICK, "late")));
    return Stream.of(
        Named.of("entry", test -> test.appendEntry(FIRST, 0)),
        Named.of("new history", test -> test.shards.get(FIRST).beginHistory(createRecords())),
        Named.of("schema", test -> test.shards.get(FIRST).markDiscontinuity()),
        Named.of("condition", test -> test.shards.get(FIRST).acceptHead(scrubbed)),
        Named.of("configuration", test -> test.client.permitsRenewal = false),
        Named.of(
            "failure",
            test -> test.shards.get(FIRST).markUnavailable(new Problem(Reason.PAUSED, "paused"))));
  }

  @Test
  void wakesIdleCallWhenTheHeadPassesAnUnloggedChange() {
    List<HeadCondition> conditions =
        List.of(new HeadCondition.UnloggedChanges(Map.of("column", -1L)));
    long id = copy.sendSnapshot();
    ShardState shard = shards.get(FIRST);
    shard.getHandle().run(_ -> shard.acceptHead(new Head(-1, shard.readNanos(), "", conditions)));
    loop.runSteps();
    loop.advanceTime(TICK);
    assertThat(listWokenIds()).isEmpty();

    shard.getHandle().run(_ -> shard.acceptHead(new Head(5, shard.readNanos(), "", conditions)));
    loop.advanceTime(TICK);

    assertThat(listWokenIds()).containsExactly(id);
  }

  @Test
  void leavesNoShardIdleThatHasAnEntryAboveItsHead() {
    long id = copy.sendSnapshot();
    appendEntry(FIRST, 0);

    ManualLoop.acceptHead(shards.get(FIRST), -1, "");

    assertThat(client.listReplies(id)).singleElement().matches(reply -> !reply.getIsIdle());
  }

  @Test
  void sendsNothingAfterReleaseOrClose() {
    long id = copy.runRound();
    client.stream.acceptFrame(TestStream.createFrame().addReleasedIds(id).build());
    client.frames.clear();
    appendEntry(FIRST, 0);
    neighbour.sendSnapshot();

    client.stream.close();
    readHead(SECOND);

    assertThat(client.frames).isEmpty();
    assertThat(shards.values()).noneMatch(shard -> shard.getRounds().isServing());
  }

  @Test
  void defersEventsOfOnlyTheShardThatIsLent() {
    long id = copy.sendSnapshot();
    long neighbourId = neighbour.sendSnapshot();
    ShardHandle handle = shards.get(FIRST).getHandle();

    handle.callExclusively(
        shard -> {
          handle.execute(state -> state.acceptHead(new Head(-1, loop.readNanos(), "", List.of())));
          readHead(SECOND);
          assertThat(client.findReply(id)).isNull();
          assertThat(client.findReply(neighbourId)).isNotNull();
          return shard;
        });

    assertThat(client.findReply(id)).isInstanceOf(Evaluation.class);
  }

  @Test
  void answersPingAndRefusesOtherVersion() {
    startFlood();

    client.stream.acceptFrame(TestStream.createFrame().setPingId(7).build());

    assertThat(client.frames.getLast().getPingId()).isEqualTo(7);
    assertThatThrownBy(() -> client.stream.acceptFrame(CopyFrame.getDefaultInstance()))
        .hasMessageContaining("finish the upgrade");
  }

  /** Returns the ID of a round, after its first step, in which the copy has skipped every entry. */
  private long startFlood() {
    return startFlood(Duration.ZERO);
  }

  private long startFlood(Duration headDelay) {
    copy.runRound();
    for (int count = 0; count < GAP_COUNT; count++) {
      appendEntry(FIRST, 0);
    }
    copy.session.setWatermark(GAP_COUNT - 1);
    long id = copy.sendSnapshot();
    loop.advanceTime(headDelay);
    readHead(FIRST);
    assertThat(client.findReply(id)).isNull();
    return id;
  }

  private void requestRenewal() {
    loop.advanceTime(TICK);
    client.frames.clear();
    client.stream.acceptFrame(TestStream.createFrame().setRenewalId(1).build());
  }

  private List<Long> listWokenIds() {
    return client.frames.stream().flatMap(frame -> frame.getWokenIdsList().stream()).toList();
  }

  private void appendEntry(ShardId shard, long timestampMillis) {
    long position = heads.merge(shard, 1L, Long::sum);
    long[] fingerprints = {Fingerprints.computeRowTerm(1)};
    shards
        .get(shard)
        .appendEntry(position, createKey(position), new byte[1], fingerprints, timestampMillis);
  }

  private void readHead(ShardId shard) {
    ManualLoop.acceptHead(shards.get(shard), heads.get(shard), "");
  }

  private static KeyId createKey(long number) {
    return new KeyId(SplitMix64.getOutput(number, 1), SplitMix64.getOutput(number, 2));
  }

  static SourceShard createRecords() {
    long chunkByteCount = ChangeHistory.computeChunkByteCount(1, 256);
    ChunkPool pool =
        new ChunkPool(
            () -> Optional.of(Arena.ofAuto().allocate(64 * chunkByteCount, Long.BYTES)),
            chunkByteCount);
    return new SourceShard("history", 0, 1, pool);
  }
}
