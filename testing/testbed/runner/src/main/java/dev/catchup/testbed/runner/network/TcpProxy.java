package dev.catchup.testbed.runner.network;

import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.runner.support.Concurrency;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards the connections to one listener, so that a partition needs no root privileges. While a
 * link is blocked, neither data nor the end of the stream is delivered and no error is signalled,
 * as with dropped packets; held data arrives after the partition ends, as with retransmission.
 */
public final class TcpProxy implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TcpProxy.class);
  private static final int BUFFER_BYTES = 64 * 1024;
  private static final int ACCEPT_BACKLOG = 1024;
  private static final Duration BLOCKED_POLL_INTERVAL = Duration.ofMillis(50);

  private final Node server;
  private final Endpoint endpoint;
  private final PartitionTable partitions;
  private final Supplier<Map<Long, Node>> nodesByPid;
  private final ServerSocket listener = new ServerSocket();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  public TcpProxy(
      Node server,
      Endpoint endpoint,
      PartitionTable partitions,
      Supplier<Map<Long, Node>> nodesByPid)
      throws IOException {
    this.server = server;
    this.endpoint = endpoint;
    this.partitions = partitions;
    this.nodesByPid = nodesByPid;
    listener.bind(PortAllocator.createAddress(endpoint.advertisedPort()), ACCEPT_BACKLOG);
    threads.execute(this::acceptConnections);
  }

  private void acceptConnections() {
    try {
      while (!listener.isClosed()) {
        Socket downstream = listener.accept();
        threads.execute(() -> serveConnection(downstream));
      }
    } catch (IOException | RejectedExecutionException e) {
      if (!listener.isClosed()) {
        LOGGER.error(
            "The proxy on port {} stopped accepting connections", endpoint.advertisedPort(), e);
      }
    }
  }

  private void serveConnection(Socket downstream) {
    try (downstream;
        Socket upstream = new Socket()) {
      Node client =
          SocketOwners.findClientNode(
                  downstream.getPort(), endpoint.advertisedPort(), nodesByPid.get())
              .orElse(null);
      waitUntilUnblocked(client);
      upstream.connect(PortAllocator.createAddress(endpoint.listenPort()));
      Concurrency.runForEach(
          List.of(downstream, upstream),
          input -> forwardStream(client, input, input.equals(upstream) ? downstream : upstream));
    } catch (IOException | InterruptedException e) {
      LOGGER.debug("A connection to {} ended", server, e);
    }
  }

  private void forwardStream(@Nullable Node client, Socket input, Socket output)
      throws IOException, InterruptedException {
    output.setTcpNoDelay(true);
    byte[] buffer = new byte[BUFFER_BYTES];
    while (true) {
      int byteCount;
      try {
        byteCount = input.getInputStream().read(buffer);
      } finally {
        // A reset must not cross the partition either.
        waitUntilUnblocked(client);
      }
      if (byteCount < 0) {
        output.shutdownOutput();
        return;
      }
      output.getOutputStream().write(buffer, 0, byteCount);
    }
  }

  private void waitUntilUnblocked(@Nullable Node client) throws InterruptedException {
    while (partitions.isLinkBlocked(client, server) && !listener.isClosed()) {
      Thread.sleep(BLOCKED_POLL_INTERVAL);
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }
}
