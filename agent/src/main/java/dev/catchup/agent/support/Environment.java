package dev.catchup.agent.support;

import dev.catchup.protocol.EvidenceClock;
import java.util.concurrent.ThreadLocalRandom;

/** The clocks and the randomness of an agent, which the deterministic simulation replaces. */
public interface Environment {
  Environment SYSTEM =
      new Environment() {
        @Override
        public long readNanos() {
          return System.nanoTime();
        }

        @Override
        public long readWallMillis() {
          return System.currentTimeMillis();
        }

        @Override
        public long computeAgeNanos(long nanos) {
          return EvidenceClock.SYSTEM.computeSuspendedNanos(nanos) + readNanos() - nanos;
        }

        @Override
        public long generateId() {
          return ThreadLocalRandom.current().nextLong();
        }
      };

  /** Reads the monotonic clock. */
  long readNanos();

  long readWallMillis();

  /** Returns the age of evidence from {@code nanos}, including any suspension of the machine. */
  default long computeAgeNanos(long nanos) {
    return readNanos() - nanos;
  }

  /** Returns a number that no other call in the cluster returns. */
  long generateId();
}
