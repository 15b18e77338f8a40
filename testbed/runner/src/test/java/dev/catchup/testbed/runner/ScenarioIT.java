package dev.catchup.testbed.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the packaged testbed against the packaged product. */
class ScenarioIT {
  private static final Path PROJECT_DIRECTORY = Path.of("../..").toAbsolutePath().normalize();

  @TempDir private Path directory;

  @Test
  @Timeout(value = 15, unit = TimeUnit.MINUTES)
  void passesThreeAnswers() throws IOException, InterruptedException {
    int exitCode = runScenario(PROJECT_DIRECTORY.resolve("scenarios/three-answers.yaml"));

    assertThat(exitCode).as(readOutput()).isZero();
    JsonNode report = JsonMapper.shared().readTree(directory.resolve("report.json"));
    assertThat(report.path("passed").asBoolean()).isTrue();
    assertThat(report.path("view_shard_count").asInt()).isEqualTo(160);
    assertThat(report.at("/detection_seconds/skip_contiguous/count").asInt()).isEqualTo(1);
    assertThat(report.at("/detection_seconds/engine_damage/count").asInt()).isEqualTo(1);
    assertThat(report.path("auditor_cpu_seconds").asDouble()).isPositive();
  }

  @Test
  @Timeout(60)
  void rejectsUnknownField() throws IOException, InterruptedException {
    Path scenarioFile =
        Files.writeString(directory.resolve("invalid.yaml"), "duration: 1s\nshards: 4\n");

    assertThat(runScenario(scenarioFile)).isEqualTo(Main.ERROR_EXIT_CODE);
    assertThat(readOutput()).contains("invalid.yaml:2: scenario: unknown field 'shards'");
  }

  private int runScenario(Path scenarioFile) throws IOException, InterruptedException {
    Process runner =
        TestJvms.createBuilder(
                List.of(
                    "@" + PROJECT_DIRECTORY.resolve("cli/jvm.options"),
                    "-Dcatchup.home=" + PROJECT_DIRECTORY,
                    "-cp",
                    "target/lib/*",
                    Main.class.getName(),
                    "testbed",
                    "run",
                    scenarioFile.toString(),
                    "--report",
                    directory.resolve("report.json").toString()))
            .redirectOutput(directory.resolve("output.log").toFile())
            .start();
    try {
      return runner.waitFor();
    } finally {
      runner.destroy();
    }
  }

  private String readOutput() throws IOException {
    return Files.readString(directory.resolve("output.log"));
  }
}
