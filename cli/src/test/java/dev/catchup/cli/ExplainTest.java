package dev.catchup.cli;

import static dev.catchup.cli.InProcessCluster.ARCHIVED_DOCUMENT;
import static dev.catchup.cli.InProcessCluster.DOCUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.config.ShardSet;
import dev.catchup.config.WatermarkMode;
import dev.catchup.projection.FieldDeclaration;
import dev.catchup.projection.Projection;
import dev.catchup.spi.FieldType;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class ExplainTest extends ClusterTestBase {
  @Test
  void explainsNoLostRecordAsLateWithANewGapTable() throws IOException {
    // No copy has a watermark for the added shard.
    int shard = cluster.shardCount++;
    cluster.gapTimeout = Duration.ofSeconds(1);
    cluster.source.appendEntry(shard, "lost-1", DOCUMENT);
    cluster.source.appendEntry(shard, "lost-2", DOCUMENT);
    cluster.startNodes();
    cluster.waitForOutput("record_overdue", "status", "--view=replica", "--json");
    cluster.source.appendEntry(shard, "late", DOCUMENT);

    cluster.waitForCommand(
        result -> result.output().matches("(?s).*Behind by [2-9].*"),
        "explain",
        "--key=late",
        "--view=replica");

    assertThat(cluster.runCommand("explain", "--key=lost-2", "--view=replica").exitCode())
        .isEqualTo(3);
    cluster.waitForOutput("late or lost", "explain", "--key=lost-2", "--view=replica");
  }

  @Test
  void tellsEveryStateOfKeyWithoutShard() throws IOException {
    cluster.replicateWrite(1, "archived", ARCHIVED_DOCUMENT);
    cluster.replicateWrite(1, "deleted", DOCUMENT);
    cluster.replicateWrite(1, "deleted", null);
    cluster.skipWrite(1, "skipped");
    cluster.replicateWrite(1, "stale", ARCHIVED_DOCUMENT);
    cluster.skipWrite(1, "stale");
    cluster.replica.putRecord(1, "corrupt", "{}", cluster.replicateWrite(1, "corrupt", DOCUMENT));
    cluster.replica.putRecord(2, "uncommitted", DOCUMENT, 0);
    cluster.source.appendEntry(0, "late", DOCUMENT);
    cluster.startNodes();
    cluster.waitForFirstAudits();
    cluster.waitForCommand(result -> result.output().split("f-").length == 5, "findings", "list");
    cluster.waitForCommand(result -> result.exitCode() != 3, "status", "--view=listing");
    cluster.waitForCommand(
        result -> result.exitCode() != 3, "status", "--view=replica", "--shard=0");

    assertStates("--key=first-1", 0, "present", "present");
    assertStates("--key=archived", 0, "present", "filtered_out");
    assertStates("--key=deleted", 0, "deleted", "deleted");
    assertStates("--key=unheard-of", 3, "never_committed", "never_committed");
    assertStates("--key=late", 1, "behind", "behind");
    assertStates("--key=skipped", 2, "skipped", "present");
    assertStates("--key=stale", 2, "stale", "present");
    assertStates("--key=corrupt", 2, "corrupt", "present");
    assertStates("--key=uncommitted", 2, "left_over", "never_committed");
    assertStates("--key=SKIPPED", 2, "skipped", "present");
    assertStates("--key=SKIPPED --shard=1", 2, "skipped", "present");
    assertStates("--shard=1 --position=0/4", 2, "skipped", "present");
    assertThat(cluster.runCommand("explain", "--key=a,b"))
        .matches(result -> result.exitCode() == 3 && result.errorOutput().contains("one column"));
    assertStates("--key-hex=6c617465", 1, "behind", "behind");
    assertStates("--shard=1 --position=4", 2, "skipped", "present");
    assertStates("--shard=1 --position=2", 0, "deleted", "deleted");
    assertStates("--shard=1 --position=99", 3, "never_committed", "never_committed");
    assertStates("--key=skipped --view=listing", 0, "present");
    assertThat(cluster.runCommand("explain", "--key=skipped").output())
        .contains(
            "Key 'skipped'. Last written at position 4 of shard 1.",
            "Skipped at position 4",
            "Confirmed as finding f-")
        .doesNotContain("confidential");
  }

  @Test
  void namesFieldsThatDifferAndThoseNotCompared() throws IOException {
    cluster.listingProjection =
        new Projection(null, null, List.of(new FieldDeclaration("body", FieldType.STRING)));
    String damaged = "{\"body\": \"damaged\", \"added\": 1}";
    long position = cluster.replicateWrite(0, "wrong", DOCUMENT);
    cluster.replica.putRecord(0, "wrong", damaged, position);
    cluster.startNodes();
    cluster.waitForFirstAudits();
    cluster.waitForOutput("f-1", "findings", "list");
    cluster.waitForCommand(result -> result.exitCode() == 0, "status", "--view=listing");
    String expectedText =
        "Differing fields: added (only in the copy), archived (absent from the copy), body.";

    assertThat(cluster.runCommand("explain", "--key=wrong").output())
        .contains(expectedText, "Present and correct. Compared: body. Not compared: archived.")
        .doesNotContain("confidential", "damaged");
    assertThat(cluster.runCommand("findings", "show", "f-1").output())
        .contains("Key 'wrong'. " + expectedText);

    cluster.listing.putRecord(0, "wrong", "{\"body\": \"confidential\", \"tags\": []}", position);
    cluster.waitForOutput(
        "Compared: body. Not compared: archived, tags.", "explain", "--key=wrong");

    cluster.listing.putRecord(0, "wrong", damaged, position);
    cluster.waitForOutput(
        "Differing fields: body. Not compared: added, archived.", "explain", "--key=wrong");
    JsonNode response = parseJson(cluster.runCommand("explain", "--key=wrong", "--json").output());
    assertThat(response.at("/records/0/views/1/fields/differing"))
        .isEqualTo(parseJson("[{\"name\": \"body\", \"difference\": \"value\"}]"));
  }

  @Test
  void omitsRecordsOfShardsOutsideTheSelectedView() throws IOException {
    cluster.listingShards = ShardSet.of(0);
    for (int shard = 0; shard < cluster.shardCount; shard++) {
      cluster.replicateWrite(shard, "5", DOCUMENT);
    }
    cluster.startNodes();
    cluster.waitUntilCaughtUp();

    CommandResult result =
        cluster.waitForCommand(
            each -> each.exitCode() == 0, "explain", "--key=5", "--view=listing", "--json");

    assertThat(parseJson(result.output()).get("records")).hasSize(1);
    assertThat(
            parseJson(cluster.runCommand("explain", "--key=5", "--json").output()).get("records"))
        .hasSize(cluster.shardCount);
  }

  @Test
  void answersUnknownWhileLinkIsDown() throws IOException {
    cluster.startNodes();
    cluster.waitUntilCaughtUp();

    cluster.replica.isUnreadable = true;
    cluster.waitForOutput("copy_unreadable", "status");
    assertStates("--key=first-0", 3, "unknown", "present");
    assertStates("--key=unheard-of", 3, "unknown", "never_committed");
    assertThat(cluster.runCommand("explain", "--key=first-0").output())
        .containsPattern("Unknown for .* s: .*permission denied");
    assertThat(
            cluster
                .runCommand(
                    "wait", "--view=replica", "--shard=0", "--position=0", "--timeout=200ms")
                .exitCode())
        .isEqualTo(3);

    cluster.stopNodes("source-0");
    cluster.waitForCommand(
        result -> result.exitCode() == 0, "explain", "--key=first-0", "--view=listing");
    cluster.waitForOutput("No such record", "explain", "--key=unheard-of", "--view=listing");
    assertStates("--key=unheard-of --view=listing", 3, "never_committed");

    cluster.source.isUnreachable = true;
    cluster.waitForOutput("source_unreachable", "status");
    assertStates("--key=unheard-of", 3, "unknown", "unknown");
    assertStates("--key=first-0", 3, "unknown", "unknown");
  }

  @ParameterizedTest
  @ValueSource(strings = {"source-0", "source-1"})
  void neverDeniesLeftOverRecordAfterItsSourceAgentStops(String agentName) throws IOException {
    cluster.watermarkMode = WatermarkMode.MAX_APPLIED;
    cluster.startNodes();
    cluster.waitUntilCaughtUp();
    // A recent write keeps the gap unconfirmed, so that no finding names the key.
    cluster.replica.putRecord(0, "uncommitted", DOCUMENT, cluster.replicateWrite(0, "a", DOCUMENT));
    cluster.waitForOutput("left_over", "explain", "--key=uncommitted", "--json");

    cluster.stopNodes(agentName);

    assertThat(cluster.runCommand("explain", "--key=uncommitted", "--view=replica").output())
        .doesNotContain("No such record");
  }

  @Test
  void neverCallsTruncatedAnswerCaughtUp() throws IOException {
    cluster.shardCount = 102;
    for (int shard = 0; shard < cluster.shardCount; shard++) {
      cluster.replicateWrite(shard, "intact", DOCUMENT);
      cluster.replicateWrite(shard, "lost", ARCHIVED_DOCUMENT);
    }
    cluster.skipWrite(101, "lost");
    cluster.startNodes();
    cluster.waitForFirstAudits();
    cluster.waitForOutput("f-1", "findings", "list");
    cluster.waitForCommand(result -> result.exitCode() == 0, "status", "--view=listing");

    assertThat(cluster.runCommand("explain", "--key=lost").exitCode()).isEqualTo(2);
    assertThat(cluster.runCommand("explain", "--key=intact", "--view=listing"))
        .matches(result -> result.exitCode() == 3 && result.output().contains("Further records"));
  }

  @Test
  void reportsPendingWriteThatOnlyTheAuditingAgentHasRead() throws IOException {
    cluster.startNodes();
    cluster.waitUntilCaughtUp();
    String[] statusCommand = {"status", "--view=replica", "--shard=0", "--json"};
    String agentName =
        parseJson(cluster.runCommand(statusCommand).output())
            .at("/verdicts/0/source/agent")
            .asString();
    cluster.source.stalledReaderNames.add(agentName.equals("source-0") ? "source-1" : "source-0");
    cluster.source.appendEntry(0, "first-0", ARCHIVED_DOCUMENT);
    cluster.waitForCommand(
        result -> parseJson(result.output()).at("/verdicts/0/lag_entries").asInt(0) == 1,
        statusCommand);

    // Either agent may answer a search first.
    for (int attempt = 0; attempt < 30; attempt++) {
      assertThat(cluster.runCommand("explain", "--key=first-0", "--view=replica").exitCode())
          .isNotZero();
    }
  }

  @Test
  void tellsUnconfirmedGapFromFinding() throws IOException {
    cluster.watermarkMode = WatermarkMode.MAX_APPLIED;
    cluster.startNodes();
    cluster.waitUntilCaughtUp();
    cluster.skipWrite(0, "slow");

    cluster.waitForOutput("Not confirmed yet", "explain", "--key=slow");
    cluster.waitForOutput(" min, no entry of this view arrived late.", "explain", "--key=slow");

    assertStates("--key=slow --view=replica", 3, "skipped");
    assertStates("--key=first-0 --view=replica", 0, "present");
  }

  @Test
  void explainsPositionsThatLeftHistory() throws IOException {
    cluster.historyRetention = Duration.ofMillis(1);
    cluster.replicateWrite(0, "first-0", DOCUMENT.replace("confidential", "second"));
    cluster.replicateWrite(0, "last", DOCUMENT);
    cluster.startNodes();
    cluster.waitUntilCaughtUp();

    cluster.waitForOutput("superseded", "explain", "--shard=0", "--position=0", "--json");
    cluster.replica.deleteRecord(0, "first-0");

    assertThat(cluster.waitForOutput("Confirmed", "explain", "--shard=0", "--position=1").output())
        .contains("Key 'first-0'", "Skipped at position 1");
  }

  @Test
  void waitsUntilPositionIsVerified() throws Exception {
    long position = cluster.source.appendEntry(0, "late", DOCUMENT);
    cluster.skipWrite(1, "skipped");
    cluster.startNodes();
    cluster.waitForFirstAudits();
    cluster.waitForOutput("skipped", "findings", "list");
    cluster.waitForOutput("Verified to", "status", "--view=replica", "--shard=0");
    // An UNKNOWN verdict states its verified position too.
    cluster.waitForCommand(
        result -> result.exitCode() != 3, "status", "--view=replica", "--shard=0");

    assertThat(runWait(0, position, "200ms")).isEqualTo(1);
    assertThat(runWait(1, 0, "30s")).isZero();
    assertThat(runWait(1, 1, "200ms")).isEqualTo(2);
    CompletableFuture<Integer> exitCode =
        CompletableFuture.supplyAsync(() -> runWait(0, position, "1m"));
    cluster.replica.putRecord(0, "late", DOCUMENT, position);
    cluster.replica.setWatermark(0, position);
    assertThat(exitCode.get()).isZero();
  }

  @Test
  void waitsUntilHeadIsVerified() throws IOException {
    cluster.startNodes();
    cluster.waitUntilCaughtUp();
    long position = cluster.source.appendEntry(0, "late", DOCUMENT);

    // The verdict that preceded the write is still CAUGHT_UP.
    assertThat(cluster.runCommand("wait", "--head", "--view=replica", "--timeout=1s").exitCode())
        .isEqualTo(1);

    cluster.replica.putRecord(0, "late", DOCUMENT, position);
    cluster.replica.setWatermark(0, position);
    CommandResult result = cluster.runCommand("wait", "--head", "--view=replica", "--timeout=1m");
    assertThat(result.exitCode()).isZero();
    assertThat(result.output()).startsWith("Verified through the head");
  }

  private int runWait(int shard, long position, String timeout) {
    return cluster
        .runCommand(
            "wait",
            "--view=replica",
            "--shard=" + shard,
            "--position=" + position,
            "--timeout=" + timeout)
        .exitCode();
  }

  private void assertStates(String options, int expectedExitCode, String... expectedStates) {
    CommandResult result = cluster.runCommand(("explain --json " + options).split(" "));
    assertThat(parseJson(result.output()).findValuesAsString("state"))
        .as("%s: %s", options, result)
        .containsExactly(expectedStates);
    assertThat(result.exitCode()).as(options).isEqualTo(expectedExitCode);
  }

  @Test
  void explainsAnyLegalKey() throws IOException {
    List<String> keys = List.of("a/../b", "..", "../x", "a\u0001b", "\u00e9".repeat(800), "");
    keys.forEach(key -> cluster.replicateWrite(0, key, InProcessCluster.DOCUMENT));
    cluster.startNodes();
    cluster.waitUntilCaughtUp();

    for (String key : keys) {
      CommandResult result = cluster.runCommand("explain", "--key", key);
      assertThat(result.output()).as(result.errorOutput()).contains("Present and correct");
    }
  }

  @Test
  void reportsLeftOverRecordOfKeyThatAnotherShardHas() throws IOException {
    cluster.replica.putRecord(1, "first-0", DOCUMENT, 0);
    cluster.startNodes();
    cluster.waitForFirstAudits();
    cluster.waitForOutput("f-1", "findings", "list");
    cluster.waitForCommand(result -> result.exitCode() == 2, "explain", "--key=first-0");

    // Either agent may answer a search first.
    for (int attempt = 0; attempt < 30; attempt++) {
      assertStates("--key=first-0 --view=replica", 2, "present", "left_over");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void reportsFindingThatOutlivedItsAuditSession(int leftOverCount) throws IOException {
    for (int index = 0; index < leftOverCount; index++) {
      cluster.replicateWrite(0, "key-" + index, DOCUMENT);
      cluster.replica.putRecord(1, "key-" + index, DOCUMENT, 0);
    }
    cluster.startNodes();
    cluster.waitForFirstAudits();
    cluster.waitForOutput("f-1", "findings", "list");
    cluster.stopNodes("replica", "source-0", "source-1");
    cluster.startNode("source-0");
    cluster.startNode("source-1");
    cluster.waitForCommand(
        result -> result.exitCode() == 0, "explain", "--key=key-0", "--view=listing");

    for (int index = 0; index < leftOverCount; index++) {
      CommandResult result =
          cluster.runCommand("explain", "--key=key-" + index, "--view=replica", "--json");
      JsonNode records = parseJson(result.output()).path("records");
      // Only a record that a finding names has a source state and a shard.
      assertThat(records.findValuesAsString("source_state"))
          .containsExactly(
              "live",
              records.at("/1/views/0").hasNonNull("finding_id") ? "never_committed" : "unknown");
      assertThat(result.exitCode()).isEqualTo(3);
    }
  }

  @Test
  void searchesConvertedKeyAlsoIfAnotherShardHasTypedText() throws IOException {
    cluster.source.caseSensitiveShard = 0;
    cluster.replicateWrite(0, "LOST", DOCUMENT);
    cluster.skipWrite(1, "lost");
    cluster.startNodes();
    cluster.waitForFirstAudits();
    cluster.waitForCommand(result -> result.exitCode() == 2, "explain", "--key=lost");
    cluster.waitForCommand(result -> result.exitCode() == 0, "explain", "--key=LOST", "--shard=0");

    assertStates("--key=LOST --view=replica", 2, "skipped", "present");

    cluster.source.failsNormalization = true;
    assertStates("--key=LOST --view=replica", 3, "unknown", "present");
    assertThat(cluster.runCommand("explain", "--key=Lost").output())
        .contains("could not be converted", "too many connections")
        .doesNotContain("No such record");
  }
}
