package dev.catchup.projection.value;

/** Rejects a document or one of its values. The message never quotes document contents. */
public final class InvalidValueException extends RuntimeException {
  public InvalidValueException(String message) {
    // No stack trace: every record of a store may be invalid.
    super(message, null, false, false);
  }
}
