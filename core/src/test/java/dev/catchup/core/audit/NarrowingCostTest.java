package dev.catchup.core.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An intact copy stores one position in every record, so narrowing must list them all. */
class NarrowingCostTest {
  private static final long FIRST_POSITION = 1L << 40;

  private final AtomicInteger stepCount = new AtomicInteger();

  @Test
  void needsNoMoreQueriesForHigherPositions() {
    AuditFixture fixture = createCopyAtOnePosition(20_000);
    fixture.maxQueryCountPerRound = 4;

    assertThat(fixture.runRound().progress().verifiedPosition()).isEqualTo(fixture.head);
  }

  @Test
  void continuesWhereTheLastRoundHasStopped() {
    int recordCount = 200_000;
    AuditFixture fixture = createCopyAtOnePosition(recordCount);
    fixture.recordBudget = 1_000;
    fixture.maxQueryCountPerRound = 4;
    fixture.runRound();

    List<Integer> stepCounts = new ArrayList<>();
    boolean isVerified = false;
    while (!isVerified && stepCounts.size() < 250) {
      stepCount.set(0);
      isVerified = fixture.runRound().progress().verifiedPosition() == fixture.head;
      stepCounts.add(stepCount.get());
    }

    // Listing and adopting a record takes 4 steps. A scan of the index takes one for 32 slots.
    assertThat(isVerified).isTrue();
    assertThat(stepCounts.stream().mapToInt(count -> count).sum()).isLessThan(6 * recordCount);
    assertThat(fixture.listGaps()).isEmpty();
  }

  @Test
  void keepsToTheBudgetIfMoreRecordsDifferThanInTheLastRound() {
    AuditFixture fixture = new AuditFixture(true);
    IntStream.range(0, 100_000).forEach(key -> fixture.replicateWrite(key, key));
    fixture.runRound();
    fixture.recordBudget = 1_000;
    fixture.maxQueryCountPerRound = 3;
    // A higher position is sent without its record, so only narrowing finds these.
    IntStream.range(0, 4_000).forEach(key -> fixture.putRecord(key, key + 1, -1));
    fixture.runRound();
    IntStream.range(4_000, 99_000).forEach(key -> fixture.putRecord(key, key + 1, -1));

    fixture.runRound();

    assertThat(fixture.listGaps().size()).isBetween(1_000, 5_000);
  }

  private AuditFixture createCopyAtOnePosition(int recordCount) {
    AuditFixture fixture = new AuditFixture(true);
    for (int key = 0; key < recordCount; key++) {
      fixture.commitEntry(FIRST_POSITION + key, key, key);
      fixture.putRecord(key, FIRST_POSITION + recordCount, key);
    }
    fixture.head = FIRST_POSITION + recordCount;
    fixture.copy.setWatermark(fixture.head);
    fixture.betweenSteps = stepCount::incrementAndGet;
    return fixture;
  }
}
