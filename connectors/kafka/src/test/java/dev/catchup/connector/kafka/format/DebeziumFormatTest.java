package dev.catchup.connector.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.kafka.KafkaSourceConnector;
import dev.catchup.spi.InvalidOptionException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DebeziumFormatTest {
  @Test
  void keepsTheShardsOfDebeziumTopicOnTheSameAgents() {
    KafkaSourceConnector connector = new KafkaSourceConnector();
    assertThat(connector.hasCrossShardEntries(new MapOptions(Map.of("format", "debezium"))))
        .isTrue();
    assertThat(connector.hasCrossShardEntries(new MapOptions(Map.of()))).isFalse();
  }

  /** An expected change is {@code key=document}, with no document if it is undecodable. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"id":7}      | {"op":"c","before":null,"after":{"id":7}}  | 7={"id":7}
          {"id":"a b"}  | {"op":"r","after":{"n":0.10000000000000000001}} | a b={"n":0.10000000000000000001}
          {"a":1,"b":2} | {"op":"u","before":{"n":1},"after":{"n":2}} | {"a":1,"b":2}={"n":2}
          plain         | {"op":"c","after":{}}                      | plain={}
          "text"        | {"op":"c","after":{}}                      | text={}
          {"schema":{},"payload":{"id":7}} | {"schema":{},"payload":{"op":"c","after":{}}} | 7={}
          {"id":7}      | {"op":"d","before":{"id":7},"after":null}  | 7=null
          {"id":7}      |                                            | 7=null
          {"id":7}      | {"schema":null,"payload":null}             | 7=null
                        | {"op":"t"}                                 | truncation
                        | {"op":"c","after":{}}                      | <kafka record without a key>=
          {"id":7}      | {"id":7}                                   | 7=
          {"id":7}      | {"op":"c","after":null}                    | 7=
          {"id":7}      | {"op":                                     | 7=
          """)
  void decodesEvent(String key, String value, String expectedChange) {
    assertThat(describeChange(Map.of(), key, value)).isEqualTo(expectedChange);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"__debezium_unavailable_value\"",
        "[\"__debezium_unavailable_value\"]",
        "\"X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==\"",
        "\"{\\\"__debezium_unavailable_value\\\":\\\"__debezium_unavailable_value\\\"}\""
      })
  void rejectsToastPlaceholderUnlessItsColumnIsExcluded(String placeholder) {
    String event = "{\"op\":\"u\",\"after\":{\"id\":7,\"body\":" + placeholder + "}}";
    assertThat(describeChange(Map.of(), "7", event)).isEqualTo("7=");
    assertThat(describeChange(Map.of("excluded_columns", List.of("body")), "7", event))
        .isEqualTo("7={\"id\":7}");
  }

  @Test
  void appliesKeyTemplate() {
    Map<String, Object> options = Map.of("key_template", "{tenant}/{id}");
    assertThat(describeChange(options, "{\"id\":7,\"tenant\":\"$a\"}", null))
        .isEqualTo("$a/7=null");
    assertThat(describeChange(options, "{\"id\":7}", null)).isEqualTo("{\"id\":7}=");
    assertThatThrownBy(() -> describeChange(Map.of("key_template", "id"), "7", null))
        .isInstanceOf(InvalidOptionException.class);
  }

  private static String describeChange(Map<String, Object> options, String key, String value) {
    Map<String, Object> allOptions = new HashMap<>(options);
    allOptions.put("format", "debezium");
    Change change =
        RecordFormat.parseOptions(new MapOptions(allOptions))
            .decodeRecord(
                key == null ? null : key.getBytes(UTF_8),
                value == null ? null : value.getBytes(UTF_8));
    String document = change.document == null ? null : new String(change.document, UTF_8);
    return change.isTruncation() ? "truncation" : new String(change.key, UTF_8) + "=" + document;
  }
}
