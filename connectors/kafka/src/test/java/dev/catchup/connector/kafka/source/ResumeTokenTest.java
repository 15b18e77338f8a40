package dev.catchup.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.kafka.format.TopicColumns;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResumeTokenTest {
  /** In the format of 73584b5f. */
  private static final String RELEASED_PREFIX =
      "v4:50:3:1799472000000:20:1799471000000:30:1799471500000:1:";

  private static final String COLUMNS = "[[\"a\",\"integer\",\"5\",true,false]]";

  @ParameterizedTest
  @ValueSource(strings = {"", COLUMNS})
  void parsesTokensWithAndWithoutLastRecord(String columns) {
    assertThat(ResumeToken.parseToken(RELEASED_PREFIX + columns, false))
        .contains(createToken(RecordChecksum.NONE, columns));
    ResumeToken token = createToken(new RecordChecksum(49, Long.MIN_VALUE + 5), columns);
    assertThat(ResumeToken.parseToken(token.formatToken(), false)).contains(token);
  }

  /** That release passes everything after the prefix to {@link TopicColumns#parseColumns}. */
  @Test
  void formatsTokenThatReleasedPeerAccepts() {
    String text = createToken(new RecordChecksum(49, -7), COLUMNS).formatToken();

    assertThat(text).startsWith(RELEASED_PREFIX);
    assertThat(TopicColumns.parseColumns(text.substring(RELEASED_PREFIX.length())))
        .map(TopicColumns::formatColumns)
        .contains(COLUMNS);
  }

  private static ResumeToken createToken(RecordChecksum lastRecord, String columns) {
    return new ResumeToken(
        50,
        3,
        1799472000000L,
        new EventOrder(20, 1799471000000L),
        new EventOrder(30, 1799471500000L),
        true,
        lastRecord,
        columns);
  }
}
