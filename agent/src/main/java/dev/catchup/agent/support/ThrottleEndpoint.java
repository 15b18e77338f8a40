package dev.catchup.agent.support;

import dev.catchup.core.inventory.Throttle;
import dev.catchup.protocol.OperatorCodec;
import dev.catchup.protocol.v1.ThrottleServiceGrpc;
import dev.catchup.protocol.v1.ThrottlesRequest;
import dev.catchup.protocol.v1.ThrottlesResponse;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Receives the throttles that monitors publish, and tells which one applies. Thread-safe. */
public final class ThrottleEndpoint extends ThrottleServiceGrpc.ThrottleServiceImplBase {
  /** Keeps the sender's wall clock, so that an expiry needs neither a monitor nor this host's. */
  private record Publication(List<Throttle> throttles, long timeMillis, long arrivalNanos) {}

  private volatile Publication publication = new Publication(List.of(), 0, System.nanoTime());

  @Override
  public void applyThrottles(ThrottlesRequest request, StreamObserver<ThrottlesResponse> observer) {
    List<Throttle> throttles =
        request.getThrottlesList().stream().map(OperatorCodec::decodeThrottle).toList();
    publication = new Publication(throttles, request.getTimeMillis(), System.nanoTime());
    observer.onNext(ThrottlesResponse.getDefaultInstance());
    observer.onCompleted();
  }

  public Optional<Throttle> findThrottle(String view) {
    Publication last = publication;
    long timeMillis =
        last.timeMillis() + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - last.arrivalNanos());
    return Throttle.findStrictest(
        last.throttles().stream().filter(throttle -> !throttle.isExpired(timeMillis)).toList(),
        view);
  }

  public boolean isPaused(String view) {
    return findThrottle(view).filter(Throttle::isPause).isPresent();
  }
}
