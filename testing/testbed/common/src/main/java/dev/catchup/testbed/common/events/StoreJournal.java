package dev.catchup.testbed.common.events;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The write-ahead record of all that one process writes to one view's store. Each frame reaches the
 * page cache before the call returns, so the journal survives SIGKILL. Thread-safe.
 */
public final class StoreJournal implements Closeable {
  private static final String FILE_SUFFIX = ".journal-v1";

  /** Replaces the payload length in a frame that marks the end of a write. */
  private static final int END_MARKER = -1;

  private static final int BUFFER_BYTES = 1 << 16;

  private final DataOutputStream output;
  private final LongSupplier clock;
  private long nextWriteId;

  /** Receives the frames of one file in order. Write IDs count from 0 in each file. */
  public interface Visitor extends StoreWrite.Visitor {
    /** The operations that follow belong to the next write. */
    void visitWriteBegin(long time);

    void visitWriteEnd(long writeId, long time);
  }

  private StoreJournal(DataOutputStream output, LongSupplier clock) {
    this.output = output;
    this.clock = clock;
  }

  /** Returns a journal that stores nothing, for a run without a checker. */
  public static StoreJournal createDisabled() {
    return new StoreJournal(new DataOutputStream(OutputStream.nullOutputStream()), () -> 0);
  }

  /** Starts a new file under {@code directory}; files of earlier processes are kept. */
  public static StoreJournal open(Path directory, int hostIndex, String view) throws IOException {
    return open(directory, hostIndex, view, MonotonicClock::getNanos);
  }

  /** Starts a new file whose timestamps come from {@code clock}. */
  public static StoreJournal open(Path directory, int hostIndex, String view, LongSupplier clock)
      throws IOException {
    Path storeDirectory = Files.createDirectories(resolveStore(directory, hostIndex, view));
    Path file = storeDirectory.resolve("%020d%s".formatted(clock.getAsLong(), FILE_SUFFIX));
    // Unlike a channel, this stream is not closed by the interruption of one writer.
    var output = new BufferedOutputStream(new FileOutputStream(file.toFile()), BUFFER_BYTES);
    return new StoreJournal(new DataOutputStream(output), clock);
  }

  /** Records {@code write} just before the store executes it; returns the ID for endWrite. */
  public synchronized long beginWrite(StoreWrite write) {
    ByteBuffer payload = write.encode();
    try {
      output.writeLong(clock.getAsLong());
      output.writeInt(payload.limit());
      output.write(payload.array(), payload.arrayOffset(), payload.limit());
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return nextWriteId++;
  }

  /** Records that the write is now visible to readers of the store's files. */
  public synchronized void endWrite(long writeId) {
    try {
      output.writeLong(clock.getAsLong());
      output.writeInt(END_MARKER);
      output.writeLong(writeId);
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }

  /** Returns the files of one store, one per process, oldest first. */
  public static List<Path> listFiles(Path directory, int hostIndex, String view)
      throws IOException {
    Path storeDirectory = resolveStore(directory, hostIndex, view);
    if (!Files.isDirectory(storeDirectory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(storeDirectory)) {
      return files.filter(file -> file.toString().endsWith(FILE_SUFFIX)).sorted().toList();
    }
  }

  /**
   * Copies the complete frames of {@code input} to {@code output}, on another machine's clock. The
   * two offsets bound the difference of the clocks, so each write's interval covers the true one.
   */
  public static void convertTimes(
      InputStream input, OutputStream output, long minOffsetNanos, long maxOffsetNanos)
      throws IOException {
    var frames = new DataInputStream(input);
    var convertedFrames = new DataOutputStream(output);
    try {
      while (true) {
        long time = frames.readLong();
        int payloadLength = frames.readInt();
        boolean isEnd = payloadLength == END_MARKER;
        byte[] payload = new byte[isEnd ? Long.BYTES : payloadLength];
        frames.readFully(payload);
        convertedFrames.writeLong(time + (isEnd ? maxOffsetNanos : minOffsetNanos));
        convertedFrames.writeInt(payloadLength);
        convertedFrames.write(payload);
      }
    } catch (EOFException endOfFile) {
      convertedFrames.flush();
    }
  }

  /** Passes every complete frame of {@code file} to {@code visitor}. */
  public static void readFile(Path file, Visitor visitor) throws IOException {
    try (var input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES))) {
      while (true) {
        readFrame(input, visitor);
      }
    } catch (EOFException endOfFile) {
      // A frame that SIGKILL truncated belongs to a write that never began, or never finished.
    }
  }

  private static void readFrame(DataInputStream input, Visitor visitor) throws IOException {
    long time = input.readLong();
    int payloadLength = input.readInt();
    if (payloadLength == END_MARKER) {
      visitor.visitWriteEnd(input.readLong(), time);
      return;
    }
    byte[] payload = new byte[payloadLength];
    input.readFully(payload);
    visitor.visitWriteBegin(time);
    StoreWrite.decode(ByteBuffer.wrap(payload), visitor);
  }

  private static Path resolveStore(Path directory, int hostIndex, String view) {
    return directory.resolve("copy-host-" + hostIndex).resolve(view);
  }
}
