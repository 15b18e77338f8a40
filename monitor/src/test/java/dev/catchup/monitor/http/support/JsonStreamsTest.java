package dev.catchup.monitor.http.support;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import com.linecorp.armeria.common.HttpResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class JsonStreamsTest {
  private static final String TEXT = "x".repeat(1_000);
  private static final int ELEMENT_COUNT = 10_000;

  private final AtomicInteger taskCount = new AtomicInteger();
  private final AtomicInteger writtenCount = new AtomicInteger();
  private final JsonStreams streams =
      new JsonStreams(
          task -> {
            taskCount.incrementAndGet();
            Thread.startVirtualThread(task);
          });

  /** On a busy machine, a wait for each chunk made a listing of 11 MB take over 5 s. */
  @Test
  void waitsForItsClientOnlyEveryFewMegabytes() {
    for (int count = 0; count < 20; count++) {
      taskCount.set(0);
      assertWholeListing(createListing());
      assertThat(taskCount).hasValueLessThan(10);
    }
  }

  @Test
  void boundsTheMemoryOfClientsThatDoNotReadAndStillServesAnother() {
    List<HttpResponse> unread = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      unread.add(createListing());
    }

    assertThat(writtenCount.get() * TEXT.length()).isLessThan(32 << 20);
    assertWholeListing(createListing());
    unread.forEach(HttpResponse::abort);
  }

  private HttpResponse createListing() {
    return streams.createResponse(
        new JsonStreams.Listing<>(
            _ -> {},
            "rows",
            Iterators.limit(Iterators.cycle(TEXT), ELEMENT_COUNT),
            (json, text) -> {
              writtenCount.incrementAndGet();
              json.writeStringProperty("text", text);
            },
            _ -> {}));
  }

  private static void assertWholeListing(HttpResponse response) {
    String rows =
        String.join(",", Collections.nCopies(ELEMENT_COUNT, "{\"text\":\"" + TEXT + "\"}"));
    assertThat(response.aggregate().join().content().array())
        .isEqualTo(("{\"rows\":[" + rows + "]}\n").getBytes(UTF_8));
  }
}
