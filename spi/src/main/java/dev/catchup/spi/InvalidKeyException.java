package dev.catchup.spi;

/** Rejects a key that an operator typed. The message shows the form that the source's keys have. */
public final class InvalidKeyException extends IllegalArgumentException {
  public InvalidKeyException(String message) {
    super(message);
  }
}
