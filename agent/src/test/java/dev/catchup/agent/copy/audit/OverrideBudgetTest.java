package dev.catchup.agent.copy.audit;

import static dev.catchup.agent.copy.audit.OverrideBudget.GUARANTEED_COUNT;
import static dev.catchup.agent.copy.audit.OverrideBudget.SHARED_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.ShardId;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class OverrideBudgetTest {
  private final OverrideBudget budget = new OverrideBudget();

  @Test
  void sharesOverridesAmongOpenRounds() {
    assertThat(reserveOverrides(0, SHARED_COUNT)).isEqualTo(SHARED_COUNT);
    assertThat(reserveOverrides(1, SHARED_COUNT)).isEqualTo(2 * GUARANTEED_COUNT);
    assertThat(reserveOverrides(2, SHARED_COUNT)).isEqualTo(GUARANTEED_COUNT);

    budget.releaseOverrides(ShardId.of(0));

    assertThat(reserveOverrides(2, SHARED_COUNT)).isEqualTo(SHARED_COUNT);
  }

  @Test
  void sendsAllOverridesOfOnlyLargeRound() {
    assertThat(reserveOverrides(0, 8 * SHARED_COUNT)).isEqualTo(8 * SHARED_COUNT);
    assertThat(reserveOverrides(1, SHARED_COUNT)).isEqualTo(GUARANTEED_COUNT);
  }

  @Test
  void replacesReservationOfEarlierRound() {
    reserveOverrides(0, SHARED_COUNT);

    assertThat(reserveOverrides(0, 1)).isOne();
    assertThat(reserveOverrides(1, SHARED_COUNT)).isEqualTo(SHARED_COUNT);
  }

  private int reserveOverrides(int shard, int count) {
    List<StoredRecord> overrides =
        Collections.nCopies(count, StoredRecord.createAbsent(new KeyId(1, 2)));
    Snapshot snapshot = new Snapshot(1, null, 0, List.of(), overrides, null, null, false);
    return budget.reserveOverrides(ShardId.of(shard), snapshot).overrides().size();
  }
}
