package dev.catchup.connector.lucene;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reads indexes that earlier releases of Lucene write, each in a process of its own. */
class OlderVersionTest extends IndexTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"9.12.3", "10.3.2"})
  void readsAndScrubsIndexOfOlderRelease(String version) throws Exception {
    assertRowsOfRelease(version, "text");
  }

  @Test
  @ExpectedToFail(value = "indexes-14", withExceptions = AssertionError.class)
  void readsEmojiThatLucene90SplitsFromItsSkinTone() throws Exception {
    assertRowsOfRelease("9.0.0", Character.toString(0x1F91D) + Character.toString(0x1F3FD));
  }

  private void assertRowsOfRelease(String version, String word) throws Exception {
    openIndex(_ -> {});
    index.getWriter().rollback();
    IOUtils.rm(directory.resolve("index"));
    Process writer =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                "target/older-releases/lucene-core-" + version + ".jar",
                "src/test/resources/WriteIndex.java",
                directory.resolve("index").toString(),
                Files.writeString(directory.resolve("word"), word).toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(writer.getInputStream().readAllBytes(), UTF_8);
    assertThat(writer.waitFor()).as(output).isZero();

    follower.readChanges();
    follower.completeScrubPass();

    assertThat(readRows())
        .containsExactlyInAnyOrder(projectRow(0, 0, word + " 0"), projectRow(2, 2, word + " 2"));
  }
}
