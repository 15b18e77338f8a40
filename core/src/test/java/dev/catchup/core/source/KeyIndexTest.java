package dev.catchup.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.index.KeyNameStore;
import dev.catchup.spi.KeyId;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KeyIndexTest {
  private static final int KEY_COUNT = 100;
  private static final int NAME_BYTE_COUNT = 1000;

  private final KeyIndex index = new KeyIndex(1);

  /** This reference keeps the garbage collector from freeing the store. */
  private final KeyNameStore initialNames = index.getKeyNames();

  @BeforeEach
  void insertKeys() {
    for (int key = 1; key <= KEY_COUNT; key++) {
      index.setVersion(
          index.findOrInsertSlot(new KeyId(key, key), createName(key)), key, key, false);
    }
  }

  @Test
  void freesReplacedNamesWithoutGarbageCollection() {
    for (int key = 2; key <= KEY_COUNT; key++) {
      index.removeSlot(index.findSlot(key, key));
    }

    index.compactKeyNames();

    assertThat(initialNames.getAllocatedByteCount()).isLessThan(NAME_BYTE_COUNT);
    assertThat(index.getKeyBytes(index.findSlot(1, 1))).isEqualTo(createName(1));
  }

  @Test
  void freesNamesOfReleasedIndexWithoutGarbageCollection() {
    index.releaseMemory();

    assertThat(initialNames.getAllocatedByteCount()).isLessThan(NAME_BYTE_COUNT);
  }

  private static byte[] createName(int key) {
    byte[] name = new byte[NAME_BYTE_COUNT];
    Arrays.fill(name, (byte) key);
    return name;
  }
}
