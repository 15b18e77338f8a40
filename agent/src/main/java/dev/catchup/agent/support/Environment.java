package dev.catchup.agent.support;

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
        public long generateId() {
          return ThreadLocalRandom.current().nextLong();
        }
      };

  /** Reads the monotonic clock. */
  long readNanos();

  long readWallMillis();

  /** Returns a number that no other call in the cluster returns. */
  long generateId();
}
