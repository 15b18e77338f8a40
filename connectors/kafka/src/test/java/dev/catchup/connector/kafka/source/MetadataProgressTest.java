package dev.catchup.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MetadataProgressTest {
  private static final long SECOND = 1_000_000_000;

  private final MetadataProgress progress = new MetadataProgress();

  @Test
  void takesOffsetAsAppliedOnlyOnceBrokerStatesAnother() {
    progress.recordCommit(SECOND, 100);
    progress.recordCommit(2 * SECOND, 102);

    assertThat(findAppliedNanos(99)).isNull();
    assertThat(findAppliedNanos(102)).isNull();
    assertThat(findAppliedNanos(102)).isNull();
    assertThat(findAppliedNanos(103)).isEqualTo(2 * SECOND);
    assertThat(findAppliedNanos(102)).as("an earlier read that ends later").isNull();
  }

  @Test
  void provesOnlyEarlierTimeForLaggingBroker() {
    progress.recordCommit(SECOND, 100);
    progress.recordCommit(9 * SECOND, 116);

    assertThat(findAppliedNanos(101)).isNull();
    assertThat(findAppliedNanos(102)).isEqualTo(SECOND);
  }

  @Test
  void forgetsOffsetsOfFormerCluster() {
    progress.recordOffset(1, 100, 0);

    assertThat(progress.recordOffset(1, 5, SECOND)).isFalse();
    assertThat(progress.recordOffset(1, 6, 11 * SECOND)).isTrue();
    assertThat(progress.findHighestOffset()).isEqualTo(6);
  }

  private Long findAppliedNanos(long offset) {
    progress.recordOffset(1, offset, 0);
    return progress.findAppliedNanos(1, offset);
  }
}
