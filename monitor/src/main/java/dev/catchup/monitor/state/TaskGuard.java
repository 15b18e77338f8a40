package dev.catchup.monitor.state;

import org.slf4j.LoggerFactory;

/** Keeps one failure from silently ending a task that a thread or a scheduler repeats. */
public final class TaskGuard {
  private TaskGuard() {}

  /** Returns {@code task} such that it logs an exception, and treats an error as uncaught. */
  public static Runnable guardTask(Runnable task) {
    return () -> {
      Thread thread = Thread.currentThread();
      try {
        task.run();
      } catch (RuntimeException e) {
        LoggerFactory.getLogger(TaskGuard.class)
            .error("A step of {} failed, and will be repeated", thread.getName(), e);
      } catch (Error e) {
        thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
      }
    };
  }
}
