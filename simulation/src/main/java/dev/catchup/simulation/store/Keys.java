package dev.catchup.simulation.store;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.catchup.spi.KeyId;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;

/** Converts between the simulation's key numbers and the product's key IDs. */
public final class Keys {
  private static final List<KeyId> IDS = IntStream.range(0, 64).mapToObj(Keys::hashKey).toList();

  private Keys() {}

  public static byte[] encodeKey(int key) {
    return ("key-" + key).getBytes(StandardCharsets.UTF_8);
  }

  public static KeyId getId(int key) {
    return IDS.get(key);
  }

  public static int findKey(KeyId id) {
    return IDS.indexOf(id);
  }

  private static KeyId hashKey(int key) {
    HashValue128 hash = Hashing.xxh3_128().hashBytesTo128Bits(encodeKey(key));
    return new KeyId(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }
}
