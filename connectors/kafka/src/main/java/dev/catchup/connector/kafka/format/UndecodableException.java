package dev.catchup.connector.kafka.format;

/** A key or a value that no retry can decode. */
final class UndecodableException extends Exception {
  private final String reason;

  /** The {@code reason} is shown to operators, so it must not quote the record. */
  UndecodableException(String reason) {
    super(reason, null, false, false);
    this.reason = reason;
  }

  String getReason() {
    return reason;
  }
}
