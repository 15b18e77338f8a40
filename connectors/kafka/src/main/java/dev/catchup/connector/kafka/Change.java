package dev.catchup.connector.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/** What one Kafka record does to its shard. */
final class Change {
  /** Deletes every record of the shard. */
  static final Change TRUNCATION = new Change(new byte[0], null);

  /** Stands for every record without a key, so that the shard reports an undecodable record. */
  static final Change WITHOUT_KEY =
      createUndecodable("<kafka record without a key>".getBytes(UTF_8));

  final byte[] key;

  /** Null for a delete. */
  final byte @Nullable [] document;

  Change(byte[] key, byte @Nullable [] document) {
    this.key = key;
    this.document = document;
  }

  boolean isTruncation() {
    return equals(TRUNCATION);
  }

  /** Returns a write of unknown content, against which no copy is judged. */
  static Change createUndecodable(byte[] key) {
    return new Change(key, new byte[0]);
  }
}
