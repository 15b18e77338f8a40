package dev.catchup.core.inference;

import java.util.Random;

/** The writes of a source, per second. Each also inserts a new key every 4 s. */
enum Workload {
  /** 50 updates of 100,000 keys. */
  LARGE_TABLE,
  /** 50 updates of 250 keys, so each key is rewritten within seconds. */
  SMALL_TABLE,
  /** 50 updates of 100,000 keys, with a Zipf distribution. */
  SKEWED,
  /** 10 updates of one key, and 40 inserts. */
  ONE_HOT_KEY,
  /** 50 updates of 10 keys. */
  ONLY_HOT_KEYS,
  /** 50 updates of 50 keys, so most keys are written in each round. */
  TINY_TABLE,
  /** 30 updates of 210 keys, in a fixed cyclic order. */
  ROUND_ROBIN,
  /** 40 updates of 2,000 keys that alternate between two values. */
  TWO_VALUES,
  /** Half an update of 100 keys that alternate between a value and its deletion. */
  QUIET,
  /** 10 updates of 100,000 keys, and once 2,000 at one position. */
  LARGE_TRANSACTION;

  static final int KEY_COUNT = 100_000;
  private static final int TRANSACTION_SECOND = 70;

  void commitWrites(SourceLog log, int second, Random random) {
    switch (this) {
      case LARGE_TABLE -> repeatAction(50, () -> log.commitUpdate(random.nextInt(KEY_COUNT)));
      case SMALL_TABLE -> repeatAction(50, () -> log.commitUpdate(random.nextInt(250)));
      case SKEWED ->
          repeatAction(
              50, () -> log.commitUpdate((int) Math.pow(KEY_COUNT, random.nextDouble()) - 1));
      case ONE_HOT_KEY ->
          repeatAction(50, () -> log.commitUpdate(random.nextInt(5) == 0 ? 0 : log.allocateKey()));
      case ONLY_HOT_KEYS -> repeatAction(50, () -> log.commitUpdate(random.nextInt(10)));
      case TINY_TABLE -> repeatAction(50, () -> log.commitUpdate(random.nextInt(50)));
      case ROUND_ROBIN -> {
        for (int offset = 0; offset < 30; offset++) {
          log.commitUpdate((second * 30 + offset) % 210);
        }
      }
      case TWO_VALUES -> repeatAction(40, () -> log.commitToggle(random.nextInt(2000), 1));
      case QUIET ->
          repeatAction(
              random.nextInt(2), () -> log.commitToggle(random.nextInt(100), SourceLog.DELETED));
      case LARGE_TRANSACTION -> {
        repeatAction(10, () -> log.commitUpdate(random.nextInt(KEY_COUNT)));
        if (second == TRANSACTION_SECOND) {
          log.commitTransaction(2000);
        }
      }
    }
    if (second % 4 == 0) {
      log.commitUpdate(log.allocateKey());
    }
  }

  private static void repeatAction(int count, Runnable action) {
    for (int index = 0; index < count; index++) {
      action.run();
    }
  }
}
