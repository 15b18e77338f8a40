package dev.catchup.connector.contract;

import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.RowHasher;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.jspecify.annotations.Nullable;

/** Drives a reader as the agent does: after a failed read it closes it and opens another. */
public final class CopyFollower implements Closeable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final long SCRUB_STEP_BYTE_COUNT = 16 * 1024;

  private final Copy copy;
  private final Set<Integer> shards;
  private final RowHasher hasher;
  private final RecordingCopySink sink = new RecordingCopySink();
  private @Nullable CopyReader reader;

  public CopyFollower(Copy copy, Set<Integer> shards, RowHasher hasher) {
    this.copy = copy;
    this.shards = Set.copyOf(shards);
    this.hasher = hasher;
  }

  public RecordingCopySink getSink() {
    return sink;
  }

  /** Returns the current reader, and opens one if there is none. */
  public CopyReader getReader() throws IOException {
    if (reader == null) {
      reader = copy.openReader(shards, hasher);
    }
    return reader;
  }

  public void readChanges() throws IOException {
    try {
      getReader().readChanges(sink);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Reads until {@code assertion} holds after a successful read. */
  public void readUntil(ThrowingRunnable assertion) {
    waitUntil(
        () -> {
          readChanges();
          assertion.run();
        });
  }

  /** Retries {@code assertion} on this thread while it fails or throws {@link IOException}. */
  public static void waitUntil(ThrowingRunnable assertion) {
    Awaitility.await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20))
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(assertion);
  }

  /** Scrubs until the current pass is complete, and returns the number of bytes read. */
  public long completeScrubPass() throws IOException {
    long readByteCount = 0;
    CopyReader.ScrubStep step;
    do {
      step = getReader().scrubStorage(SCRUB_STEP_BYTE_COUNT);
      readByteCount += step.readByteCount();
    } while (!step.isPassComplete());
    return readByteCount;
  }

  /** Writes a checkpoint and closes the reader. The sink keeps its state, as the agent's does. */
  public byte[] suspendReader() throws IOException {
    ByteArrayOutputStream checkpoint = new ByteArrayOutputStream();
    getReader().writeCheckpoint(new DataOutputStream(checkpoint));
    close();
    return checkpoint.toByteArray();
  }

  public void resumeReader(byte[] checkpoint) throws IOException {
    reader =
        copy.resumeReader(
            shards, hasher, new DataInputStream(new ByteArrayInputStream(checkpoint)));
  }

  /** Closes the current reader; the next read opens another. */
  @Override
  public void close() throws IOException {
    CopyReader closedReader = reader;
    reader = null;
    if (closedReader != null) {
      closedReader.close();
    }
  }
}
