package dev.catchup.core.inference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.inference.Pipeline.Disturbance;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Samples for which {@link InferencePropertyTest} has failed. */
class InferenceLimitTest {
  @Test
  @ExpectedToFail(value = "K22", withExceptions = AssertionError.class)
  void neverPassesAnOrderlyApplierThatReadsTheCurrentRowsOfATinyTable() {
    InferenceModel model = new InferenceModel(Workload.TINY_TABLE, true, Disturbance.NONE, 350009);

    assertThat(model.measureFalseLateness()).isZero();
  }
}
