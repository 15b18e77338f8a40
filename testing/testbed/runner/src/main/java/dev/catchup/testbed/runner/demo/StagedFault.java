package dev.catchup.testbed.runner.demo;

import dev.catchup.testbed.common.copyhost.View;
import java.util.List;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * A fault of the demo, and the verdict that is worth showing for it.
 *
 * @param isAnswer tests the verdict of the view-shard
 */
record StagedFault(String description, View view, int shard, Predicate<JsonNode> isAnswer) {
  static List<StagedFault> listStagedFaults(int shardCount) {
    int delaySeconds = DemoScenario.DELAY_SECONDS;
    return List.of(
        new StagedFault(
            "its applier has begun to fall " + delaySeconds + " s behind",
            View.LISTING,
            DemoScenario.LAGGING_SHARD,
            verdict -> hasStatus(verdict, "LAGGING")),
        new StagedFault(
            "its applier skipped one record and advanced its watermark",
            View.SEARCH,
            DemoScenario.chooseMissingShard(shardCount),
            verdict -> hasStatus(verdict, "MISSING")),
        new StagedFault(
            "its host, copy-host-0, was killed",
            View.REPLICA_A,
            DemoScenario.UNREACHABLE_SHARD,
            // On a busy machine the evidence can expire before the kill has happened.
            verdict -> verdict.path("reason").asString("").equals("copy_unreachable")),
        new StagedFault(
            "its applier is now " + delaySeconds + " s behind, and has lost nothing",
            View.LISTING,
            DemoScenario.LAGGING_SHARD,
            verdict -> verdict.path("lag_seconds").asDouble(0) >= delaySeconds - 0.5));
  }

  private static boolean hasStatus(JsonNode verdict, String status) {
    return verdict.path("status").asString("").equals(status);
  }

  String getVerdictPath() {
    return "/api/v1/status/" + view.getName() + "/" + shard;
  }

  /** Formats the monitor's verdict; every value in the answer comes from {@code verdict}. */
  String formatAnswer(JsonNode verdict, long elapsedSeconds) {
    StringBuilder text =
        new StringBuilder("%n%s, shard %d: %s.%n".formatted(view.getName(), shard, description));
    text.append(
        "  After %d s the auditor answers %s"
            .formatted(elapsedSeconds, verdict.path("status").asString()));
    if (verdict.hasNonNull("reason")) {
      text.append(
          " (%s: %s)"
              .formatted(
                  verdict.path("reason").asString(), verdict.path("reason_detail").asString("")));
    }
    text.append(
        "%n  source position %s, watermark %s, verified through %s, lag %s s, evidence %s s old%n"
            .formatted(
                verdict.at("/source/position"),
                verdict.path("watermark"),
                verdict.path("verified_position"),
                verdict.path("lag_seconds"),
                verdict.path("age_seconds")));
    for (JsonNode finding : verdict.path("findings")) {
      text.append(
          "  finding %s: key %s is %s, position %s%n"
              .formatted(
                  finding.path("id").asString(),
                  finding.path("first_key"),
                  finding.path("kind").asString(),
                  finding.path("from_position")));
      text.append("  Try: ./catchup explain --key %s%n".formatted(finding.path("first_key")));
    }
    return text.toString();
  }
}
