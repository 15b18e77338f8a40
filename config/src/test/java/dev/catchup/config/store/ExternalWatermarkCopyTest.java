package dev.catchup.config.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.Positions;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.WatermarkSource;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ExternalWatermarkCopyTest {
  private static final long WATERMARK = 7;

  private final FakeStore store = new FakeStore();
  private final Copy copy = new ExternalWatermarkCopy(store, _ -> store);

  @Test
  void keepsReleasedWatermarkInNextReaderUntilStorageSwitches() throws IOException {
    try (CopyReader reader = copy.openReader(Set.of(0), null)) {
      assertThat(readWatermark(reader)).isEqualTo(WATERMARK);
    }
    store.areWritesVisible = false;
    try (CopyReader reader = copy.openReader(Set.of(0), null)) {
      assertThat(readWatermark(reader)).isEqualTo(WATERMARK);
      store.hasSwitchedStorage = true;
      assertThat(readWatermark(reader)).isEqualTo(Positions.BEFORE_FIRST);
    }
  }

  @Test
  void restoresReleasedWatermarkIfCheckpointHasOne() throws IOException {
    ByteArrayOutputStream checkpoint = new ByteArrayOutputStream();
    try (CopyReader reader = copy.openReader(Set.of(0), null)) {
      readWatermark(reader);
      reader.writeCheckpoint(new DataOutputStream(checkpoint));
    }
    store.areWritesVisible = false;

    assertThat(readAfterRestart(checkpoint.toByteArray())).isEqualTo(WATERMARK);
    assertThat(readAfterRestart(new byte[1])).isEqualTo(Positions.BEFORE_FIRST);
  }

  private long readAfterRestart(byte[] checkpoint) throws IOException {
    DataInput input = new DataInputStream(new ByteArrayInputStream(checkpoint));
    try (CopyReader reader =
        new ExternalWatermarkCopy(store, _ -> store).resumeReader(Set.of(0), null, input)) {
      return readWatermark(reader);
    }
  }

  private static long readWatermark(CopyReader reader) throws IOException {
    List<Long> watermarks = new ArrayList<>();
    reader.readChanges(
        (CopySink)
            Proxy.newProxyInstance(
                CopySink.class.getClassLoader(),
                new Class<?>[] {CopySink.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("setWatermark")) {
                    watermarks.add((Long) arguments[1]);
                  }
                  return method.getReturnType() == long.class ? Positions.NONE : null;
                }));
    return watermarks.getLast();
  }

  private static final class FakeStore implements Copy, CopyReader, WatermarkSource.Reader {
    boolean areWritesVisible = true;
    boolean hasSwitchedStorage;

    @Override
    public boolean needsLivenessSignal() {
      return false;
    }

    @Override
    public CopyReader openReader(Set<Integer> shards, RowHasher hasher) {
      return this;
    }

    @Override
    public CopyReader resumeReader(Set<Integer> shards, RowHasher hasher, DataInput checkpoint)
        throws IOException {
      checkpoint.readByte();
      return this;
    }

    @Override
    public void writeCheckpoint(DataOutput output) throws IOException {
      output.writeByte(0);
    }

    @Override
    public Map<Integer, Long> readWatermarks() {
      return Map.of(0, WATERMARK);
    }

    @Override
    public void readChanges(CopySink sink) {}

    @Override
    public boolean hasReadWritesBefore(long nanos) {
      return areWritesVisible;
    }

    @Override
    public boolean hasSwitchedStorage() {
      return hasSwitchedStorage;
    }

    @Override
    public boolean mayHideLastWrites() {
      return true;
    }

    @Override
    public ScrubStep scrubStorage(long maxByteCount) {
      return new ScrubStep(0, 0, true);
    }

    @Override
    public void listKeys(int shard, Consumer<byte[]> consumer) {}

    @Override
    public void close() {}
  }
}
