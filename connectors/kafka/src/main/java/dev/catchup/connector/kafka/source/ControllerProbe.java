package dev.catchup.connector.kafka.source;

import dev.catchup.connector.kafka.client.BatchClient;
import dev.catchup.connector.kafka.client.KafkaSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;

/**
 * Checks that one broker reaches the controller. A broker that has lost it keeps answering as a
 * leader, long after another was elected.
 *
 * <p>The controller's answer also tells when it last heard from each other broker. That renews
 * their leases, so a reader sends one check per interval, however many brokers it reads.
 */
final class ControllerProbe implements AutoCloseable {
  /** An idle broker fetches from the controller twice per second. */
  private static final Duration MAX_FETCH_AGE = Duration.ofSeconds(1);

  private final Node broker;
  private final Map<Node, ControllerProbe> probesByBroker;
  private final BatchClient client;
  private final Worker worker;
  private final ControllerLease lease = new ControllerLease(System.nanoTime());
  private final CheckBackoff backoff = new CheckBackoff(System.nanoTime());
  private volatile Future<?> lastCheck = CompletableFuture.completedFuture(null);
  private volatile long lastCheckNanos = System.nanoTime() - lease.getCheckIntervalNanos();

  /** False after each failed check, because the broker may have restarted with other settings. */
  private volatile boolean hasSessionDuration;

  /** {@code probesByBroker} is read on other threads. */
  ControllerProbe(
      KafkaSettings settings,
      String clientId,
      Node broker,
      Map<Node, ControllerProbe> probesByBroker) {
    this.broker = broker;
    this.probesByBroker = probesByBroker;
    String name = clientId + "-probe-" + broker.id();
    client = settings.createBatchClient(name);
    worker = new Worker(name);
  }

  /** Returns whether the broker is known to have had no contact for long enough to be deposed. */
  boolean isIsolated() {
    return lease.isIsolated(System.nanoTime());
  }

  /**
   * Starts a check, if one is due. It waits while the controller fails over, so no head awaits it.
   */
  void requestCheck() {
    long nowNanos = System.nanoTime();
    if (lastCheck.isDone()
        && nowNanos - lastCheckNanos >= lease.getCheckIntervalNanos()
        && !canAwaitOtherCheck(nowNanos)) {
      lastCheckNanos = nowNanos;
      lastCheck = worker.submitTask(this::checkContact, () -> {});
    }
  }

  /**
   * Returns whether no other broker can have been elected. If that is not known, it waits for a
   * check during the first check interval.
   *
   * @param awaitsStart whether to wait until a new lease is valid, too
   */
  boolean awaitLease(boolean awaitsStart) throws InterruptedException, ExecutionException {
    if (!hasLease() && !isIsolated()) {
      try {
        long elapsedNanos = System.nanoTime() - lastCheckNanos;
        lastCheck.get(lease.getCheckIntervalNanos() - elapsedNanos, TimeUnit.NANOSECONDS);
      } catch (TimeoutException _) {
        // Another probe may have renewed the lease.
      }
      if (awaitsStart && !isIsolated()) {
        TimeUnit.NANOSECONDS.sleep(lease.getStartDelayNanos(System.nanoTime()));
      }
    }
    return hasLease();
  }

  boolean hasLease() {
    return lease.isValid(System.nanoTime());
  }

  @Override
  public void close() {
    client.cancelRequests();
    worker.shutDown(client::close);
  }

  /** Otherwise a slow controller would receive one request for each broker in place of one. */
  private boolean canAwaitOtherCheck(long nowNanos) {
    return lease.hasHalfRemaining(nowNanos)
        && probesByBroker.values().stream()
            .anyMatch(probe -> probe.hasSessionDuration && !probe.lastCheck.isDone());
  }

  private boolean checkContact() {
    long requestNanos = System.nanoTime();
    Optional<Map<Integer, Duration>> fetchAges;
    try {
      if (!hasSessionDuration) {
        client.findMinSessionDuration(broker).ifPresent(lease::setMinSessionDuration);
        hasSessionDuration = true;
      }
      if (backoff.isDelaying(requestNanos)) {
        // The broker may be isolated meanwhile, and then needs its recovery period.
        lease.recordCheck(requestNanos, requestNanos, false);
        return false;
      }
      fetchAges = client.queryController(broker);
    } catch (IOException | KafkaException _) {
      fetchAges = Optional.empty();
    }
    hasSessionDuration = fetchAges.isPresent();
    boolean isCurrent = fetchAges.filter(ages -> hasCurrentMetadata(broker, ages)).isPresent();
    lease.recordCheck(requestNanos, System.nanoTime(), isCurrent);
    backoff.recordCheck(requestNanos, System.nanoTime(), fetchAges.isPresent());
    fetchAges.ifPresent(
        ages ->
            probesByBroker.values().forEach(probe -> probe.acceptFetchAges(ages, requestNanos)));
    return isCurrent;
  }

  /**
   * A broker forwards requests and fetches metadata on separate connections, so the controller's
   * answer alone proves nothing. {@code agesByBroker} is empty if the controller does not tell.
   */
  static boolean hasCurrentMetadata(Node broker, Map<Integer, Duration> agesByBroker) {
    return agesByBroker.isEmpty()
        || agesByBroker.getOrDefault(broker.id(), MAX_FETCH_AGE).compareTo(MAX_FETCH_AGE) < 0;
  }

  private void acceptFetchAges(Map<Integer, Duration> agesByBroker, long requestNanos) {
    Duration age = agesByBroker.get(broker.id());
    if (hasSessionDuration
        && age != null
        && hasCurrentMetadata(broker, agesByBroker)
        && lease.extendLease(requestNanos - age.toNanos(), System.nanoTime())) {
      lastCheckNanos = requestNanos;
    }
  }
}
