package dev.catchup.agent.copy;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Tells waiting monitors that a result opens, changes or closes a finding. Thread-safe. */
final class FindingSignal {
  private final Lock lock = new ReentrantLock();
  private final Condition hasChanged = lock.newCondition();
  private long changeCount;

  void signalChange() {
    lock.lock();
    try {
      changeCount++;
      hasChanged.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /** Returns the number of changes once it differs from {@code knownCount}, or at the timeout. */
  long waitForChange(long knownCount, Duration timeout) throws InterruptedException {
    lock.lock();
    try {
      long remainingNanos = TimeUnit.NANOSECONDS.convert(timeout);
      while (changeCount == knownCount && remainingNanos > 0) {
        remainingNanos = hasChanged.awaitNanos(remainingNanos);
      }
      return changeCount;
    } finally {
      lock.unlock();
    }
  }
}
