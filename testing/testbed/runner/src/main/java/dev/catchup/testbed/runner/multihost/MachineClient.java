package dev.catchup.testbed.runner.multihost;

import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import tools.jackson.databind.json.JsonMapper;

/**
 * A client of the {@link MachineApi}. An {@link IOException} means that the machine is unreachable,
 * and a {@link TestbedException} that it refused the request.
 */
record MachineClient(URI baseUrl) {
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(2);
  private static final HttpClient HTTP_CLIENT =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(SHORT_TIMEOUT)
          .build();

  byte[] fetchStateJson() throws IOException, InterruptedException {
    return sendRequest(MachineApi.STATE_PATH, "", SHORT_TIMEOUT);
  }

  void controlNode(MachineApi.NodeRequest request) throws IOException, InterruptedException {
    sendRequest(
        MachineApi.NODE_PATH, JsonMapper.shared().writeValueAsString(request), LONG_TIMEOUT);
  }

  byte[] fetchJournalArchive() throws IOException, InterruptedException {
    return sendRequest(MachineApi.JOURNALS_PATH, "", LONG_TIMEOUT);
  }

  void stopMachine() throws IOException, InterruptedException {
    sendRequest(MachineApi.STOP_PATH, "", SHORT_TIMEOUT);
  }

  private byte[] sendRequest(String path, String body, Duration timeout)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(baseUrl.resolve(path))
            .timeout(timeout)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    HttpResponse<byte[]> response =
        HTTP_CLIENT.send(request, HttpResponse.BodyHandlers.ofByteArray());
    if (response.statusCode() != 200) {
      throw new TestbedException(
          "%s returned status %d: %s"
              .formatted(
                  request.uri(),
                  response.statusCode(),
                  new String(response.body(), StandardCharsets.UTF_8)));
    }
    return response.body();
  }
}
