package dev.catchup.config.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.config.ShardSet;
import dev.catchup.spi.PartialWatermarksException;
import dev.catchup.spi.WatermarkSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CombinedWatermarkSourceTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void readsOtherServersWhileOneHangs() throws Exception {
    CompletableFuture<Map<Integer, Long>> hangingAnswer = new CompletableFuture<>();
    WatermarkSource combined =
        new CombinedWatermarkSource(
            Map.of(
                ShardSet.ofCount(1), createSource(hangingAnswer),
                ShardSet.ofCount(2),
                    createSource(CompletableFuture.completedFuture(Map.of(1, 7L)))));

    try (WatermarkSource.Reader reader = combined.openReader(Set.of(0, 1))) {
      assertThat(readAvailableWatermarks(reader)).isEqualTo(Map.of(1, 7L));
      assertThat(readAvailableWatermarks(reader)).isEqualTo(Map.of(1, 7L));

      hangingAnswer.complete(Map.of(0, 5L));
      Map<Integer, Long> watermarks;
      do {
        watermarks = readAvailableWatermarks(reader);
      } while (watermarks.size() < 2);
      assertThat(watermarks).isEqualTo(Map.of(0, 5L, 1, 7L));
    }
  }

  private static Map<Integer, Long> readAvailableWatermarks(WatermarkSource.Reader reader) {
    Map<Integer, Long> watermarks = new HashMap<>();
    PartialWatermarksException.collectWatermarks(
        reader::readWatermarks, Set.of(0, 1), watermarks, new HashMap<>());
    return watermarks;
  }

  private static WatermarkSource createSource(CompletableFuture<Map<Integer, Long>> answer) {
    return _ ->
        new WatermarkSource.Reader() {
          @Override
          public Map<Integer, Long> readWatermarks() {
            return answer.join();
          }

          @Override
          public void close() {}
        };
  }
}
