package dev.catchup.connector.http;

import dev.catchup.spi.Options;
import dev.catchup.spi.WatermarkConnector;
import dev.catchup.spi.WatermarkSource;

/** Takes a copy's watermarks from a value that its applier serves over HTTP. */
public final class HttpWatermarkConnector implements WatermarkConnector {
  @Override
  public String getName() {
    return "http";
  }

  @Override
  public WatermarkSource configure(Options options) {
    RequestTemplate requests = RequestTemplate.parseOptions(options);
    BodyFormat format = BodyFormat.parseOptions(options);
    return shards -> new HttpWatermarkReader(requests, format, shards);
  }
}
