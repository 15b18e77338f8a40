package dev.catchup.protocol;

import dev.catchup.core.digest.BucketDigests;
import dev.catchup.core.digest.Digest;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.index.KeyRange;
import dev.catchup.protocol.v1.BucketDigestsProto;
import dev.catchup.protocol.v1.DigestProto;
import dev.catchup.protocol.v1.KeyRangeProto;
import dev.catchup.protocol.v1.RecordsProto;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Converts digests, ranges and records. Decoding throws IllegalArgumentException if malformed. */
final class DigestCodec {
  private DigestCodec() {}

  static DigestProto encodeDigest(Digest digest) {
    return DigestProto.newBuilder()
        .setCount(digest.count())
        .setSumHigh(digest.sumHigh())
        .setSumLow(digest.sumLow())
        .build();
  }

  static Digest decodeDigest(DigestProto proto) {
    return new Digest(proto.getCount(), proto.getSumHigh(), proto.getSumLow());
  }

  static BucketDigestsProto encodeBuckets(BucketDigests digests) {
    return BucketDigestsProto.newBuilder()
        .setPositionBits(digests.getPositionBits())
        .addAllBuckets(digests.listDigests().stream().map(DigestCodec::encodeDigest).toList())
        .build();
  }

  static BucketDigests decodeBuckets(BucketDigestsProto proto) {
    return new BucketDigests(
        proto.getPositionBits(),
        proto.getBucketsList().stream().map(DigestCodec::decodeDigest).toList());
  }

  static KeyRangeProto encodeRange(KeyRange range) {
    return KeyRangeProto.newBuilder()
        .setPrefix(range.prefix())
        .setBitCount(range.bitCount())
        .build();
  }

  static KeyRange decodeRange(KeyRangeProto proto) {
    return new KeyRange(proto.getPrefix(), proto.getBitCount());
  }

  static List<Long> encodeKeys(List<KeyId> keys) {
    List<Long> halves = new ArrayList<>(2 * keys.size());
    keys.forEach(key -> Collections.addAll(halves, key.high(), key.low()));
    return halves;
  }

  static List<KeyId> decodeKeys(List<Long> halves) {
    if (halves.size() % 2 != 0) {
      throw new IllegalArgumentException("odd number of key ID halves: " + halves.size());
    }
    List<KeyId> keys = new ArrayList<>(halves.size() / 2);
    for (int index = 0; index < halves.size(); index += 2) {
      keys.add(new KeyId(halves.get(index), halves.get(index + 1)));
    }
    return keys;
  }

  static RecordsProto encodeRecords(List<StoredRecord> records) {
    RecordsProto.Builder proto = RecordsProto.newBuilder();
    for (StoredRecord record : records) {
      if (record.fingerprint() == Fingerprints.ABSENT) {
        proto.addAbsentKeys(record.key().high()).addAbsentKeys(record.key().low());
      } else {
        proto.addKeys(record.key().high()).addKeys(record.key().low());
        proto.addPositions(record.position()).addFingerprints(record.fingerprint());
      }
    }
    return proto.build();
  }

  static List<StoredRecord> decodeRecords(RecordsProto proto) {
    if (proto.getKeysCount() + proto.getAbsentKeysCount() + proto.getPositionsCount() == 0) {
      return List.of();
    }
    List<KeyId> keys = decodeKeys(proto.getKeysList());
    if (keys.size() != proto.getPositionsCount() || keys.size() != proto.getFingerprintsCount()) {
      throw new IllegalArgumentException(
          "columns differ in length: keys=%d, positions=%d, fingerprints=%d"
              .formatted(keys.size(), proto.getPositionsCount(), proto.getFingerprintsCount()));
    }
    List<StoredRecord> records = new ArrayList<>(keys.size() + proto.getAbsentKeysCount() / 2);
    for (int index = 0; index < keys.size(); index++) {
      long position = checkPosition(proto.getPositions(index));
      records.add(new StoredRecord(keys.get(index), position, proto.getFingerprints(index)));
    }
    decodeKeys(proto.getAbsentKeysList())
        .forEach(key -> records.add(StoredRecord.createAbsent(key)));
    return records;
  }

  static long checkPosition(long position) {
    if (position < Positions.BEFORE_FIRST || position > Positions.MAX) {
      throw new IllegalArgumentException("position is out of range: " + position);
    }
    return position;
  }
}
