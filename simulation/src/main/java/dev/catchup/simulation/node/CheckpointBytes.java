package dev.catchup.simulation.node;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A checkpoint in the product's format, held in memory. */
final class CheckpointBytes {
  interface Transfer<T> {
    void transferState(T stream) throws IOException;
  }

  private final byte[] bytes;

  CheckpointBytes(Transfer<CheckpointOutput> writer) {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    try (CheckpointOutput output = new CheckpointOutput(stream)) {
      writer.transferState(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    bytes = stream.toByteArray();
  }

  void restoreState(Transfer<CheckpointInput> reader) {
    try {
      reader.transferState(new CheckpointInput(new ByteArrayInputStream(bytes), bytes.length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
