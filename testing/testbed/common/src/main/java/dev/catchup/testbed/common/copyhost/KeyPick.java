package dev.catchup.testbed.common.copyhost;

/** Which records a fault chooses. */
public enum KeyPick {
  RANDOM,
  COLD,
  HOT,
  /** Records of the shard that an earlier fault damaged. */
  SAME
}
