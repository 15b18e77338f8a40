package dev.catchup.connector.kafka.format;

/**
 * Bounds the zeros with which the schema of one record pads its values. A few bytes can declare
 * millions of them, in each element of an array. Not thread-safe.
 */
final class ExpansionBudget {
  /** Unchecked, because values are decoded in lambdas. */
  static final class ExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  static final int MAX_DIGIT_COUNT = 16 << 20;

  private long digitCount;

  void addDigits(long count) {
    digitCount += Math.max(0, count);
    if (digitCount > MAX_DIGIT_COUNT) {
      throw new ExceededException();
    }
  }
}
