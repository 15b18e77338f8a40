package dev.catchup.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.config.FakeConnectors.FilesCopy;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WatermarkSourceOptionTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          null     | manifest
          null     | {connector: manifest}
          manifest | null
          """)
  void passesEveryFormToTheCopyConnector(String inOptions, String besideOptions)
      throws IOException {
    assertThat(loadCopy(inOptions, besideOptions).watermarkSource()).contains("manifest");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          null                  | manifests                              | did you mean 'manifest'
          null                  | {connector: manifest, options: {a: b}} | has no options
          manifest              | manifest                               | already sets
          {connector: manifest} | null                                   | beside 'options'
          """)
  void refusesOtherForms(String inOptions, String besideOptions, String expectedMessage) {
    assertThatThrownBy(() -> loadCopy(inOptions, besideOptions))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  private FilesCopy loadCopy(String inOptions, String besideOptions) throws IOException {
    Path file =
        SampleConfig.writeVariant(
            directory,
            "options: {path: stores/replica}",
            "options: {path: a, watermark_source: %s}\n        watermark_source: %s"
                .formatted(inOptions, besideOptions));
    return (FilesCopy)
        ConfigLoader.load(file).findAgent("copy-0").orElseThrow().copies().getLast().copy();
  }
}
