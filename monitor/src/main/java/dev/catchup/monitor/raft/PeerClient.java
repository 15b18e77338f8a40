package dev.catchup.monitor.raft;

import dev.catchup.config.Address;
import dev.catchup.protocol.Transport;
import dev.catchup.protocol.v1.LogPosition;
import dev.catchup.protocol.v1.LogPositionRequest;
import dev.catchup.protocol.v1.PeerServiceGrpc;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.apache.ratis.server.protocol.TermIndex;

/** Calls the {@link PeerService} of one other monitor. */
final class PeerClient implements AutoCloseable {
  /** Bounds the calls that accumulate at a paused peer. */
  private static final int MAX_PENDING_CALLS = 32;

  private final ManagedChannel channel;
  private final LogPositionRequest request;
  private final Semaphore callPermits = new Semaphore(MAX_PENDING_CALLS);

  PeerClient(Address address, LogPositionRequest request) {
    this.channel = Transport.openChannel(address.host(), address.port());
    this.request = request;
  }

  /** Passes exactly one value to {@code consumer}; it is empty if the call fails. */
  void requestLastPosition(Duration timeout, Consumer<Optional<TermIndex>> consumer) {
    if (!callPermits.tryAcquire()) {
      consumer.accept(Optional.empty());
      return;
    }
    PeerServiceGrpc.newStub(channel)
        .withDeadlineAfter(timeout)
        .getLogPosition(
            request,
            new StreamObserver<>() {
              private Optional<TermIndex> position = Optional.empty();

              @Override
              public void onNext(LogPosition response) {
                position = Optional.of(TermIndex.valueOf(response.getTerm(), response.getIndex()));
              }

              @Override
              public void onError(Throwable error) {
                onCompleted();
              }

              @Override
              public void onCompleted() {
                callPermits.release();
                consumer.accept(position);
              }
            });
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
