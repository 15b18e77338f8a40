package dev.catchup.agent.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.RowCountLimit;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceShardCodec.ClockReading;
import dev.catchup.projection.FieldDeclaration;
import dev.catchup.projection.Projection;
import dev.catchup.spi.FieldType;
import java.lang.foreign.Arena;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowCountLimitTest {
  private static final ClockReading NOW = new ClockReading(0, 0);
  private static final Projection ROWS =
      new Projection(null, "acl", List.of(new FieldDeclaration("id", FieldType.STRING, "row.id")));

  @ParameterizedTest
  @CsvSource({"255, false", "256, true", "300, true"})
  void marksProjectionInShardAndStandby(int rowCount, boolean isExceeded) {
    String rows = String.join(",", Collections.nCopies(rowCount, "{\"id\": \"a\"}"));
    SourceShard shard = createShard(List.of(7L, 8L));
    new EntryProjector(List.of(Projection.WHOLE_DOCUMENT, ROWS), 0)
        .projectEntry(0, new byte[1], "{\"acl\": [%s]}".formatted(rows).getBytes(UTF_8), 0)
        .appendTo(shard, false, null, NOW, 0);

    SourceShard standby = createShard(List.of(8L, 7L));
    FeedCodec.decodeEntries(
        FeedCodec.encodeEntries(shard, -1, 0, new int[] {1, 0}, 0).build(),
        -1,
        2,
        0,
        entries -> entries.forEach(entry -> entry.appendTo(standby, false, null, NOW, 0)));

    assertThat(new RowCountLimit(shard).isExceeded(0)).isFalse();
    assertThat(new RowCountLimit(shard).isExceeded(1)).isEqualTo(isExceeded);
    assertThat(new RowCountLimit(standby).isExceeded(0)).isEqualTo(isExceeded);
    assertThat(new RowCountLimit(standby).isExceeded(1)).isFalse();
  }

  private static SourceShard createShard(List<Long> projectionIds) {
    long byteCount = ChangeHistory.computeChunkByteCount(projectionIds.size(), 16);
    ChunkPool pool =
        new ChunkPool(() -> Optional.of(Arena.ofAuto().allocate(byteCount, Long.BYTES)), byteCount);
    return new SourceShard("history", 0, projectionIds, pool);
  }
}
