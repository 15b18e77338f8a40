package dev.catchup.core.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.digest.Digest;
import dev.catchup.spi.KeyId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class KeyedRowTest {
  @Property(tries = 200, seed = "1")
  void equalsRowsWithIndependentIds(@ForAll long seed, @ForAll boolean hasTtl) throws IOException {
    Random random = new Random(seed);
    List<KeyId> keys = generateKeys(random, 1 + random.nextInt(40));
    long[] tags = random.longs(1 + random.nextInt(6)).toArray();
    long[] rowHashes = random.longs(3).toArray();
    CopyIndex expected = new CopyIndex(hasTtl);
    CopyIndex actual = new CopyIndex(hasTtl);
    for (int position = 0; position < 2000; position++) {
      KeyId key = keys.get(random.nextInt(keys.size()));
      KeyId rowId = key.deriveRowId(tags[random.nextInt(tags.length)]);
      if (random.nextBoolean()) {
        long rowHash = rowHashes[random.nextInt(rowHashes.length)];
        expected.putRow(rowId, key, position, rowHash);
        actual.putKeyedRow(rowId, key, position, rowHash);
      } else {
        expected.deleteRow(rowId);
        actual.deleteKeyedRow(rowId, key);
      }
      if (random.nextInt(200) == 0) {
        byte[] checkpoint = writeCheckpoint(actual);
        actual = new CopyIndex(hasTtl);
        actual.readCheckpoint(
            new CheckpointInput(new ByteArrayInputStream(checkpoint), checkpoint.length));
      }
      if (random.nextInt(10) == 0) {
        assertThat(computeRoot(actual)).isEqualTo(computeRoot(expected));
        assertThat(actual.getPositionBound()).isEqualTo(expected.getPositionBound());
      }
    }
  }

  @Example
  void movedRowTakesOneSlot() throws IOException {
    CopyIndex index = new CopyIndex(false);
    List<KeyId> keys = generateKeys(new Random(1), 10_000);
    for (KeyId key : keys) {
      index.putKeyedRow(key.deriveRowId(2), key, 0, 1);
      index.putKeyedRow(key.deriveRowId(4), key, 1, 1);
      index.deleteKeyedRow(key.deriveRowId(2), key);
    }

    assertThat(computeRoot(index).count()).isEqualTo(keys.size());
    assertThat(writeCheckpoint(index).length / keys.size()).isLessThan(60);
  }

  private static List<KeyId> generateKeys(Random random, int keyCount) {
    return Stream.generate(() -> new KeyId(random.nextLong(), random.nextLong()))
        .limit(keyCount)
        .toList();
  }

  private static Digest computeRoot(CopyIndex index) {
    index.takeSnapshot((_, _, _, _, _, _) -> {});
    return index.getDigests().computeRoot();
  }

  private static byte[] writeCheckpoint(CopyIndex index) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    index.writeCheckpoint(new CheckpointOutput(bytes));
    return bytes.toByteArray();
  }
}
