package dev.catchup.connector.opensearch.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The tests' Elasticsearch has no inference module, so these documents follow its manual. */
class SemanticTextTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"s": {"text": "a", "inference": {"chunks": []}}}    | {"s": "a"}
          {"o": {"s": {"text": ["a", "b"], "inference": {}}}}  | {"o": {"s": ["a", "b"]}}
          {"title": "a", "s": {"inference": {}}}               | {"title": "a"}
          {"s": "a"}                                           | {"s": "a"}
          {"other": {"text": "a", "inference": {}}}            | {"other": {"text": "a", "inference": {}}}
          """)
  void restoresWrittenDocument(String stored, String expected) {
    JsonNode source = JsonMapper.shared().readTree(stored);

    new SemanticText(Set.of("s", "o.s")).restoreValues(source);

    assertThat(source).isEqualTo(JsonMapper.shared().readTree(expected));
  }
}
