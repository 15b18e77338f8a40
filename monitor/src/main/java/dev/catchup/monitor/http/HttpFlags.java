package dev.catchup.monitor.http;

import com.linecorp.armeria.common.FlagsProvider;

/** Lets a query carry any ordinary key. Armeria loads this class as a service. */
public final class HttpFlags implements FlagsProvider {
  private static final int MAX_TARGET_LENGTH = 64 * 1024;

  /** No query parameter names a file. */
  @Override
  public Boolean allowDoubleDotsInQueryString() {
    return true;
  }

  @Override
  public Integer defaultHttp1MaxInitialLineLength() {
    return MAX_TARGET_LENGTH;
  }

  @Override
  public Long defaultHttp2MaxHeaderListSize() {
    return 2L * MAX_TARGET_LENGTH;
  }

  @Override
  public int priority() {
    return 0;
  }
}
