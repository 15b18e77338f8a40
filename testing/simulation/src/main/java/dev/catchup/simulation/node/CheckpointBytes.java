package dev.catchup.simulation.node;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A checkpoint in the product's format, held in memory. */
final class CheckpointBytes {
  interface StreamConsumer<S> {
    void accept(S stream) throws IOException;
  }

  interface Decoder<T> {
    T decode(CheckpointInput input) throws IOException;
  }

  private final byte[] bytes;

  CheckpointBytes(StreamConsumer<CheckpointOutput> writer) {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    try (CheckpointOutput output = new CheckpointOutput(stream)) {
      writer.accept(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    bytes = stream.toByteArray();
  }

  <T> T decode(Decoder<T> decoder) {
    try {
      return decoder.decode(new CheckpointInput(new ByteArrayInputStream(bytes), bytes.length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void restoreState(StreamConsumer<CheckpointInput> reader) {
    decode(
        input -> {
          reader.accept(input);
          return input;
        });
  }
}
