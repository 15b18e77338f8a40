package dev.catchup.connector.kafka.source;

import dev.catchup.connector.kafka.format.Change;
import dev.catchup.connector.kafka.format.TopicColumns;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.SourceSink;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows the columns of one partition, and states them as the schema of its shard. */
final class ColumnTracker {
  /** A checkpoint limits a token to 65,535 bytes, and a character to three. */
  private static final int MAX_TEXT_LENGTH = 21_000;

  private final boolean isEnabled;
  private final Consumer<TopicColumns> listener;
  private TopicColumns columns = TopicColumns.NONE;
  private @Nullable TopicColumns statedColumns;
  private String statedText = "";

  ColumnTracker(boolean isEnabled, Consumer<TopicColumns> listener) {
    this.isEnabled = isEnabled;
    this.listener = listener;
  }

  void clearColumns() {
    columns = TopicColumns.NONE;
  }

  /** Returns false if {@code text}, from {@link #stateColumns}, does not have the columns. */
  boolean restoreColumns(String text) {
    Optional<TopicColumns> restored =
        isEnabled ? TopicColumns.parseColumns(text) : Optional.of(TopicColumns.NONE);
    columns = restored.orElse(columns);
    statedColumns = null;
    return restored.isPresent();
  }

  /** Returns the document of the entry for {@code write}. */
  byte[] acceptWrite(Change write) {
    columns = isEnabled ? columns.addChange(write) : columns;
    return columns.createDocument(write);
  }

  /** States the columns if they have changed, and returns them as text for a resume token. */
  String stateColumns(int shard, SourceSink sink) {
    if (!columns.equals(statedColumns)) {
      statedColumns = columns;
      listener.accept(columns);
      SourceSchema schema = columns.createSchema();
      if (schema != null) {
        sink.setSchema(shard, schema);
      }
      String text = columns.formatColumns();
      statedText = !isEnabled || text.length() > MAX_TEXT_LENGTH ? "" : text;
    }
    return statedText;
  }
}
