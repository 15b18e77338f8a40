package dev.catchup.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes variants of the {@code cluster.yaml} resource. */
final class SampleConfig {
  private SampleConfig() {}

  static String readText() throws IOException {
    try (InputStream input = SampleConfig.class.getResourceAsStream("/cluster.yaml")) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  static Path writeText(Path directory, String text) throws IOException {
    return Files.writeString(directory.resolve("cluster.yaml"), text);
  }

  /** Writes the sample with the only occurrence of {@code original} replaced. */
  static Path writeVariant(Path directory, String original, String replacement) throws IOException {
    String text = readText();
    assertThat(text).containsOnlyOnce(original);
    return writeText(directory, text.replace(original, replacement));
  }
}
