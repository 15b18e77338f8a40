package dev.catchup.simulation.store;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.catchup.spi.KeyId;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Converts between the simulation's key numbers and the product's key IDs. */
public final class Keys {
  private static final List<KeyId> IDS = IntStream.range(0, 2048).mapToObj(Keys::hashKey).toList();
  private static final Map<KeyId, Integer> KEYS_BY_ID =
      IntStream.range(0, IDS.size()).boxed().collect(Collectors.toMap(IDS::get, key -> key));

  private Keys() {}

  public static byte[] encodeKey(int key) {
    return ("key-" + key).getBytes(StandardCharsets.UTF_8);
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
