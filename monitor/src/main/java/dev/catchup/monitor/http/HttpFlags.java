package dev.catchup.monitor.http;

import com.linecorp.armeria.common.FlagsProvider;

/** Lets a query carry a key such as {@code a/../b}. Armeria loads this class as a service. */
public final class HttpFlags implements FlagsProvider {
  /** No query parameter names a file. */
  @Override
  public Boolean allowDoubleDotsInQueryString() {
    return true;
  }

  @Override
  public int priority() {
    return 0;
  }
}
