package dev.catchup.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A source with several servers, and lists that are repeated over an inventory. */
class FleetConfigTest {
  private static final String CLUSTER =
      """
      cluster: fleet
      inventory: hosts.yaml
      source:
        connector: tables
        shards: 8
        options:
          table: {0-3: "s{shard:3}.documents", 4-7: "s{index:3}.acl"}
        servers:
          - {for_each: databases, name: "{databases.name}", shards: "{databases.shards}", options: {url: "//{databases.hosts}/"}}
      views: {search: {shards: 0-3}}
      agents:
        - for_each: hosts
          name: "{hosts.name}"
          address: "127.0.0.1:{hosts.port}"
          source: true
          copies:
            - for_each: hosts.shards
              view: search
              shards: "{hosts.shards}"
              connector: files
              health_url: http://127.0.0.1/
              options: {path: "/data/{hosts.name}/{hosts.shards}/{key}"}
      """;

  private static final String INVENTORY =
      """
      databases:
        - {name: east, shards: "0-1,4-5", hosts: [a, b]}
        - {name: west, shards: [2-3, 6-7], hosts: c}
      hosts:
        - {name: one, port: 8001, shards: "0,2-3"}
        - {name: two, port: 8002, shards: 1}
      """;

  @TempDir Path directory;

  @Test
  void givesEachServerItsOptionsAndTables() throws IOException {
    assertThat(loadConfig(CLUSTER, INVENTORY).source().servers())
        .extracting(SourceServer::source)
        .containsExactly(
            new FakeConnectors.TableSource(
                "//a,b/",
                Map.of(0, "s000.documents", 1, "s001.documents", 4, "s000.acl", 5, "s001.acl")),
            new FakeConnectors.TableSource(
                "//c/",
                Map.of(2, "s002.documents", 3, "s003.documents", 6, "s002.acl", 7, "s003.acl")));
  }

  @Test
  void repeatsAgentsByHostAndCopiesByShard() throws IOException {
    List<AgentConfig> agents = loadConfig(CLUSTER, INVENTORY).agents();

    assertThat(agents).extracting(agent -> agent.address().port()).containsExactly(8001, 8002);
    assertThat(agents.stream().flatMap(agent -> agent.copies().stream()))
        .map(copy -> copy.shards() + " " + ((FakeConnectors.FilesCopy) copy.copy()).path())
        .containsExactly(
            "0 /data/one/0/{key}",
            "2 /data/one/2/{key}",
            "3 /data/one/3/{key}",
            "1 /data/two/1/{key}");
  }

  @Test
  void keepsSignaturesOfOtherServersWhenOneIsAdded() throws IOException {
    SourceConfig before = loadConfig(CLUSTER, INVENTORY).source();
    SourceConfig after =
        loadConfig(
                CLUSTER.replace("shards: 8", "shards: 9").replace("4-7:", "4-8:"),
                INVENTORY.replace("hosts: c}", "hosts: c}\n  - {name: north, shards: 8, hosts: d}"))
            .source();

    assertThat(after.signature()).isEqualTo(before.signature());
    assertThat(after.servers())
        .extracting(SourceServer::signature)
        .doesNotHaveDuplicates()
        .startsWith(before.servers().get(0).signature(), before.servers().get(1).signature());
  }

  @Test
  void acceptsOneWatermarkOnlyForShardsOfOneServer() throws IOException {
    String cluster =
        CLUSTER.substring(0, CLUSTER.indexOf("agents:"))
            + "copies: [{view: search, shards: 0-1, connector: files, health_url: 'http://127.0.0.1/',"
            + " options: {path: shared}, watermark_source: manifest}]";

    assertThat(loadConfig(cluster, INVENTORY).agents()).hasSize(1);
    assertThatThrownBy(() -> loadConfig(cluster.replace("shards: 0-1", "shards: 1-2"), INVENTORY))
        .hasMessageContaining("shards 1-2 are not in one log");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          [2-3, 6-7]              | [2-3, 6]              | cluster.yaml:8: source.servers: no server has shards 7
          [2-3, 6-7]              | [1-3, 6-7]            | source.servers[0](hosts.yaml:3).shards: shards 1 already belong to another server
          name: west              | name: east            | another server is named 'east'
          4-7:                    | 4-6:                  | source.options.table: expected a value for shard 7
          4-7:                    | 3-7:                  | shard 3 is listed twice
          connector: tables       | connector: log        | connector 'log' finds its servers itself
          for_each: databases     | for_each: database    | unknown group 'database'; did you mean 'databases'?
          port: 8002              | prot: 8002            | cluster.yaml:14: agents[0](hosts.yaml:6).address: unknown attribute 'port'
          {hosts.port}            | {host.port}           | unknown group 'host'
          {hosts.port}            | {databases.name}      | needs an enclosing 'for_each: databases'
          name: "{hosts.name}"    | name: {hosts.name}    | quote a value that starts with '{'
          shards: 1}              | shards: 2}            | shards 2 of view 'search' already belong to agent 'one'
          shards: 1}              | shards: first}        | hosts.yaml:6: hosts[1].shards: expected shard numbers
          inventory: hosts.yaml   | inventory: other.yaml | other.yaml: cannot read the file: no such file
          inventory: hosts.yaml   | x-inventory: none     | the file has no 'inventory'
          """)
  void refusesMistake(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(
            () ->
                loadConfig(
                    CLUSTER.replace(original, replacement),
                    INVENTORY.replace(original, replacement)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void reloadsWhenOnlyTheInventoryChanges() throws IOException {
    loadConfig(CLUSTER, INVENTORY);
    List<ClusterConfig> configs = new ArrayList<>();
    List<ConfigStatus> statuses = new ArrayList<>();
    try (ConfigWatcher watcher = new ConfigWatcher(directory.resolve("cluster.yaml"), _ -> true)) {
      watcher.reportStatusTo(statuses::add);
      for (String inventory : List.of("[invalid", INVENTORY.replace("name: two", "name: three"))) {
        Files.writeString(directory.resolve("hosts.yaml"), inventory);
        // The name is part of a copy's path, so the reload is delayed.
        IntStream.range(0, ConfigWatcher.REMOVAL_POLL_COUNT + 4)
            .forEach(_ -> watcher.pollFile(configs::add));
      }
    }

    assertThat(configs).singleElement().matches(config -> config.findAgent("three").isPresent());
    assertThat(statuses).hasSize(3);
    assertThat(statuses.getLast().digest()).isNotEqualTo(statuses.getFirst().digest());
  }

  private ClusterConfig loadConfig(String cluster, String inventory) throws IOException {
    Files.writeString(directory.resolve("hosts.yaml"), inventory);
    return ConfigLoader.load(SampleConfig.writeText(directory, cluster));
  }
}
