package dev.catchup.connector.rocksdb.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.rocksdb.key.KeyLayout;
import dev.catchup.connector.rocksdb.key.KeyRange;
import dev.catchup.connector.rocksdb.key.KeySpace;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RescanScheduleTest {
  @Test
  void listsFilteredShardAsOverdueUntilItIsScanned() throws IOException {
    KeyLayout layout = new KeyLayout("key_layout", "d/{shard}/{key}");
    RescanSchedule schedule =
        new RescanSchedule(new KeySpace(layout, null, Set.of(0, 1, 2), new byte[0]));
    long startNanos = System.nanoTime();
    schedule.addPacedRange(KeyRange.createClosed("d/1/a".getBytes(UTF_8), "d/2/a".getBytes(UTF_8)));
    long lateNanos = System.nanoTime() + RescanSchedule.MAX_FILTER_SCAN_DELAY.toNanos() + 1;

    assertThat(schedule.listOverdueShards(startNanos)).isEmpty();
    assertThat(schedule.listOverdueShards(lateNanos)).containsExactlyInAnyOrder(1, 2);

    List.of(1, 2).forEach(schedule::removePacedShard);
    schedule.restorePacedShards(List.of(2));

    assertThat(schedule.listOverdueShards(lateNanos)).containsExactly(2);
  }
}
