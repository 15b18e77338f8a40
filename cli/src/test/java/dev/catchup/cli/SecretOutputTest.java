package dev.catchup.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code check-config} as a process, because drivers have loggers of their own. */
class SecretOutputTest {
  @ParameterizedTest
  @CsvSource({
    "postgresql, jdbc:postgresql://127.0.0.1:1?pasword=${env:SHOP_LOGIN}",
    "postgresql, jdbc:postgresql://127.0.0.1:1/shop/orders?password=hunter2",
    "postgresql, jdbc:postgresql://catchup:hunter2@127.0.0.1:x/shop",
    "unreachable, store://127.0.0.1?pasword=${env:SHOP_LOGIN}"
  })
  void printsNoPasswordOfMistypedUrl(String connector, String url, @TempDir Path directory)
      throws Exception {
    String text =
        """
        cluster: shop
        source: {connector: %s, options: {url: "%s", table: orders}}
        views: {replica: {}}
        copies: []
        """
            .formatted(connector, url);
    Path file = Files.writeString(directory.resolve("cluster.yaml"), text);
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@jvm.options",
                "-Dlogback.configurationFile=logback.xml",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "check-config",
                "--config=" + file)
            .redirectErrorStream(true);
    builder.environment().put("SHOP_LOGIN", "hunter2");

    Process process = builder.start();

    assertThat(process.getInputStream())
        .asString(UTF_8)
        .contains("source.options.")
        .doesNotContain("hunter2", "PARSER_ERROR");
    assertThat(process.waitFor(Duration.ofMinutes(1))).isTrue();
    assertThat(process.exitValue()).isEqualTo(3);
  }
}
