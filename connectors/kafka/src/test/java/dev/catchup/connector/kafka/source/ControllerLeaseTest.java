package dev.catchup.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ControllerLeaseTest {
  private static final long SECOND = 1_000_000_000;

  private final ControllerLease lease = new ControllerLease(0);

  @Test
  void needsRecentContactButConcludesNothingFromSilence() {
    assertThat(lease.isValid(0)).isFalse();
    lease.recordCheck(0, SECOND, true);

    assertThat(lease.isValid(5 * SECOND)).isTrue();
    assertThat(lease.isValid(6 * SECOND)).isFalse();
    assertThat(lease.isIsolated(6 * SECOND)).isFalse();
  }

  @Test
  void outlastsFailoverOfController() {
    lease.recordCheck(0, 0, true);
    lease.recordCheck(SECOND, 4 * SECOND, false);
    assertThat(lease.isValid(4 * SECOND)).isTrue();

    lease.recordCheck(4 * SECOND, 5 * SECOND, true);
    assertThat(lease.isValid(6 * SECOND)).isTrue();
  }

  @Test
  void waitsForRecoveryAfterIsolation() {
    lease.recordCheck(0, 0, true);
    lease.recordCheck(SECOND, 4 * SECOND, false);
    assertThat(lease.isIsolated(6 * SECOND)).isTrue();

    lease.recordCheck(20 * SECOND, 20 * SECOND, true);
    assertThat(lease.isValid(21 * SECOND)).isFalse();
    assertThat(lease.isIsolated(21 * SECOND)).isTrue();
    assertThat(lease.isValid(22 * SECOND)).isTrue();
  }
}
