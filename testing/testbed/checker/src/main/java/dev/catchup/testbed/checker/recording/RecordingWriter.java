package dev.catchup.testbed.checker.recording;

import dev.catchup.testbed.checker.recording.ReplyIndex.FindingsReply;
import dev.catchup.testbed.checker.recording.ReplyIndex.StatusReply;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Writes the replies of a run to a directory, for {@link Recording}. Thread-safe. */
public final class RecordingWriter implements Closeable {
  private final Path directory;
  private final OutputStream rows;
  private final Map<Verdict.Outcome, Integer> outcomeIds = new ConcurrentHashMap<>();
  private final AtomicInteger lastOutcomeId = new AtomicInteger();
  private final List<StatusReply> statusReplies = new ArrayList<>();
  private final List<FindingsReply> findingsReplies =
      Collections.synchronizedList(new ArrayList<>());
  private final Map<Integer, Map<Integer, List<Finding>>> lastFindingsByMonitor =
      new ConcurrentHashMap<>();
  private long nextRowOffset;

  public RecordingWriter(Path directory) throws IOException {
    this.directory = directory;
    rows =
        new BufferedOutputStream(
            new FileOutputStream(directory.resolve(ReplyIndex.ROWS_FILE_NAME).toFile()));
  }

  /** Adds the verdicts of consecutive view-shards; null stands for one that the reply omitted. */
  public void addVerdicts(Exchange exchange, int firstViewShard, List<@Nullable Verdict> verdicts) {
    byte[] bytes = new byte[verdicts.size() * Verdict.ENCODED_BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    for (int index = 0; index < verdicts.size(); index++) {
      Verdict verdict = verdicts.get(index);
      if (verdict != null) {
        int outcomeId =
            outcomeIds.computeIfAbsent(verdict.outcome(), _ -> lastOutcomeId.incrementAndGet());
        verdict.encode(buffer.position(index * Verdict.ENCODED_BYTES), outcomeId);
      }
    }
    writeRows(exchange, firstViewShard, bytes);
  }

  private synchronized void writeRows(Exchange exchange, int firstViewShard, byte[] bytes) {
    try {
      rows.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    statusReplies.add(
        new StatusReply(
            exchange, firstViewShard, bytes.length / Verdict.ENCODED_BYTES, nextRowOffset));
    nextRowOffset += bytes.length;
  }

  /** Adds a status request that timed out or returned an error. */
  public synchronized void addFailure(Exchange exchange, int firstViewShard, int viewShardCount) {
    statusReplies.add(new StatusReply(exchange, firstViewShard, viewShardCount, ReplyIndex.FAILED));
  }

  /** Adds a complete list of open findings, by view-shard. Those of one monitor come in turn. */
  public void addFindings(Exchange exchange, Map<Integer, List<Finding>> findings) {
    Map<Integer, List<Finding>> previous =
        lastFindingsByMonitor.getOrDefault(exchange.monitor(), Map.of());
    Map<Integer, List<Finding>> changes = new HashMap<>(findings);
    previous.forEach(
        (viewShard, previousFindings) -> {
          changes.putIfAbsent(viewShard, List.of());
          changes.remove(viewShard, previousFindings);
        });
    lastFindingsByMonitor.put(exchange.monitor(), findings);
    findingsReplies.add(new FindingsReply(exchange, Map.copyOf(changes)));
  }

  @Override
  public synchronized void close() throws IOException {
    rows.close();
    List<Verdict.Outcome> outcomes =
        outcomeIds.entrySet().stream()
            .sorted(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .toList();
    JsonMapper.shared()
        .writeValue(
            directory.resolve(ReplyIndex.FILE_NAME),
            new ReplyIndex(statusReplies, findingsReplies, outcomes));
  }
}
