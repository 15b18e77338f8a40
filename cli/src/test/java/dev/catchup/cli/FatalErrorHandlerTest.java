package dev.catchup.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.cli.terminal.ExitCodes;
import org.junit.jupiter.api.Test;

class FatalErrorHandlerTest {
  /** Catches one failed allocation, and loses a thread to another. */
  static final class AllocatingProgram {
    public static void main(String[] arguments) throws InterruptedException {
      Thread.setDefaultUncaughtExceptionHandler(new FatalErrorHandler());
      Runnable allocation = () -> System.out.println(new long[1 << 30].length);
      try {
        allocation.run();
      } catch (OutOfMemoryError _) {
        System.out.println("survived the caught error");
      }
      Thread.ofPlatform().start(allocation).join();
    }
  }

  @Test
  void stopsTheProcessOnlyForAnUncaughtOutOfMemoryError() throws Exception {
    Process process =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "@jvm.options",
                "-Xmx32m",
                "-cp",
                System.getProperty("java.class.path"),
                AllocatingProgram.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .containsSubsequence("survived the caught error", "internal error", "OutOfMemoryError");
    assertThat(process.waitFor()).isEqualTo(ExitCodes.ERROR);
  }
}
