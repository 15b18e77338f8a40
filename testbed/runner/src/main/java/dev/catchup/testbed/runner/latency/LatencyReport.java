package dev.catchup.testbed.runner.latency;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.catchup.testbed.runner.load.LoadResult;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * The output of the latency commands.
 *
 * @param run null if several runs were pooled
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record LatencyReport(
    int formatVersion, @JsonUnwrapped ArmComparison comparison, @JsonUnwrapped @Nullable Run run) {
  static final String EXIT_CODE_HELP =
      "%nExits with 0 if auditing is shown to add under 5%% at p99, 1 if not, and 3 on an error.";

  private static final int FORMAT_VERSION = 1;
  private static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  /**
   * Shows that the auditor and the load were at work.
   *
   * @param knownVerdictFraction the mean fraction of verdicts other than UNKNOWN at the end of a
   *     window with auditing on
   * @param missingCount the MISSING verdicts at the end of the last such window, each of which took
   *     narrowing
   */
  record Run(double knownVerdictFraction, int missingCount, LoadResult load) {}

  LatencyReport(ArmHistograms histograms, @Nullable Run run) {
    this(FORMAT_VERSION, ArmComparison.compareArms(histograms), run);
  }

  String formatJson() {
    return JSON.valueToTree(this).toPrettyString();
  }

  int chooseExitCode() {
    return comparison.outcome() == ArmComparison.Outcome.WITHIN_LIMIT
            && (run == null || run.load().hasReachedRate())
        ? 0
        : 1;
  }
}
