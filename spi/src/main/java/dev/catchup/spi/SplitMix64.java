package dev.catchup.spi;

/** The generator of {@link java.util.SplittableRandom}, with random access to its outputs. */
public final class SplitMix64 {
  private SplitMix64() {}

  public static long getOutput(long seed, int index) {
    long bits = seed + index * 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }
}
