package dev.catchup.monitor.raft;

import java.util.Optional;
import org.apache.ratis.util.Daemon;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;

/** The threads of one Ratis server, which does not notice when one of them dies. */
final class RatisThreads extends ThreadGroup {
  private volatile @Nullable String failure;

  RatisThreads(String monitorName) {
    super("raft-" + monitorName);
  }

  /**
   * Keeps Ratis from ending the process when it cannot bind its port. It installs a default handler
   * of uncaught exceptions, which would then let the process run on after an {@link Error}.
   */
  static synchronized void disableSystemExit() {
    Thread.UncaughtExceptionHandler handler = Thread.getDefaultUncaughtExceptionHandler();
    ExitUtils.disableSystemExit();
    Thread.setDefaultUncaughtExceptionHandler(handler);
  }

  Optional<String> findFailure() {
    return Optional.ofNullable(failure);
  }

  @Override
  public void uncaughtException(Thread thread, Throwable error) {
    // Threads of shared pools inherit the group from whichever thread starts them.
    if (thread instanceof Daemon) {
      failure = "the thread " + thread.getName() + " has died of " + error;
    }
    super.uncaughtException(thread, error);
  }
}
