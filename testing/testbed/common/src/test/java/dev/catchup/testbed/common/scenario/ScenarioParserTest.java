package dev.catchup.testbed.common.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.testbed.common.copyhost.ApplierSettings;
import dev.catchup.testbed.common.copyhost.ApplierSettings.WatermarkMode;
import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.common.events.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioParserTest {
  private static final String HEADER =
      """
      duration: 30s
      topology: {shards: 8, copy_hosts: 2}
      workload: {writes_per_second: 100}
      """;

  @Test
  void parsesEveryScenarioInTheRepository() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../../scenarios"))) {
      assertThat(files.filter(Files::isRegularFile).map(ScenarioParser::parseFile)).isNotEmpty();
    }
  }

  @Test
  void ignoresByteOrderMarkAndCrlf() {
    assertThat(parseScenario("\uFEFF" + HEADER.replace("\n", "\r\n")))
        .isEqualTo(parseScenario(HEADER));
  }

  @Test
  void inheritsApplierFieldsFromDefault() {
    Scenario scenario =
        parseScenario(
            HEADER + "appliers: {listing: {watermark: max_applied}, default: {workers: 2}}");

    assertThat(scenario.getApplierSettings(View.LISTING))
        .isEqualTo(new ApplierSettings(2, WatermarkMode.MAX_APPLIED, false, Duration.ofSeconds(1)));
    assertThat(scenario.getApplierSettings(View.SEARCH).watermark())
        .isEqualTo(WatermarkMode.CONTIGUOUS);
  }

  @Test
  void parsesFaultParameters() {
    List<Fault> faults =
        parseScenario(
                HEADER
                    + """
        faults:
          - {at: 1.5s, kind: skip_key, view: replica-b, shard: [1, 7], repeat: {every: 150ms, times: 4}}
          - {at: 2s, kind: skew_clock, target: "copy_host:1", offset: -2h}
        """)
            .faults();

    assertThat(faults.get(0).at()).isEqualTo(Duration.ofMillis(1500));
    assertThat(faults.get(0).shards()).isEqualTo(new ShardSelector.Listed(List.of(1, 7)));
    assertThat(faults.get(0).repeat()).isEqualTo(new Fault.Repeat(Duration.ofMillis(150), 4));
    assertThat(faults.get(1).offset()).isEqualTo(Duration.ofHours(-2));
    assertThat(faults.get(1).target())
        .isEqualTo(new Target.Single(new Node(Node.Role.COPY_HOST, 1)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {at: 1s, kind: explode}                                        | 'explode' is not one of
      {at: 1s, kind: kill, target: "source:0", view: search}         | unknown field 'view'
      {at: 1s, kind: skip_entry, view: search}                       | missing field 'shard'
      {at: 1s, kind: skip_entry, view: search, shard: 8}             | from 0 to 7, found 8
      {at: 1s, kind: skip_entry, view: other, shard: 0}              | view=other
      {at: 1s, kind: kill, target: "copy_host:2"}                    | no node 'copy_host:2'
      {at: 1, kind: kill, target: "source:0"}                        | '1' is not a duration
      {at: 1s, at: 2s, kind: kill, target: "source:0"}               | duplicate field 'at'
      {at: 90s, kind: kill, target: "source:0"}                      | the run ends at 90s
      {at: 1s, kind: flip_stored_bit, shard: 0}                      | exactly one of
      {at: 1s, kind: move_shard, view: search, shard: 0, target: "monitor:0"} | must be a copy_host
      {at: 1s, kind: ]}                                              | invalid YAML
      {at:\u00A01s, kind: repair}                                    | no-break space
      """)
  void reportsFileLineAndCause(String fault, String expectedCause) {
    assertThatThrownBy(() -> parseScenario(HEADER + "faults:\n  - " + fault))
        .isInstanceOf(ScenarioException.class)
        .hasMessageStartingWith("test.yaml:5: ")
        .hasMessageContaining(expectedCause);
  }

  private static Scenario parseScenario(String text) {
    return ScenarioParser.parseText("test.yaml", text);
  }
}
