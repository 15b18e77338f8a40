package dev.catchup.core.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.GapGroup;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Under {@code watermark: inferred}, the applier writes while no agent runs, and then idles. */
class UnobservedWritesTest {
  private final AuditFixture fixture = new AuditFixture(false);

  @BeforeEach
  void verifyCopy() {
    fixture.claimInference();
    fixture.commitEntry(0, 0, 0);
    fixture.putRecord(0, Positions.NONE, 0);
    fixture.runRounds(6);
  }

  @ParameterizedTest
  @CsvSource({
    "4400, 4400, 4300",
    "14000, 14000, 100 13900",
    "100000, 60000, 50 30000 59900",
    "100000, 4096, 4000"
  })
  void confirmsEachSkipAndNoEntryOfTheBacklog(int entryCount, int appliedCount, String skips)
      throws IOException {
    List<Long> skippedPositions = Stream.of(skips.split(" ")).map(Long::valueOf).toList();
    fixture.restartCopyAgent(fixture.keeper.getBackup());
    for (int key = 1; key <= entryCount; key++) {
      fixture.commitEntry(key, key, key);
      if (key <= appliedCount && !skippedPositions.contains((long) key)) {
        fixture.putRecord(key, Positions.NONE, key);
      }
    }

    assertThat(fixture.runRounds(60).gaps().groups())
        .allMatch(GapGroup::isConfirmed)
        .extracting(GapGroup::fromPosition)
        .isEqualTo(skippedPositions);
  }
}
