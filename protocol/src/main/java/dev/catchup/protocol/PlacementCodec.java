package dev.catchup.protocol;

import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.placement.CommitTime;
import dev.catchup.core.placement.KeyHolder;
import dev.catchup.protocol.v1.CommitTimeProto;
import dev.catchup.protocol.v1.KeyHolderProto;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Converts the messages of {@code LocateKeys}. */
public final class PlacementCodec {
  private static final int RECORD_WORD_COUNT = 3;

  private PlacementCodec() {}

  public static void encodeRecord(KeyId key, long fingerprint, LongConsumer output) {
    output.accept(key.high());
    output.accept(key.low());
    output.accept(fingerprint);
  }

  public static List<StoredRecord> decodeRecords(List<Long> words) {
    return IntStream.range(0, words.size() / RECORD_WORD_COUNT)
        .map(record -> record * RECORD_WORD_COUNT)
        .mapToObj(
            start ->
                new StoredRecord(
                    new KeyId(words.get(start), words.get(start + 1)),
                    Positions.BEFORE_FIRST,
                    words.get(start + 2)))
        .toList();
  }

  public static KeyHolderProto encodeHolder(KeyId key, KeyHolder holder) {
    return encodeVersions(holder).setKeyHigh(key.high()).setKeyLow(key.low()).build();
  }

  private static KeyHolderProto.Builder encodeVersions(KeyHolder holder) {
    KeyHolderProto.Builder proto =
        KeyHolderProto.newBuilder()
            .setShard(holder.shard())
            .setPosition(holder.position())
            .setFingerprint(holder.fingerprint())
            .setTime(encodeTime(holder.time()));
    Optional.ofNullable(holder.matchTime())
        .map(PlacementCodec::encodeTime)
        .ifPresent(proto::setMatchTime);
    KeyHolder.Backlog backlog = holder.backlog();
    if (backlog != null) {
      proto.setApplied(encodeVersions(backlog.applied())).setNextPosition(backlog.nextPosition());
    }
    return proto;
  }

  public static KeyHolder decodeHolder(KeyHolderProto proto) {
    return new KeyHolder(
        proto.getShard(),
        proto.getPosition(),
        proto.getFingerprint(),
        decodeTime(proto.getTime()),
        proto.hasMatchTime() ? decodeTime(proto.getMatchTime()) : null,
        proto.hasApplied()
            ? new KeyHolder.Backlog(decodeHolder(proto.getApplied()), proto.getNextPosition())
            : null);
  }

  private static CommitTimeProto encodeTime(CommitTime time) {
    CommitTimeProto.Builder proto = CommitTimeProto.newBuilder();
    if (time.minMillis() != Long.MIN_VALUE) {
      proto.setMinMillis(time.minMillis());
    }
    if (time.maxMillis() != Long.MAX_VALUE) {
      proto.setMaxMillis(time.maxMillis());
    }
    return proto.build();
  }

  private static CommitTime decodeTime(CommitTimeProto proto) {
    return new CommitTime(
        proto.hasMinMillis() ? proto.getMinMillis() : Long.MIN_VALUE,
        proto.hasMaxMillis() ? proto.getMaxMillis() : Long.MAX_VALUE);
  }
}
