package dev.catchup.testbed.runner.multihost;

import dev.catchup.testbed.checker.rules.PartialResult;
import dev.catchup.testbed.common.events.StoreJournal;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/**
 * A client of the {@link MachineApi}. An {@link IOException} means that the machine is unreachable,
 * and a {@link TestbedException} that it refused the request.
 */
record MachineClient(URI baseUrl) {
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration WORK_TIMEOUT = Duration.ofHours(1);
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final HttpClient HTTP_CLIENT =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(SHORT_TIMEOUT)
          .build();

  byte[] fetchStateJson() throws IOException, InterruptedException {
    return sendRequest(MachineApi.STATE_PATH, new byte[0], SHORT_TIMEOUT);
  }

  void controlNode(MachineApi.NodeRequest request) throws IOException, InterruptedException {
    sendRequest(MachineApi.NODE_PATH, JSON.writeValueAsBytes(request), LONG_TIMEOUT);
  }

  /** Copies the store journals of {@code views} into {@code directory}, on another clock. */
  void fetchJournals(Collection<String> views, Path directory, ClockOffset.Bounds offset)
      throws IOException, InterruptedException {
    byte[] archive =
        sendRequest(MachineApi.JOURNALS_PATH, JSON.writeValueAsBytes(views), LONG_TIMEOUT);
    ZipArchives.extractFiles(
        new ByteArrayInputStream(archive),
        directory,
        (input, output) ->
            StoreJournal.convertTimes(input, output, offset.minNanos(), offset.maxNanos()));
  }

  <T> T callLoadGenerator(MachineApi.LoadRequest request, Class<T> resultType)
      throws IOException, InterruptedException {
    return JSON.readValue(
        sendRequest(MachineApi.LOAD_PATH, JSON.writeValueAsBytes(request), WORK_TIMEOUT),
        resultType);
  }

  List<PartialResult> checkShards(byte[] recordingArchive, MachineApi.CheckRequest request)
      throws IOException, InterruptedException {
    sendRequest(MachineApi.RECORDING_PATH, recordingArchive, LONG_TIMEOUT);
    return JSON.readerForListOf(PartialResult.class)
        .readValue(
            sendRequest(MachineApi.CHECK_PATH, JSON.writeValueAsBytes(request), WORK_TIMEOUT));
  }

  void stopMachine() throws IOException, InterruptedException {
    sendRequest(MachineApi.STOP_PATH, new byte[0], SHORT_TIMEOUT);
  }

  private byte[] sendRequest(String path, byte[] body, Duration timeout)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(baseUrl.resolve(path))
            .timeout(timeout)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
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
