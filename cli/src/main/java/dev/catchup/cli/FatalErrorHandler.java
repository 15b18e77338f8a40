package dev.catchup.cli;

import dev.catchup.cli.terminal.ErrorText;
import dev.catchup.cli.terminal.ExitCodes;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;

/**
 * Stops a node that has lost a thread to an {@link Error}, so that its supervisor restarts it.
 *
 * <p>{@code -XX:+ExitOnOutOfMemoryError} would also stop it for a failed allocation that is caught.
 * A damaged length in a Lucene file causes one, and would do so again after each restart.
 */
final class FatalErrorHandler implements Thread.UncaughtExceptionHandler {
  /** Printing a stack trace needs heap, which may be exhausted. */
  private static final byte[] OUT_OF_MEMORY_MESSAGE =
      "catchup: out of memory; raise -Xmx\n".getBytes(StandardCharsets.UTF_8);

  private final Runtime runtime = Runtime.getRuntime();
  private final PrintStream errorOutput = System.err;

  /** Loads what printing and halting need, which an exhausted heap would prevent. */
  FatalErrorHandler() {
    try {
      Class.forName("java.lang.Shutdown");
      Class.forName("java.lang.OutOfMemoryError");
      errorOutput.write(OUT_OF_MEMORY_MESSAGE, 0, 0);
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void uncaughtException(Thread thread, Throwable error) {
    try {
      if (error instanceof OutOfMemoryError) {
        errorOutput.write(OUT_OF_MEMORY_MESSAGE, 0, OUT_OF_MEMORY_MESSAGE.length);
      }
      System.err.print("catchup: internal error in thread " + thread.getName() + ": ");
      System.err.print(ErrorText.formatStackTrace(error));
    } finally {
      if (error instanceof Error) {
        // Shutdown hooks would write checkpoints of state that the thread left half changed.
        runtime.halt(ExitCodes.ERROR);
      }
    }
  }
}
