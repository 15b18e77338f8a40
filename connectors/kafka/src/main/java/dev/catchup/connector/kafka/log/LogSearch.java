package dev.catchup.connector.kafka.log;

import dev.catchup.connector.kafka.format.Change;
import dev.catchup.connector.kafka.format.PartitionDecoder;
import dev.catchup.connector.kafka.format.RecordFormat;
import dev.catchup.connector.kafka.log.LogCursor.LogReplacedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Answers an operator's question with one pass over a replica, which has no index by key. */
final class LogSearch {
  private static final Duration RECORD_TIMEOUT = Duration.ofSeconds(4);

  private final ReplicaStorage storage;
  private final RecordFormat format;
  private final long endOffset;

  /** The latest document of the key that is searched; null if the key has none. */
  private byte @Nullable [] document;

  LogSearch(ReplicaStorage storage, RecordFormat format, long endOffset) {
    this.storage = storage;
    this.format = format;
    this.endOffset = endOffset;
  }

  /** Lists nothing while the files are being replaced; the keys only serve as names. */
  void listKeys(Consumer<byte[]> consumer) throws IOException {
    Set<ByteBuffer> keys = new HashSet<>();
    CommittedLog.RecordConsumer collector =
        (_, key, value, isDamaged) -> {
          Change change = format.decodeRecord(key, value);
          if (change.kind == Change.Kind.TRUNCATION) {
            keys.clear();
          } else if (change.kind == Change.Kind.DELETE && !isDamaged) {
            keys.remove(ByteBuffer.wrap(change.key));
          } else {
            keys.add(ByteBuffer.wrap(change.key));
          }
        };
    try {
      new CommittedLog(storage).readChanges(endOffset, collector, () -> false);
    } catch (LogReplacedException | NoSuchFileException _) {
      return;
    }
    keys.forEach(key -> consumer.accept(Utils.toArray(key)));
  }

  /** The document of a damaged or undecodable record is empty. */
  byte @Nullable [] findDocument(byte[] searchedKey, PartitionDecoder decoder) throws IOException {
    long deadlineNanos = System.nanoTime() + RECORD_TIMEOUT.toNanos();
    CommittedLog log = new CommittedLog(storage);
    log.readChanges(
        endOffset,
        (offset, key, value, isDamaged) -> {
          Change change = format.decodeRecord(key, value);
          if (change.kind == Change.Kind.TRUNCATION) {
            document = null;
          } else if (Arrays.equals(change.key, searchedKey)) {
            Change complete = decoder.decodeRecord(offset, key, value);
            document =
                isDamaged
                    ? new byte[0]
                    : complete.kind == Change.Kind.DELETE ? null : complete.document;
          }
        },
        () -> System.nanoTime() - deadlineNanos > 0);
    if (log.hasYielded()) {
      throw new IOException(
          "cannot search the replica " + storage.directory() + " within " + RECORD_TIMEOUT);
    }
    return document;
  }
}
