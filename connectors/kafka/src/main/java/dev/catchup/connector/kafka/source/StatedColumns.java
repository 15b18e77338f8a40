package dev.catchup.connector.kafka.source;

import dev.catchup.connector.kafka.format.TopicColumns;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.Uuid;

/**
 * The columns of each partition as a reader last stated them. With them, a record that is read
 * again gets the same document as its entry. Thread-safe.
 */
public final class StatedColumns {
  private record Statement(Uuid topicId, TopicColumns columns) {}

  private final Map<Integer, Statement> statementsByShard = new ConcurrentHashMap<>();

  void putColumns(Uuid topicId, int shard, TopicColumns columns) {
    statementsByShard.put(shard, new Statement(topicId, columns));
  }

  TopicColumns getColumns(int shard) {
    Statement statement = statementsByShard.get(shard);
    return statement == null ? TopicColumns.NONE : statement.columns();
  }

  /** Ignores the columns of an earlier topic with the same name. */
  TopicColumns getColumns(Uuid topicId, int shard) {
    Statement statement = statementsByShard.get(shard);
    return statement == null || !statement.topicId().equals(topicId)
        ? TopicColumns.NONE
        : statement.columns();
  }
}
