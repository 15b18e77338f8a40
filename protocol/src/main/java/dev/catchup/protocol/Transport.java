package dev.catchup.protocol;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.BindableService;
import io.grpc.ConnectivityState;
import io.grpc.InsecureChannelCredentials;
import io.grpc.InsecureServerCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** The only place that builds gRPC servers and channels between catchup's processes. */
public final class Transport {
  private static final int MAX_MESSAGE_BYTES = 64 << 20;
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  /** The lowest interval that grpc-java permits. */
  private static final int KEEPALIVE_INTERVAL_SECONDS = 10;

  private static final int KEEPALIVE_TIMEOUT_SECONDS = 5;
  private static final Executor RECONNECT_DELAY =
      CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS);

  private Transport() {}

  /**
   * Starts a server that listens on {@code host} only; {@code port} 0 selects a free port.
   *
   * @throws IOException naming the address, if it cannot be bound
   */
  public static Server startServer(String host, int port, BindableService... services)
      throws IOException {
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(
                new InetSocketAddress(host, port), InsecureServerCredentials.create())
            .maxInboundMessageSize(MAX_MESSAGE_BYTES)
            .permitKeepAliveTime(KEEPALIVE_INTERVAL_SECONDS / 2, SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .keepAliveTime(6 * KEEPALIVE_INTERVAL_SECONDS, SECONDS);
    List.of(services).forEach(builder::addService);
    try {
      return builder.build().start();
    } catch (IOException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw new IOException("cannot listen on " + host + ":" + port + ": " + cause.getMessage(), e);
    }
  }

  /** Opens a channel that connects on first use. Calls fail at once while the peer is down. */
  public static ManagedChannel openChannel(String host, int port) {
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(host, port, InsecureChannelCredentials.create())
            .maxInboundMessageSize(MAX_MESSAGE_BYTES)
            .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .keepAliveTime(KEEPALIVE_INTERVAL_SECONDS, SECONDS)
            .keepAliveTimeout(KEEPALIVE_TIMEOUT_SECONDS, SECONDS)
            .keepAliveWithoutCalls(true)
            .disableRetry()
            .build();
    reconnectAfterFailure(channel);
    return channel;
  }

  /** Returns the status code and the cause of a failed call. */
  public static String describeError(Throwable error) {
    Status status = Status.fromThrowable(error);
    Throwable cause = status.getCause();
    return status.getCode() + ": " + (cause != null ? cause.getMessage() : status.getDescription());
  }

  /** Overrides gRPC's exponential backoff, which grows to two minutes and is not configurable. */
  private static void reconnectAfterFailure(ManagedChannel channel) {
    ConnectivityState state = channel.getState(false);
    if (state == ConnectivityState.TRANSIENT_FAILURE) {
      RECONNECT_DELAY.execute(
          () -> {
            channel.resetConnectBackoff();
            reconnectAfterFailure(channel);
          });
    } else if (state != ConnectivityState.SHUTDOWN) {
      channel.notifyWhenStateChanged(state, () -> reconnectAfterFailure(channel));
    }
  }
}
