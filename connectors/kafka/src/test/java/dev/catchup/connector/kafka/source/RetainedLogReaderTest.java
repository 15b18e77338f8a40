package dev.catchup.connector.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.RetainedLogLookup;
import dev.catchup.spi.source.RetainedLogLookup.Page;
import dev.catchup.spi.source.SourceEntry;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetainedLogReaderTest extends TopicTestBase {
  private static final String DOCUMENT = "{\"value\":1}";

  @BeforeEach
  void createTopic() throws Exception {
    useNewTopic(List.of(0), Map.of());
    commitEntry(0, "first", DOCUMENT);
    commitEntry(0, "second", DOCUMENT);
    commitEntry(0, "first", null);
  }

  @Test
  void readsWritesAndDeletesOfARange() throws Exception {
    commitEntry(0, "last", DOCUMENT);

    Page page = readPage(1, 2);

    assertThat(page.entries())
        .extracting(
            SourceEntry::position, entry -> decode(entry.key()), entry -> decode(entry.document()))
        .containsExactly(tuple(1L, "second", DOCUMENT), tuple(2L, "first", null));
    assertThat(page).returns(2L, Page::lastPosition).returns(true, Page::isComplete);
  }

  @Test
  void endsAPageAtItsSizeLimit() throws Exception {
    commitEntry(0, "large", "{\"value\":\"" + "x".repeat(300_000) + "\"}");
    commitEntry(0, "last", DOCUMENT);

    assertThat(readPage(0, 4)).returns(3L, Page::lastPosition).returns(true, Page::isComplete);
  }

  @Test
  void statesThatRetentionHasRemovedEntries() throws Exception {
    getTopic().trimPartition(0, 2);

    assertThat(readPage(0, 2).entries()).extracting(SourceEntry::position).containsExactly(2L);
    assertThat(readPage(0, 0)).isEqualTo(new Page(List.of(), 0, false));
  }

  @Test
  void statesThatAnEntryCannotBeDecoded() throws Exception {
    commitEntry(0, null, DOCUMENT);

    assertThat(readPage(3, 3)).isEqualTo(new Page(List.of(), 3, false));
  }

  private Page readPage(long fromPosition, long toPosition) throws Exception {
    try (RetainedLogLookup.Reader reader = ((RetainedLogLookup) getSource()).openLogReader()) {
      return reader.readPage(ShardId.of(0), fromPosition, toPosition);
    }
  }

  private static String decode(byte[] bytes) {
    return bytes == null ? null : new String(bytes, UTF_8);
  }
}
