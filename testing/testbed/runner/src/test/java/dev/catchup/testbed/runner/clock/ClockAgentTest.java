package dev.catchup.testbed.runner.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.testbed.runner.TestJvms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ClockAgentTest {
  /** Prints the wall clock, as each of several APIs reads it. */
  static final class ClockPrinter {
    public static void main(String[] arguments) {
      // The loop gives the rewritten method a stack map.
      for (int i = 0; i < 2; i++) {
        System.out.println(System.currentTimeMillis());
      }
      System.out.println(Instant.now().toEpochMilli());
      System.out.println(Clock.systemUTC().millis());
      System.out.println(Clock.systemUTC().instant().toEpochMilli());
    }
  }

  @Test
  void shiftsEveryWallClockOnce(@TempDir Path directory) throws IOException {
    long offsetMillis = Duration.ofHours(-2).toMillis();
    Path offsetFile = Files.writeString(directory.resolve("offset"), Long.toString(offsetMillis));
    Path jarFile = directory.resolve("agent.jar");
    ClockAgentJar.writeJar(jarFile);
    List<String> arguments = new ArrayList<>(TestJvms.createArguments(ClockPrinter.class));
    arguments.addFirst("-javaagent:" + jarFile + "=" + offsetFile);

    long startMillis = System.currentTimeMillis();
    List<String> lines = TestJvms.createBuilder(arguments).start().inputReader().readAllLines();
    long endMillis = System.currentTimeMillis();

    assertThat(lines)
        .hasSize(5)
        .allSatisfy(
            line ->
                assertThat(Long.parseLong(line) - offsetMillis).isBetween(startMillis, endMillis));
  }
}
