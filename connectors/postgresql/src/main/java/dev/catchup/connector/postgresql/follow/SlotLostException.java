package dev.catchup.connector.postgresql.follow;

import java.io.IOException;

/** The slot cannot or must not be used any longer. What it delivered is still right. */
public final class SlotLostException extends IOException {
  SlotLostException(String cause) {
    super(cause);
  }
}
