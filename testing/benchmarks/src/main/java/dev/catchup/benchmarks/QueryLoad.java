package dev.catchup.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Sends open-loop GET requests over one HTTP/2 connection to loopback. It uses Netty's codec
 * directly, because a full client needs as much CPU as the monitor, and its GC pauses would count
 * as the monitor's latency.
 */
final class QueryLoad extends Http2FrameAdapter implements AutoCloseable {
  /** A request whose response body must contain {@code expectedText}. */
  record Query(String path, String expectedText) {}

  private record Exchange(Query query, long scheduledNanos, StringBuilder body) {}

  private static final int MAX_OUTSTANDING_COUNT = 20_000;
  private static final long RESPONSE_TIMEOUT_SECONDS = 30;

  private final EventLoopGroup eventLoop =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Http2ConnectionHandler handler =
      new Http2ConnectionHandlerBuilder().server(false).frameListener(this).build();
  private final ChannelHandlerContext context;
  private final Semaphore permits = new Semaphore(MAX_OUTSTANDING_COUNT);

  // The event loop owns these while any permit is taken.
  private final Map<Integer, Exchange> exchangesByStreamId = new HashMap<>();
  private final Histogram latencyMicros = new Histogram(3);
  private @Nullable String wrongResponse;

  QueryLoad(int port) throws InterruptedException {
    context =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .handler(handler)
            .connect("127.0.0.1", port)
            .sync()
            .channel()
            .pipeline()
            .context(handler);
  }

  /** Returns latencies in microseconds, counted from each query's scheduled time. */
  Histogram sendQueries(int queriesPerSecond, Duration duration, LongFunction<Query> queriesByIndex)
      throws InterruptedException {
    latencyMicros.reset();
    long startNanos = System.nanoTime();
    for (long index = 0; index < duration.toSeconds() * queriesPerSecond; index++) {
      long scheduledNanos = startNanos + index * 1_000_000_000 / queriesPerSecond;
      Exchange exchange =
          new Exchange(queriesByIndex.apply(index), scheduledNanos, new StringBuilder());
      while (System.nanoTime() - scheduledNanos < 0) {
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      }
      acquirePermits(1);
      eventLoop.execute(() -> writeRequest(exchange));
    }
    acquirePermits(MAX_OUTSTANDING_COUNT);
    permits.release(MAX_OUTSTANDING_COUNT);
    Measurements.checkResult(wrongResponse == null, String.valueOf(wrongResponse));
    return latencyMicros.copy();
  }

  /** The default window of 64 KiB would make the monitor wait for this client after a pause. */
  @Override
  public void onSettingsAckRead(ChannelHandlerContext unused) throws Http2Exception {
    Http2Connection connection = handler.connection();
    connection
        .local()
        .flowController()
        .incrementWindowSize(connection.connectionStream(), 16 << 20);
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext unused, int streamId, ByteBuf data, int padding, boolean isLast) {
    Exchange exchange = exchangesByStreamId.get(streamId);
    if (exchange != null) {
      exchange.body().append(data.toString(UTF_8));
      if (isLast) {
        exchangesByStreamId.remove(streamId);
        latencyMicros.recordValue((System.nanoTime() - exchange.scheduledNanos()) / 1000);
        if (exchange.body().indexOf(exchange.query().expectedText()) < 0) {
          wrongResponse = exchange.query().path() + ": " + exchange.body();
        }
        permits.release();
      }
    }
    return data.readableBytes() + padding;
  }

  @Override
  public void close() {
    var _ = eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  private void acquirePermits(int count) throws InterruptedException {
    Measurements.checkResult(
        permits.tryAcquire(count, RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS),
        "a query has no response");
  }

  private void writeRequest(Exchange exchange) {
    int streamId = handler.connection().local().incrementAndGetNextStreamId();
    exchangesByStreamId.put(streamId, exchange);
    Http2Headers headers =
        new DefaultHttp2Headers(false)
            .method("GET")
            .scheme("http")
            .authority("127.0.0.1")
            .path(exchange.query().path());
    var _ =
        handler.encoder().writeHeaders(context, streamId, headers, 0, true, context.newPromise());
    handler.flush(context);
  }
}
