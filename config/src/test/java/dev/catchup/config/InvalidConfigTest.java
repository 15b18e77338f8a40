package dev.catchup.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.catchup.config.yaml.YamlFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.assertj.core.api.ThrowableAssertAlternative;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class InvalidConfigTest {
  @TempDir Path directory;

  @ParameterizedTest(name = "{1}")
  @CsvFileSource(resources = "/invalid-configs.csv", delimiter = '|', quoteCharacter = '`')
  void reportsFileLineAndCause(
      String original, String replacement, int expectedLine, String expectedCause)
      throws IOException {
    Path file =
        SampleConfig.writeVariant(
            directory, original.translateEscapes(), replacement.translateEscapes());

    assertRejected(file)
        .withMessageStartingWith(file + ":" + expectedLine + ": ")
        .withMessageContaining(expectedCause);
  }

  @Test
  void rejectsAbsentFile() {
    Path file = directory.resolve("absent.yaml");

    assertRejected(file).withMessage(file + ": cannot read the file: no such file");
  }

  @Test
  void rejectsEmptyFile() throws IOException {
    assertRejected(SampleConfig.writeText(directory, "# comment\n"))
        .withMessageEndingWith(":1: the file is empty");
  }

  @Test
  void rejectsSecondDocument() throws IOException {
    assertRejected(SampleConfig.writeText(directory, "cluster: a\n---\ncluster: b\n"))
        .withMessageContaining(":2: invalid YAML");
  }

  @Test
  void rejectsLatin1() throws IOException {
    Path file = Files.writeString(directory.resolve("a.yaml"), "a: b\n# Zürich\n", ISO_8859_1);

    assertRejected(file).withMessageEndingWith(":2: invalid encoding; save the file as UTF-8");
  }

  @Test
  void rejectsFileAboveSizeLimit() throws IOException {
    assertRejected(SampleConfig.writeText(directory, "#".repeat(YamlFile.MAX_BYTE_COUNT + 1)))
        .withMessageEndingWith("exceeds 16 MiB");
  }

  @Test
  void rejectsDeepNesting() throws IOException {
    assertRejected(SampleConfig.writeText(directory, "- ".repeat(200_000)))
        .withMessageEndingWith("the nesting is too deep");
  }

  private static ThrowableAssertAlternative<ConfigException> assertRejected(Path file) {
    return assertThatExceptionOfType(ConfigException.class)
        .isThrownBy(() -> ConfigLoader.load(file));
  }
}
