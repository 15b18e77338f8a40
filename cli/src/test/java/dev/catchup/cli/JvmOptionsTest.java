package dev.catchup.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JvmOptionsTest {
  @Test
  void startsWithOneCoreAndHeapOfMaxNewSize() throws Exception {
    Process process =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "@jvm.options",
                "-XX:ActiveProcessorCount=1",
                "-Xms8m",
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "--help")
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("Usage:")
        .doesNotContain("[warning]");
    assertThat(process.waitFor()).isZero();
  }
}
