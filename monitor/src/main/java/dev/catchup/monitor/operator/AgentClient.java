package dev.catchup.monitor.operator;

import com.google.common.collect.Sets;
import dev.catchup.config.AgentConfig;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.NodeAddress;
import dev.catchup.protocol.Transport;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import io.grpc.stub.AbstractStub;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Makes unary calls to agents, over one channel each. Thread-safe. */
public final class AgentClient implements AutoCloseable {
  /** Starts a call on a stub. */
  interface Invocation<S, R> {
    void startCall(S stub, StreamObserver<R> observer);
  }

  /** A failed call; the message names the agent and the cause. */
  static final class CallException extends Exception {
    private static final long serialVersionUID = 1;

    CallException(String message) {
      super(message, null, false, false);
    }
  }

  private final Supplier<ClusterConfig> config;
  private final Transport transport;
  private final Map<NodeAddress, ManagedChannel> channels = new ConcurrentHashMap<>();

  public AgentClient(Supplier<ClusterConfig> config, Transport transport) {
    this.config = config;
    this.transport = transport;
  }

  /** The future fails only with a {@link CallException}. */
  <S extends AbstractStub<S>, R> CompletableFuture<R> callAgent(
      String agentName,
      Function<Channel, S> stubFactory,
      Duration timeout,
      Invocation<S, R> invocation) {
    AgentConfig agent = config.get().findAgent(agentName).orElse(null);
    if (agent == null) {
      return CompletableFuture.failedFuture(
          new CallException("agent " + agentName + " is not in this monitor's configuration"));
    }
    ManagedChannel channel =
        channels.computeIfAbsent(
            agent.getNodeAddress(),
            node ->
                transport.openChannel(node.name(), node.address().host(), node.address().port()));
    CompletableFuture<R> response = new CompletableFuture<>();
    invocation.startCall(
        stubFactory.apply(channel).withDeadlineAfter(timeout),
        new FutureObserver<>(agent, response));
    return response;
  }

  static <R> R awaitResponse(CompletableFuture<R> response)
      throws CallException, InterruptedException {
    try {
      return response.get();
    } catch (ExecutionException e) {
      throw (CallException) Objects.requireNonNull(e.getCause());
    }
  }

  /** Closes the channels to addresses that have left the configuration. */
  void closeUnusedChannels() {
    Set<NodeAddress> used =
        config.get().agents().stream().map(AgentConfig::getNodeAddress).collect(Collectors.toSet());
    for (NodeAddress address : Sets.difference(channels.keySet(), used).immutableCopy()) {
      Optional.ofNullable(channels.remove(address)).ifPresent(ManagedChannel::shutdownNow);
    }
  }

  @Override
  public void close() {
    channels.values().forEach(ManagedChannel::shutdownNow);
  }

  private record FutureObserver<R>(AgentConfig agent, CompletableFuture<R> response)
      implements StreamObserver<R> {
    @Override
    public void onNext(R value) {
      response.complete(value);
    }

    @Override
    public void onError(Throwable error) {
      response.completeExceptionally(
          new CallException(
              "the call to agent %s at %s failed with %s"
                  .formatted(agent.name(), agent.address(), Transport.describeError(error))));
    }

    @Override
    public void onCompleted() {}
  }
}
