package dev.catchup.monitor.raft;

import java.io.IOException;

/** A replica's start outlasted the first election timeout, so it must be started again. */
final class EarlyElectionException extends IOException {
  private static final long serialVersionUID = 1;

  EarlyElectionException() {
    super("an election began before the monitor had recovered");
  }
}
