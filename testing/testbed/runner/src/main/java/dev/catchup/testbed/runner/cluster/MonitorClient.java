package dev.catchup.testbed.runner.cluster;

import dev.catchup.testbed.common.MonitorAccess;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.scenario.Names;
import dev.catchup.testbed.runner.support.Concurrency;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** Reads the public API of the monitors, for start-up, leader faults and the demo. */
public record MonitorClient(List<URI> monitorUrls, MonitorAccess access, HttpClient httpClient) {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

  /** Returns the response body, or a missing node if the monitor gave no successful response. */
  public JsonNode fetchJson(int monitorIndex, String path) throws InterruptedException {
    HttpRequest request =
        access
            .createRequest(monitorUrls.get(monitorIndex).resolve(path))
            .timeout(REQUEST_TIMEOUT)
            .build();
    try {
      HttpResponse<byte[]> response =
          httpClient.send(request, HttpResponse.BodyHandlers.ofByteArray());
      return response.statusCode() == 200
          ? JsonMapper.shared().readTree(response.body())
          : MissingNode.getInstance();
    } catch (IOException e) {
      return MissingNode.getInstance();
    }
  }

  /** Returns the status counts, with the worst verdict. */
  public JsonNode fetchSummary(int monitorIndex) throws InterruptedException {
    return fetchJson(monitorIndex, "/api/v1/status?limit=1");
  }

  /** Returns the status counts as text, such as "158 CAUGHT_UP, 2 MISSING". */
  public String describeSummary(int monitorIndex) throws InterruptedException {
    String counts =
        fetchSummary(monitorIndex)
            .path("summary")
            .propertyStream()
            .filter(count -> count.getValue().asInt(0) > 0)
            .map(count -> count.getValue() + " " + count.getKey())
            .collect(Collectors.joining(", "));
    return counts.isEmpty() ? "nothing" : counts;
  }

  /** Returns the monitor that names itself as the leader, and that a majority agrees on. */
  public Optional<Node> findLeader() throws IOException, InterruptedException {
    List<Node> monitors =
        IntStream.range(0, monitorUrls.size())
            .mapToObj(index -> new Node(Role.MONITOR, index))
            .toList();
    Map<Node, String> leaderNames = new ConcurrentHashMap<>();
    Concurrency.runForEach(
        monitors,
        monitor ->
            leaderNames.put(
                monitor,
                fetchJson(monitor.index(), "/api/v1/cluster").path("leader").asString("")));
    return monitors.stream()
        .filter(monitor -> Names.formatNode(monitor).equals(leaderNames.get(monitor)))
        .filter(
            monitor ->
                Collections.frequency(leaderNames.values(), Names.formatNode(monitor))
                    > monitors.size() / 2)
        .findFirst();
  }
}
