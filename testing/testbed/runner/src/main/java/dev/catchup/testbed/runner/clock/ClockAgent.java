package dev.catchup.testbed.runner.clock;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/**
 * A Java agent that adds the offset in a file to the wall clock of its JVM. The monotonic clock and
 * native code are unaffected. It runs in the bootstrap class loader, and may use the JDK only.
 */
public final class ClockAgent {
  private static final long POLL_INTERVAL_NANOS = 50_000_000;
  private static volatile long offsetMillis;

  private ClockAgent() {}

  /** The agent's entry point; {@code offsetFileName} holds milliseconds, and is 0 while absent. */
  public static void premain(String offsetFileName, Instrumentation instrumentation)
      throws UnmodifiableClassException {
    Path offsetFile = Path.of(offsetFileName);
    readOffset(offsetFile);
    Thread.ofPlatform()
        .name("clock-agent")
        .daemon()
        .start(
            () -> {
              while (true) {
                LockSupport.parkNanos(POLL_INTERVAL_NANOS);
                readOffset(offsetFile);
              }
            });
    instrumentation.addTransformer(new ClockCallRewriter(), true);
    for (Class<?> loadedClass : instrumentation.getAllLoadedClasses()) {
      if (ClockCallRewriter.isJdkClockClass(loadedClass.getName().replace('.', '/'))) {
        instrumentation.retransformClasses(loadedClass);
      }
    }
  }

  private static void readOffset(Path offsetFile) {
    try {
      offsetMillis = Files.exists(offsetFile) ? Long.parseLong(Files.readString(offsetFile)) : 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Called by rewritten code. */
  public static long addOffset(long epochMillis) {
    return epochMillis + offsetMillis;
  }

  /** Called by rewritten code. */
  public static Instant addOffset(Instant instant) {
    return instant.plusMillis(offsetMillis);
  }
}
