package dev.catchup.agent.copy.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.copy.CopySession;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.gap.GapTable;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.Progress;
import dev.catchup.core.round.KeyReport;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UnreadKeysTest {
  private final UnreadKeys keys = new UnreadKeys();
  private final GapTable table = new GapTable(1, GapLimits.createForMemory(1L << 30));
  private final CopySession session = new CopySession(1, false);

  @Test
  void delaysNothingForSourceWithoutLookups() {
    assertThat(listDelayedKeys(1)).isEmpty();
  }

  @Test
  void delaysNewKeyInTheRoundThatCarriesAnEarlierOne() {
    keys.enableLookups();
    assertThat(listDelayedKeys(1)).containsExactly(createKey(1));
    keys.recordSearch(keys.listKeysToSearch(), Map.of());

    assertThat(listDelayedKeys(2)).containsExactly(createKey(2));
    assertThat(keys.listKeysToSearch()).containsExactly(createKey(2));
  }

  private List<KeyId> listDelayedKeys(int... keyNumbers) {
    keys.beginRound(session, 0);
    List<KeyState> states =
        Arrays.stream(keyNumbers).mapToObj(UnreadKeysTest::createUnread).toList();
    Evaluation evaluation =
        new Evaluation(
            new Progress("history", 0, 9, 0, 9, Positions.NONE, Progress.Lag.NONE),
            new KeyReport(states, List.of(), true, 9, null, List.of(), false, true),
            null,
            List.of(),
            0,
            null,
            false);
    return keys.delayGaps(evaluation, table, 0).keys().states().stream()
        .filter(state -> state.hasTrait(KeyState.Trait.LATER_WRITE))
        .map(KeyState::getKey)
        .toList();
  }

  private static KeyState createUnread(int keyNumber) {
    return new KeyState(
        new StoredRecord(createKey(keyNumber), 1, 1234),
        KeyState.Type.INCORRECT,
        Positions.NONE,
        GapKind.UNEXPECTED,
        1,
        0,
        KeyState.Trait.UNWRITTEN.getMaskIf(true));
  }

  private static KeyId createKey(int number) {
    return new KeyId(number, number);
  }
}
