package dev.catchup.core.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class UndoLogTest {
  private final UndoLog log = new UndoLog();

  @Test
  void keepsEntriesWhileGrowing() {
    addEntries(1_000);

    assertThat(log.getSize()).isEqualTo(1_000);
    for (int index = 0; index < log.getSize(); index++) {
      assertThat(
              List.of(
                  log.getKeyHigh(index),
                  log.getKeyLow(index),
                  log.getPosition(index),
                  log.getFingerprint(index),
                  log.getSlot(index)))
          .containsExactly(index + 1L, index + 2L, index + 3L, index + 4L, index + 5L);
    }
  }

  @Test
  void releasesMemoryAfterOneShorterRound() {
    addEntries(100_000);
    log.clear();
    assertThat(log.getCapacity()).isGreaterThanOrEqualTo(100_000);

    addEntries(1_000);
    log.clear();
    assertThat(log.getCapacity()).isBetween(1_000, 2_000);
    assertThat(log.getSize()).isZero();
  }

  private void addEntries(int entryCount) {
    for (long index = 0; index < entryCount; index++) {
      log.addEntry(index + 1, index + 2, index + 3, index + 4, index + 5);
    }
  }
}
