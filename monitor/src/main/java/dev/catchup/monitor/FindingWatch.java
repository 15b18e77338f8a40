package dev.catchup.monitor;

import dev.catchup.protocol.v1.FindingChanges;
import dev.catchup.protocol.v1.ReportServiceGrpc;
import io.grpc.Channel;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Keeps one call open to a copy agent, which answers it when a finding changes. The answer is no
 * evidence: it only makes the monitor collect the reports before their next turn.
 */
final class FindingWatch implements StreamObserver<FindingChanges> {
  /** Longer than an agent holds a call. */
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);

  private final Channel channel;
  private final Runnable onChange;
  private final AtomicBoolean isCallPending = new AtomicBoolean();
  private volatile FindingChanges known = FindingChanges.getDefaultInstance();

  FindingWatch(Channel channel, Runnable onChange) {
    this.channel = channel;
    this.onChange = onChange;
  }

  /** Starts the call, unless it is open. */
  void startCall() {
    if (isCallPending.compareAndSet(false, true)) {
      ReportServiceGrpc.newStub(channel)
          .withDeadlineAfter(CALL_TIMEOUT)
          .waitForFindingChange(known, this);
    }
  }

  @Override
  public void onNext(FindingChanges changes) {
    known = changes;
  }

  @Override
  public void onError(Throwable error) {
    isCallPending.set(false); // The collection of the reports states the failure.
  }

  @Override
  public void onCompleted() {
    isCallPending.set(false);
    onChange.run();
  }
}
