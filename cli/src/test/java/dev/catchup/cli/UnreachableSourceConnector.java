package dev.catchup.cli;

import dev.catchup.spi.Options;
import dev.catchup.spi.Source;
import dev.catchup.spi.SourceConnector;
import java.io.IOException;
import java.util.logging.Logger;

/** Lets a node start in a test that has no source store. */
public final class UnreachableSourceConnector implements SourceConnector {
  @Override
  public String getName() {
    return "unreachable";
  }

  @Override
  public Source configure(Options options) {
    // Some drivers log their settings.
    options.findString("url").ifPresent(url -> Logger.getLogger("driver").warning("Bad " + url));
    return (_, _, _) -> {
      throw new IOException("the source is unreachable");
    };
  }
}
