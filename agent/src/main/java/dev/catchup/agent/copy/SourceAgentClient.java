package dev.catchup.agent.copy;

import dev.catchup.config.AgentConfig;
import dev.catchup.config.NodeAddress;
import dev.catchup.protocol.Transport;
import dev.catchup.protocol.v1.AuditRequest;
import dev.catchup.protocol.v1.AuditResponse;
import dev.catchup.protocol.v1.AuditServiceGrpc;
import dev.catchup.protocol.v1.KeyLookupRequest;
import dev.catchup.protocol.v1.KeyLookupResponse;
import io.grpc.ManagedChannel;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Calls source agents, over one channel each. Thread-safe. */
final class SourceAgentClient {
  private final Map<NodeAddress, ManagedChannel> channels = new ConcurrentHashMap<>();
  private final Transport transport;

  SourceAgentClient(Transport transport) {
    this.transport = transport;
  }

  /** Throws {@link io.grpc.StatusRuntimeException} if the call fails. */
  AuditResponse exchangeMessages(AgentConfig agent, AuditRequest request, Duration timeout) {
    return createStub(agent, timeout).exchangeMessages(request);
  }

  /** Throws {@link io.grpc.StatusRuntimeException} if the call fails. */
  KeyLookupResponse locateKeys(AgentConfig agent, KeyLookupRequest request, Duration timeout) {
    return createStub(agent, timeout).locateKeys(request);
  }

  private AuditServiceGrpc.AuditServiceBlockingStub createStub(
      AgentConfig agent, Duration timeout) {
    ManagedChannel channel =
        channels.computeIfAbsent(
            agent.getNodeAddress(),
            node ->
                transport.openChannel(node.name(), node.address().host(), node.address().port()));
    return AuditServiceGrpc.newBlockingStub(channel).withDeadlineAfter(timeout);
  }

  void closeChannels() {
    channels.values().forEach(ManagedChannel::shutdownNow);
    channels.clear();
  }
}
