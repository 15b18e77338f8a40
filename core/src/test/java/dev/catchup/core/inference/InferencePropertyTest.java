package dev.catchup.core.inference;

import static dev.catchup.core.inference.InferenceModel.GAP_TIMEOUT_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.inference.InferenceModel.Loss;
import dev.catchup.core.inference.Pipeline.Disturbance;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Checks the inference against an oracle that knows which entries the applier has processed. */
class InferencePropertyTest {
  @Property(tries = 40)
  void neverPassesAnEntryThatAnOrderlyApplierHasNotReached(
      @ForAll Workload workload, @ForAll boolean readsCurrentRow, @ForAll long seed) {
    InferenceModel model = new InferenceModel(workload, readsCurrentRow, Disturbance.NONE, seed);

    assertThat(model.measureFalseLateness()).isZero();
  }

  /** The rule is statistical here, so the seed is fixed; the journal has the rate of failures. */
  @Property(tries = 100, seed = "1")
  void disturbedLagNeverBecomesAFinding(
      @ForAll Workload workload,
      @ForAll boolean readsCurrentRow,
      @ForAll Disturbance disturbance,
      @ForAll long seed) {
    // Such a replay writes the same keys, in the same order and versions, as progress does.
    Assume.that(
        !(workload == Workload.ROUND_ROBIN
            && readsCurrentRow
            && disturbance == Disturbance.REPLAY));
    InferenceModel model = new InferenceModel(workload, readsCurrentRow, disturbance, seed);

    assertThat(model.measureFalseLateness()).isLessThan(GAP_TIMEOUT_SECONDS);
  }

  @Property(tries = 60, seed = "1")
  void passesADroppedEntry(
      @ForAll Workload workload,
      @ForAll boolean readsCurrentRow,
      @ForAll Disturbance disturbance,
      @ForAll long seed,
      @ForAll boolean dropsHotKeys) {
    InferenceModel model = new InferenceModel(workload, readsCurrentRow, disturbance, seed);

    assertThat(model.measureDelay(dropsHotKeys ? Loss.HOT_KEYS : Loss.NONE)).isLessThan(60);
  }

  @Property(tries = 10, seed = "1")
  void followsAnApplierThatDropsManyEntries(
      @ForAll boolean readsCurrentRow, @ForAll Loss loss, @ForAll long seed) {
    InferenceModel model =
        new InferenceModel(Workload.SKEWED, readsCurrentRow, Disturbance.NONE, seed);

    assertThat(model.measureDelay(loss)).isLessThan(15);
  }
}
