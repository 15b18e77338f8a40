package dev.catchup.agent.copy;

import static dev.catchup.agent.copy.SharedCopyAudit.DELETED;
import static dev.catchup.agent.copy.SharedCopyAudit.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.copy.SharedCopyAudit.Kind;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A record that an earlier state of a moved key explains too is no sign of progress. */
class MovedKeyCoincidenceTest {

  @TempDir private Path directory;
  private SharedCopyAudit audit;

  @BeforeEach
  void startAudit() throws IOException {
    audit = new SharedCopyAudit(directory, Kind.TOPIC, 3);
  }

  @AfterEach
  void stopAudit() {
    audit.close();
  }

  /** The copy has applied neither entry, and the second restores its record, or its absence. */
  @ParameterizedTest
  @CsvSource({"false, 0, 1", "false, 1, 0", "true, 0, 1", "true, 1, 0", "true, 1, 2"})
  void verifiesNoEntryThatAnotherShardReverts(boolean isStored, int firstShard, int secondShard)
      throws IOException {
    if (isStored) {
      audit.replicateEntry(0, 1);
    }
    audit.runAudit(2);
    long firstPosition = audit.appendEntry(firstShard, KEY, 2);
    long secondPosition = audit.appendEntry(secondShard, KEY, isStored ? 1 : DELETED);
    audit.runAudit(4);
    assertThat(audit.getVerifiedPosition(firstShard)).isEqualTo(firstPosition - 1);
    assertThat(audit.getVerifiedPosition(secondShard)).isEqualTo(secondPosition - 1);
    assertThat(audit.findGaps(KEY)).isEmpty();

    audit.watermarks.set(firstShard, firstPosition);
    audit.runAudit(4);
    assertThat(audit.findGaps(KEY)).isEmpty();
    assertThat(audit.isCaughtUp()).isTrue();
  }
}
