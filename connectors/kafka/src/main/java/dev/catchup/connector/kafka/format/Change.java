package dev.catchup.connector.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/** What one Kafka record does to its shard. */
public final class Change {
  /** Deletes every record of the shard. */
  public static final Change TRUNCATION = new Change(new byte[0], null);

  /** Stands for every record without a key, so that the shard reports an undecodable record. */
  public static final Change WITHOUT_KEY =
      createUndecodable("<kafka record without a key>".getBytes(UTF_8));

  public final byte[] key;

  /** Null for a delete. */
  public final byte @Nullable [] document;

  public Change(byte[] key, byte @Nullable [] document) {
    this.key = key;
    this.document = document;
  }

  public boolean isTruncation() {
    return equals(TRUNCATION);
  }

  /** Returns a write of unknown content, against which no copy is judged. */
  public static Change createUndecodable(byte[] key) {
    return new Change(key, new byte[0]);
  }
}
