package dev.catchup.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"7000, 6000", "60000, 6000", "1400, 1200", "-1000, 300"})
  void endsBeforeSessionOfBroker(long sessionMillis, long expectedMillis) {
    lease.setMinSessionDuration(Duration.ofMillis(sessionMillis));
    lease.recordCheck(0, 0, true);
    long expectedNanos = Duration.ofMillis(expectedMillis).toNanos();
    assertThat(lease.isValid(expectedNanos - 1)).isTrue();
    assertThat(lease.isValid(expectedNanos)).isFalse();
  }

  @Test
  void acceptsContactFromAnotherCheckOnlyWhileValid() {
    assertThat(lease.extendLease(0, 0)).isFalse();
    lease.recordCheck(0, 0, true);

    assertThat(lease.extendLease(SECOND, 2 * SECOND)).isTrue();
    assertThat(lease.isValid(7 * SECOND - 1)).isTrue();
    assertThat(lease.extendLease(7 * SECOND, 7 * SECOND)).isFalse();
    assertThat(lease.isValid(7 * SECOND)).isFalse();
  }

  @Test
  void recoversFromFailedCheckByContactFromAnotherCheck() {
    lease.recordCheck(0, 0, true);
    lease.recordCheck(SECOND, 4 * SECOND, false);

    assertThat(lease.extendLease(19 * SECOND, 20 * SECOND)).isTrue();
    assertThat(lease.extendLease(21 * SECOND, 21 * SECOND)).isTrue();
    assertThat(lease.isValid(22 * SECOND - 1)).isFalse();
    assertThat(lease.isValid(22 * SECOND)).isTrue();
    assertThat(lease.isValid(27 * SECOND - 1)).isTrue();
    assertThat(lease.isValid(27 * SECOND)).isFalse();
  }

  @Test
  void letsBrokerApplyElectionsAfterLackOfChecks() {
    lease.recordCheck(0, 0, true);
    assertThat(lease.isValid(2 * SECOND - 1)).isFalse();
    assertThat(lease.isValid(2 * SECOND)).isTrue();

    lease.recordCheck(20 * SECOND, 20 * SECOND, true);
    lease.recordCheck(21 * SECOND, 21 * SECOND, true);
    assertThat(lease.isValid(22 * SECOND - 1)).isFalse();
    assertThat(lease.isIsolated(22 * SECOND - 1)).isFalse();
    assertThat(lease.isValid(22 * SECOND)).isTrue();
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
