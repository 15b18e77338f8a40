package dev.catchup.agent.source;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.CommitOrder;
import dev.catchup.core.source.RowCountLimit;
import dev.catchup.core.source.SharedKeyIndex;
import dev.catchup.core.source.SourceShard;
import dev.catchup.protocol.v1.FeedEntries;
import dev.catchup.spi.KeyId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/** Converts between the entries of a history and their columns in {@link FeedEntries}. */
final class FeedCodec {
  /** As many as {@link ShardState#appendEntries} can prefetch. */
  private static final int RUN_LENGTH = 64;

  private static final byte[] KNOWN_KEY = {};

  private FeedCodec() {}

  /** Encodes the entries above {@code position} and through {@code head}. */
  static FeedEntries.Builder encodeEntries(
      SourceShard state, long position, long head, int[] projections, long nowNanos) {
    FeedEntries.Builder message = FeedEntries.newBuilder().setHead(head);
    ChangeHistory history = state.getHistory();
    long previousPosition = position;
    int orderProjection = new SharedKeyIndex(state).findOrderProjection();
    long endIndex = history.findIndexAbove(head);
    long startIndex = history.findIndexAbove(position);
    int entryCount = Math.toIntExact(Math.max(0, endIndex - startIndex));
    byte[] isDelete = new byte[entryCount];
    byte[] hasKeyName = new byte[entryCount];
    BitSet keyUpdates = new BitSet();
    ByteBuffer words =
        ByteBuffer.allocate(Math.multiplyExact(entryCount, (2 + projections.length) * Long.BYTES))
            .order(LITTLE_ENDIAN);
    for (long entry = startIndex; entry < endIndex; entry++) {
      KeyId key = history.getKey(entry);
      message
          .addPositionDeltas(history.getPosition(entry) - previousPosition)
          .addAgeMillis(TimeUnit.NANOSECONDS.toMillis(nowNanos - history.getCommitNanos(entry)));
      isDelete[(int) (entry - startIndex)] = (byte) (history.isDelete(entry) ? 1 : 0);
      hasKeyName[(int) (entry - startIndex)] = (byte) (history.wasDeleted(entry) ? 1 : 0);
      words.putLong(key.high()).putLong(key.low());
      previousPosition = history.getPosition(entry);
      keyUpdates.set((int) (entry - startIndex), history.isKeyUpdate(entry));
      if (orderProjection >= 0) {
        message.addCommitOrders(history.getFingerprint(entry, orderProjection));
      }
      if (history.wasDeleted(entry)) {
        message.addKeyNames(unsafeWrap(Objects.requireNonNull(state.findKeyBytes(key))));
      }
      for (int index = 0; index < projections.length && !history.isDelete(entry); index++) {
        long fingerprint = history.getFingerprint(entry, projections[index]);
        words.putLong(fingerprint);
        if (fingerprint == Fingerprints.UNDECODABLE) {
          message.addUndecodableReasons(state.describeUndecodable(key, projections[index]));
        }
      }
    }
    for (int index = 0; index < projections.length && entryCount > 0; index++) {
      if (new RowCountLimit(state).isExceeded(projections[index])) {
        message.addExceededProjections(index);
      }
    }
    return message
        .setIsDelete(unsafeWrap(isDelete))
        .setKeyUpdates(unsafeWrap(keyUpdates.toByteArray()))
        .setHasKeyName(unsafeWrap(hasKeyName))
        .setWords(unsafeWrap(words.array(), 0, words.position()));
  }

  /**
   * Passes the entries to {@code consumer} in runs.
   *
   * @param startPosition the position from which they were encoded
   * @param timeMillis the wall-clock time from which their ages count
   */
  static void decodeEntries(
      FeedEntries message,
      long startPosition,
      int projectionCount,
      long timeMillis,
      Consumer<List<ProjectedEntry>> consumer) {
    Iterator<ByteString> names = message.getKeyNamesList().iterator();
    Iterator<String> reasons = message.getUndecodableReasonsList().iterator();
    List<ProjectedEntry> run = new ArrayList<>();
    long position = startPosition;
    LongUnaryOperator orderMarker =
        message.getTimeMillis() != 0
                && Math.abs(timeMillis - message.getTimeMillis())
                    > CommitOrder.MAX_CLOCK_OFFSET_MILLIS
            ? CommitOrder::markSkewed
            : LongUnaryOperator.identity();
    BitSet keyUpdates = BitSet.valueOf(message.getKeyUpdates().asReadOnlyByteBuffer());
    ByteBuffer words = message.getWords().asReadOnlyByteBuffer().order(LITTLE_ENDIAN);
    for (int entry = 0; entry < message.getPositionDeltasCount(); entry++) {
      position += message.getPositionDeltas(entry);
      KeyId key = new KeyId(words.getLong(), words.getLong());
      long[] fingerprints =
          message.getIsDelete().byteAt(entry) != 0 ? null : new long[projectionCount];
      Map<Integer, String> reasonsByProjection = Map.of();
      for (int index = 0; fingerprints != null && index < projectionCount; index++) {
        fingerprints[index] = words.getLong();
        if (fingerprints[index] == Fingerprints.UNDECODABLE) {
          reasonsByProjection = new HashMap<>(reasonsByProjection);
          reasonsByProjection.put(index, reasons.next());
        }
      }
      run.add(
          new ProjectedEntry(
              position,
              key,
              message.getHasKeyName().byteAt(entry) != 0 ? names.next().toByteArray() : KNOWN_KEY,
              fingerprints,
              timeMillis - message.getAgeMillis(entry),
              reasonsByProjection,
              message.getExceededProjectionsList(),
              message.getCommitOrdersCount() == 0
                  ? ProjectedEntry.NO_ORDER
                  : orderMarker.applyAsLong(message.getCommitOrders(entry)),
              keyUpdates.get(entry)));
      if (run.size() == RUN_LENGTH || entry == message.getPositionDeltasCount() - 1) {
        consumer.accept(run);
        run = new ArrayList<>(RUN_LENGTH);
      }
    }
  }
}
