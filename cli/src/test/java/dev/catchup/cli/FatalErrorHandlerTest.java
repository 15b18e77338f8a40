package dev.catchup.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.cli.server.ProcessWatchdog;
import dev.catchup.cli.terminal.ExitCodes;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;

class FatalErrorHandlerTest {
  /** Catches one failed allocation, and loses a thread to another. */
  static final class AllocatingProgram {
    public static void main(String[] arguments) throws InterruptedException {
      Thread.setDefaultUncaughtExceptionHandler(new FatalErrorHandler());
      Runnable allocation = () -> System.out.println(new long[1 << 30].length);
      try {
        allocation.run();
      } catch (OutOfMemoryError _) {
        System.out.println("survived the caught error");
      }
      Thread.ofPlatform().start(allocation).join();
    }
  }

  /** Exhausts the heap for good, and catches the error as a library might. */
  static final class LeakingProgram {
    static Object[] chain = {};

    public static void main(String[] arguments) {
      Thread.setDefaultUncaughtExceptionHandler(new FatalErrorHandler());
      ProcessWatchdog.start(Duration.ofMillis(300));
      System.err.println("started");
      while (true) {
        try {
          LockSupport.parkNanos(1);
          chain = new Object[] {chain, new byte[1 << 14]};
        } catch (OutOfMemoryError _) {
          LockSupport.parkNanos(Long.MAX_VALUE);
        }
      }
    }
  }

  static final class DeadlockingProgram {
    public static void main(String[] arguments) {
      Thread.setDefaultUncaughtExceptionHandler(new FatalErrorHandler());
      ProcessWatchdog.start(Duration.ofMillis(50));
      Lock first = new ReentrantLock();
      Lock second = new ReentrantLock();
      Semaphore isSecondHeld = new Semaphore(0);
      first.lock();
      Thread.ofPlatform()
          .start(
              () -> {
                second.lock();
                isSecondHeld.release();
                first.lock();
              });
      isSecondHeld.acquireUninterruptibly();
      second.lock();
    }
  }

  @Test
  void stopsTheProcessOnlyForAnUncaughtOutOfMemoryError() throws Exception {
    assertThat(runUntilFailure(AllocatingProgram.class))
        .containsSubsequence("survived the caught error", "internal error", "OutOfMemoryError");
  }

  @Test
  void stopsAProcessWhoseHeapStaysExhausted() throws Exception {
    assertThat(runUntilFailure(LeakingProgram.class)).contains("out of memory");
  }

  @Test
  void stopsADeadlockedProcess() throws Exception {
    assertThat(runUntilFailure(DeadlockingProgram.class)).contains("threads are deadlocked");
  }

  private static String runUntilFailure(Class<?> program) throws Exception {
    Process process =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "@jvm.options",
                "-Xmx32m",
                "-cp",
                System.getProperty("java.class.path"),
                program.getName())
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(process.waitFor(Duration.ofMinutes(1))).isTrue();
      assertThat(process.exitValue()).isEqualTo(ExitCodes.ERROR);
      return new String(process.getInputStream().readAllBytes(), UTF_8);
    } finally {
      process.destroyForcibly();
    }
  }
}
