package dev.catchup.monitor.raft;

import java.io.IOException;

/** The members in a monitor's stored log do not include that monitor, so Ratis cannot run on it. */
final class NonMemberLogException extends IOException {
  private static final long serialVersionUID = 1;

  NonMemberLogException() {
    super("this monitor is not a member in its stored log");
  }
}
