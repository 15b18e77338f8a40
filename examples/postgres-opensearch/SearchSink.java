import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Writes Debezium events to an index, and knows nothing of catchup. Like many sinks, it logs a
 * rejected document and continues. Arguments: the Kafka address, the topic, the URL of the index.
 */
final class SearchSink {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final HttpClient CLIENT = HttpClient.newHttpClient();

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers", arguments[0],
            "group.id", "search-sink",
            "auto.offset.reset", "earliest",
            "enable.auto.commit", false);
    try (var consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of(arguments[1]));
      while (true) {
        StringBuilder actions = new StringBuilder();
        for (ConsumerRecord<String, String> event : consumer.poll(Duration.ofSeconds(1))) {
          actions.append(formatAction(event));
        }
        if (!actions.isEmpty()) {
          sendBulkRequest(arguments[2], actions.toString());
          consumer.commitSync();
        }
      }
    }
  }

  private static String formatAction(ConsumerRecord<String, String> event) throws IOException {
    JsonNode id = JSON.readTree(event.key()).required("id");
    JsonNode row = event.value() == null ? JSON.nullNode() : JSON.readTree(event.value()).path("after");
    return row.isObject()
        ? "{\"index\": {\"_id\": \"%s\"}}\n%s\n".formatted(id, row)
        : "{\"delete\": {\"_id\": \"%s\"}}\n".formatted(id);
  }

  private static void sendBulkRequest(String indexUrl, String actions)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(indexUrl + "/_bulk"))
            .version(HttpClient.Version.HTTP_1_1)
            .header("Content-Type", "application/x-ndjson")
            .POST(HttpRequest.BodyPublishers.ofString(actions))
            .build();
    HttpResponse<String> response = CLIENT.send(request, HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException("the bulk request failed: " + response.body());
    }
    JSON.readTree(response.body()).findValues("error").forEach(System.err::println);
  }
}
