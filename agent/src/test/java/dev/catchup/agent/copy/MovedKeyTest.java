package dev.catchup.agent.copy;

import static dev.catchup.agent.copy.MovedKeyAudit.DELETED;
import static dev.catchup.agent.copy.MovedKeyAudit.KEY;
import static dev.catchup.agent.copy.MovedKeyAudit.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.explain.RecordState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MovedKeyTest {
  private record Entry(int shard, long position, int value) {}

  private final List<Entry> entries = new ArrayList<>();
  private final List<String> steps = new ArrayList<>();
  @TempDir private Path directory;
  private MovedKeyAudit audit;

  @BeforeEach
  void startAudit() throws IOException {
    entries.clear();
    steps.clear();
    audit = new MovedKeyAudit(directory);
    audit.runAudit(2);
  }

  @AfterEach
  void stopAudit() {
    audit.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {DELETED, 2})
  void verifiesNoPendingDeleteThatAnotherEntryFollows(int nextValue) throws IOException {
    audit.replicateEntry(0, 1);
    audit.appendEntry(1, DELETED);
    audit.appendEntry(1, nextValue);
    audit.runAudit(4);

    assertThat(audit.getVerifiedPosition(1)).isZero();
    assertThat(audit.hasGap()).isFalse();

    audit.watermarks[1] = 1;
    audit.runAudit(60);
    assertThat(audit.hasFinding()).isTrue();
  }

  @Test
  void verifiesNoDeleteThatArrivesBetweenReadAndRound() throws IOException {
    audit.replicateEntry(0, 1);
    audit.readCopy();
    audit.appendEntry(1, DELETED);
    audit.runRounds();

    assertThat(audit.getVerifiedPosition(1)).isZero();
    assertThat(audit.sessions.get(1).inspectKey(KEY, 1, 0).state()).isEqualTo(RecordState.UNKNOWN);

    audit.storedValue = DELETED;
    audit.runAudit(1);
    assertThat(audit.getVerifiedPosition(1)).isOne();
  }

  @Test
  void verifiesNoMoveAfterRestoreToBeforeReturn() throws IOException {
    audit.replicateEntry(0, 1);
    audit.replicateEntry(1, 2);
    audit.replicateEntry(0, 3);
    audit.watermarks[0] = 1;
    audit.watermarks[1] = 0;
    audit.runAudit(2);
    audit.storedValue = 1;
    audit.runAudit(4);

    assertThat(audit.getVerifiedPosition(1)).isZero();
    assertThat(audit.hasGap()).isFalse();
  }

  @Test
  void reportsLagIfMoveAndReturnAreInBacklog() throws IOException {
    audit.replicateEntry(0, 1);
    audit.watermarks[1] = audit.appendEntry(1, 2);
    audit.appendEntry(0, 3);
    audit.storedValue = 2;
    audit.runAudit(4);

    assertThat(audit.hasGap()).isFalse();
    assertThat(audit.getVerifiedPosition(0)).isOne();
  }

  @Test
  void judgesRandomMovesDeletesLagAndDamage() throws IOException {
    List<String> failures = new ArrayList<>();
    for (int seed = 0; seed < Integer.getInteger("moves.seeds", 200); seed++) {
      stopAudit();
      startAudit();
      String prefix = "seed " + seed;
      findFailure(new SplittableRandom(seed))
          .ifPresent(
              failure -> failures.add("%n%s: %s after %s".formatted(prefix, failure, steps)));
    }
    assertThat(failures).isEmpty();
  }

  private Optional<String> findFailure(SplittableRandom random) throws IOException {
    for (int step = 0; step < 20; step++) {
      runRandomStep(random);
      int roundCount = random.nextInt(3) * 3;
      for (int count = 0; count < roundCount; count++) {
        audit.runAudit(1);
        boolean hasFalseGap = audit.hasFinding() || (count >= 2 && audit.hasGap());
        if (hasFalseGap || hasVerifiedUnappliedEntry()) {
          return Optional.of(hasFalseGap ? "false gap" : "false verification");
        }
        steps.add("round");
      }
    }
    entries.forEach(entry -> audit.watermarks[entry.shard()] = entry.position());
    applyClaimedEntries();
    audit.runAudit(4);
    if (audit.hasGap() || !entries.stream().allMatch(this::isVerified)) {
      return Optional.of("not caught up");
    }
    audit.storedValue =
        (audit.storedValue + random.nextInt(1, entries.size() + 2)) % (entries.size() + 2);
    steps.add("damage " + audit.storedValue);
    for (int count = 0; count < 60 && !audit.hasFinding(); count++) {
      audit.runAudit(1);
    }
    return audit.hasFinding() ? Optional.empty() : Optional.of("no finding");
  }

  private void runRandomStep(SplittableRandom random) {
    int shard = random.nextInt(SHARD_COUNT);
    int choice = random.nextInt(20);
    if (choice < 8) {
      int value = random.nextInt(3) == 0 ? DELETED : entries.size() + 1;
      int delaySeconds = random.nextInt(2) * 12;
      audit.advanceTime(delaySeconds);
      entries.add(new Entry(shard, audit.appendEntry(shard, value), value));
      steps.add("+%ds write %d=%d".formatted(delaySeconds, shard, value));
    } else if (choice < 18) {
      long head = entries.stream().filter(entry -> entry.shard() == shard).count();
      audit.watermarks[shard] = Math.min(head, audit.watermarks[shard] + 1);
      steps.add("apply %d@%d".formatted(shard, audit.watermarks[shard]));
    } else if (choice == 18) {
      int count = random.nextInt(entries.size() + 1);
      for (Entry entry : entries.subList(count, entries.size())) {
        audit.watermarks[entry.shard()] =
            Math.min(audit.watermarks[entry.shard()], entry.position() - 1);
      }
      steps.add("restore " + count);
    } else {
      audit.restartPlacer();
      steps.add("restart");
    }
    applyClaimedEntries();
  }

  /** The applier keeps the newest entry that any partition has delivered. */
  private void applyClaimedEntries() {
    audit.storedValue =
        entries.stream()
            .filter(entry -> entry.position() <= audit.watermarks[entry.shard()])
            .map(Entry::value)
            .reduce(DELETED, (_, later) -> later);
  }

  private boolean hasVerifiedUnappliedEntry() {
    return entries.reversed().stream()
        .takeWhile(entry -> entry.value() != audit.storedValue)
        .anyMatch(this::isVerified);
  }

  private boolean isVerified(Entry entry) {
    return entry.position() <= audit.getVerifiedPosition(entry.shard());
  }
}
