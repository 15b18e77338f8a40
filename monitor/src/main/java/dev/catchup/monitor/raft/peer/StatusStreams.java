package dev.catchup.monitor.raft.peer;

import dev.catchup.protocol.v1.PeerServiceGrpc;
import dev.catchup.protocol.v1.PeerStatus;
import dev.catchup.protocol.v1.PeerStatusRequest;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/**
 * Open streams to the few peers that answered a read first. A call to every peer for each read took
 * most of a queried monitor's CPU time; see journal/idle-cost.md. One thread may use it.
 */
public final class StatusStreams {
  /** A peer authorizes a stream only when it opens, and another peer may have become faster. */
  private static final Duration STREAM_TIMEOUT = Duration.ofSeconds(10);

  private record Stream(
      BlockingClientCall<PeerStatusRequest, PeerStatus> call, PeerStatusRequest request) {}

  private final Broadcaster<?, ?> peers;
  private final Function<String, PeerStatusRequest> requestsByName;
  private final List<Stream> streams = new ArrayList<>();

  /** Creates an instance without streams, which shares the connections of {@code peers}. */
  public StatusStreams(
      Broadcaster<?, ?> peers, Function<String, PeerStatusRequest> requestsByName) {
    this.peers = peers;
    this.requestsByName = requestsByName;
  }

  /** Opens a stream to each peer among {@code names}, unless the present ones still work. */
  public void openStreams(Collection<String> names) {
    if (streams.isEmpty()) {
      names.forEach(
          name -> peers.findChannel(name).ifPresent(channel -> openStream(name, channel)));
    }
  }

  /** Returns statuses that were requested after this call began; none if any stream fails. */
  public List<PeerStatus> collectStatuses(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    List<PeerStatus> statuses = new ArrayList<>();
    try {
      for (Stream stream : streams) {
        stream
            .call()
            .write(stream.request(), deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      }
      for (Stream stream : streams) {
        PeerStatus status =
            stream.call().read(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        if (status == null) {
          throw new TimeoutException("the peer has ended the stream");
        }
        statuses.add(status);
      }
      return statuses;
    } catch (StatusException | TimeoutException _) {
      // A late response must not count for the next read, so no stream is used again.
      closeStreams();
      return List.of();
    }
  }

  public void closeStreams() {
    streams.forEach(stream -> stream.call().cancel("the stream is no longer used", null));
    streams.clear();
  }

  private void openStream(String name, ManagedChannel channel) {
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(STREAM_TIMEOUT);
    streams.add(
        new Stream(
            ClientCalls.blockingBidiStreamingCall(
                channel, PeerServiceGrpc.getStreamStatusesMethod(), options),
            requestsByName.apply(name)));
  }
}
