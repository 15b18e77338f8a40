package dev.catchup.connector.kafka.source;

import dev.catchup.connector.kafka.format.RenameDetector;
import dev.catchup.connector.kafka.format.TopicColumns;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.Uuid;

/**
 * The columns of each partition as a reader last saw them. With them, a record that is read again
 * gets the same document as its entry. Thread-safe.
 */
public final class StatedColumns {
  private record Statement(Uuid topicId, TopicColumns columns) {}

  private final Map<Integer, Statement> statementsByShard = new ConcurrentHashMap<>();

  private final Map<Uuid, Map<String, List<String>>> alternativeNameCache = new HashMap<>();

  synchronized void putColumns(Uuid topicId, int shard, TopicColumns columns) {
    Statement statement = new Statement(topicId, columns);
    if (!statement.equals(statementsByShard.put(shard, statement))) {
      alternativeNameCache.clear();
    }
  }

  /** See {@link RenameDetector#findAlternativeNames}. */
  synchronized Map<String, List<String>> findAlternativeNames(Uuid topicId) {
    return alternativeNameCache.computeIfAbsent(
        topicId,
        _ ->
            RenameDetector.findAlternativeNames(
                statementsByShard.keySet().stream()
                    .map(shard -> getColumns(topicId, shard))
                    .toList()));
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
