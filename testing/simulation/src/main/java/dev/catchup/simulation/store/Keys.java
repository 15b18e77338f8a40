package dev.catchup.simulation.store;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.RowHashKey;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Converts between the simulation's key numbers and the product's key IDs. */
public final class Keys {
  /** The values of a table without a key. Only the first few occur in several rows. */
  public static final int VALUE_COUNT = 1024;

  public static final int REPEATED_VALUE_COUNT = 3;
  public static final int MAX_ORDINAL = 64;

  /** The keys from this one on are those of {@link #findRowKey}. */
  private static final int FIRST_ROW_KEY = 2048;

  public static final int KEY_COUNT =
      FIRST_ROW_KEY + VALUE_COUNT + REPEATED_VALUE_COUNT * (MAX_ORDINAL - 1);

  private static final List<KeyId> IDS =
      IntStream.range(0, KEY_COUNT).mapToObj(Keys::hashKey).toList();
  private static final Map<KeyId, Integer> KEYS_BY_ID =
      IntStream.range(0, IDS.size()).boxed().collect(Collectors.toMap(IDS::get, key -> key));

  private Keys() {}

  public static byte[] encodeKey(int key) {
    if (key < FIRST_ROW_KEY) {
      return ("key-" + key).getBytes(StandardCharsets.UTF_8);
    }
    int repetition = key - FIRST_ROW_KEY - VALUE_COUNT;
    int value = repetition < 0 ? key - FIRST_ROW_KEY : repetition % REPEATED_VALUE_COUNT;
    int ordinal = repetition < 0 ? 1 : 2 + repetition / REPEATED_VALUE_COUNT;
    return new RowHashKey("%016x".formatted(value).repeat(2), ordinal).formatKey();
  }

  /** Returns the key of one of the equal rows with {@code value}; {@code ordinal} counts from 1. */
  static int findRowKey(int value, int ordinal) {
    return FIRST_ROW_KEY
        + value
        + (ordinal == 1 ? 0 : VALUE_COUNT + (ordinal - 2) * REPEATED_VALUE_COUNT);
  }

  public static KeyId getId(int key) {
    return IDS.get(key);
  }

  public static int findKey(KeyId id) {
    return Objects.requireNonNull(KEYS_BY_ID.get(id));
  }

  private static KeyId hashKey(int key) {
    HashValue128 hash = Hashing.xxh3_128().hashBytesTo128Bits(encodeKey(key));
    return new KeyId(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }
}
