package dev.catchup.cli;

import dev.catchup.spi.Options;
import dev.catchup.spi.Source;
import dev.catchup.spi.SourceConnector;
import java.io.IOException;

/** Lets a node start in a test that has no source store. */
public final class UnreachableSourceConnector implements SourceConnector {
  @Override
  public String getName() {
    return "unreachable";
  }

  @Override
  public Source configure(Options options) {
    return (_, _, _) -> {
      throw new IOException("the source is unreachable");
    };
  }
}
