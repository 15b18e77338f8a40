package dev.catchup.testbed.checker.recording;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import dev.catchup.testbed.checker.RunSpec;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReplyParserTest {
  private static final String FINDING =
      """
      {"view": "search", "shard": 1, "id": "f-1", "kind": "absent", "from_position": 7,
       "to_position": 7, "record_count": 1, "first_key": "k", "notes": [{"text": "]"}]}
      """;

  private final ReplyParser parser =
      new ReplyParser(
          new RunSpec(
              Path.of("unused"),
              Path.of("unused"),
              "unused",
              "unused",
              2,
              null,
              List.of(new RunSpec.View("search", true)),
              List.of(),
              List.of(),
              3,
              2,
              0),
          new WallClockOrigin(0, 0));

  @Test
  void readsTheArrayBetweenOtherPropertiesAndSharesEqualFindings() {
    String body =
        "{\"summary\": {\"findings\": []}, \"findings\": [%s, %s], \"throttles\": [{}]}\n"
            .formatted(FINDING, FINDING);

    List<Finding> findings = parseFindings(body).get(1);

    assertThat(findings).hasSize(2).containsOnly(new Finding("f-1", "absent", 7, 7, 1, "k"));
    assertThat(findings.getFirst()).isSameAs(findings.getLast());
  }

  /** Each would otherwise read as a list without findings. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{}",
        "[]",
        "{\"findings\": null}",
        "{\"findings\": [",
        "{\"findings\": []",
        "{\"findings\": []} {}"
      })
  void refusesAnIncompleteReply(String body) {
    assertThatRuntimeException().isThrownBy(() -> parseFindings(body));
  }

  private Map<Integer, List<Finding>> parseFindings(String body) {
    return parser.parseFindings(new ByteArrayInputStream(body.getBytes(UTF_8)));
  }
}
