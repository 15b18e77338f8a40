package dev.catchup.testbed.checker.recording;

import dev.catchup.testbed.common.MonitorAccess;
import dev.catchup.testbed.common.events.MonotonicClock;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.pool.PoolConcurrencyPolicy;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/**
 * Sends HTTP/1.1 requests on the caller's thread. The JDK's client switches threads for each 48 KB
 * of a body, so on a busy machine it cannot read a listing within the timeout. Thread-safe.
 */
final class MonitorConnections implements Closeable {
  private static final int FIRST_BLOCK_BYTE_COUNT = 4 << 10;
  private static final int MAX_BLOCK_BYTE_COUNT = 256 << 10;

  private final MonitorAccess access;
  private final CloseableHttpClient client;

  /** No connect or read waits for longer than {@code timeout}. */
  MonitorConnections(MonitorAccess access, Duration timeout) {
    this.access = access;
    var pool =
        PoolingHttpClientConnectionManagerBuilder.create()
            .setPoolConcurrencyPolicy(PoolConcurrencyPolicy.LAX)
            .setMaxConnPerRoute(Integer.MAX_VALUE)
            .setDefaultConnectionConfig(
                ConnectionConfig.custom()
                    .setConnectTimeout(Timeout.of(timeout))
                    .setSocketTimeout(Timeout.of(timeout))
                    .setValidateAfterInactivity(TimeValue.ofSeconds(1))
                    .build());
    SSLContext sslContext = access.sslContext();
    if (sslContext != null) {
      pool.setTlsSocketStrategy(new DefaultClientTlsStrategy(sslContext));
    }
    client = HttpClients.createMinimal(pool.build());
  }

  /** Returns null unless the whole body, with status 200, has arrived by {@code deadline}. */
  @Nullable InputStream fetchBody(URI url, long deadline) {
    HttpGet request = new HttpGet(url);
    access.headers().forEach(request::addHeader);
    try {
      return client.execute(request, response -> readBody(request, response, deadline));
    } catch (IOException e) {
      return null;
    }
  }

  @Override
  public void close() throws IOException {
    client.close();
  }

  private static @Nullable InputStream readBody(
      HttpGet request, ClassicHttpResponse response, long deadline) throws IOException {
    if (response.getCode() != HttpStatus.SC_OK) {
      return null;
    }
    InputStream content = response.getEntity().getContent();
    List<InputStream> blocks = new ArrayList<>();
    byte[] block = new byte[FIRST_BLOCK_BYTE_COUNT];
    int length = 0;
    for (int count = 0; count >= 0; count = content.read(block, length, block.length - length)) {
      if (MonotonicClock.getNanos() > deadline) {
        request.cancel(); // Closing the response would read the rest of the body.
        throw new SocketTimeoutException("the body is incomplete at the deadline");
      }
      length += count;
      if (length == block.length) {
        blocks.add(new ByteArrayInputStream(block));
        block = new byte[Math.min(2 * block.length, MAX_BLOCK_BYTE_COUNT)];
        length = 0;
      }
    }
    blocks.add(new ByteArrayInputStream(block, 0, length));
    return new SequenceInputStream(Collections.enumeration(blocks));
  }
}
