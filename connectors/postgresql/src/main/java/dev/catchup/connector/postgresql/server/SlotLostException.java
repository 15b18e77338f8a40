package dev.catchup.connector.postgresql.server;

import java.io.IOException;

/** The slot cannot or must not be used any longer. What it delivered is still right. */
public final class SlotLostException extends IOException {
  public SlotLostException(String cause) {
    super(cause);
  }
}
