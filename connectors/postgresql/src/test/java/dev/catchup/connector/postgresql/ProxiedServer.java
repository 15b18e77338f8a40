package dev.catchup.connector.postgresql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.catchup.connector.contract.ServerProbe;
import dev.catchup.connector.contract.StoreProxy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;

/** A server behind a proxy that stalls or rejects requests, for the connector contracts. */
final class ProxiedServer implements ServerProbe, AutoCloseable {
  /** The fields of the ErrorResponse of a server without a free connection. */
  private static final byte[] TOO_MANY_CONNECTIONS =
      "SFATAL\0C53300\0Msorry, too many clients already\0\0".getBytes(UTF_8);

  private final TestServer server;
  private final StoreProxy proxy;
  private final boolean hasDurableSlot;

  /** A rejection closes the connection, which only a durable slot survives. */
  ProxiedServer(TestServer server, boolean hasDurableSlot) throws IOException {
    this.server = server;
    this.hasDurableSlot = hasDurableSlot;
    proxy = new StoreProxy(server.getPort());
  }

  String getUrl() {
    return server.getUrl().replace(":" + server.getPort(), ":" + proxy.getPort())
        + "&sslmode=disable&socketTimeout=5";
  }

  /** Adds each request to {@code count}, until the result is closed. */
  Fault countRequests(AtomicInteger count) {
    return proxy.stallRequests(_ -> count.incrementAndGet() < 0);
  }

  /** Runs {@code action} before each request, until the result is closed. */
  Fault runBeforeRequests(Callable<?> action) {
    return proxy.stallRequests(
        _ -> {
          new FutureTask<>(action).run();
          return false;
        });
  }

  /** Delays each request that contains {@code text}, until the result is closed. */
  Fault delayRequests(String text, Duration delay) {
    return proxy.stallRequests(
        request -> {
          if (UTF_8.decode(request).toString().contains(text)) {
            Uninterruptibles.sleepUninterruptibly(delay);
          }
          return false;
        });
  }

  @Override
  public int countHeldResources() throws SQLException {
    return server.countConnectorResources();
  }

  @Override
  public Optional<Fault> stallRequests() {
    return Optional.of(proxy.stallRequests());
  }

  @Override
  public Optional<Fault> rejectRequests() {
    int length = Integer.BYTES + TOO_MANY_CONNECTIONS.length;
    byte[] response =
        ByteBuffer.allocate(1 + length)
            .put((byte) 'E')
            .putInt(length)
            .put(TOO_MANY_CONNECTIONS)
            .array();
    return hasDurableSlot ? Optional.of(proxy.rejectRequests(response)) : Optional.empty();
  }

  @Override
  public void close() throws IOException {
    proxy.close();
  }
}
