package dev.catchup.agent.copy;

import dev.catchup.agent.copy.audit.CompletedRead;
import dev.catchup.agent.copy.audit.StoreAudit;
import dev.catchup.agent.copy.link.LinkEvent;
import dev.catchup.agent.copy.link.RequestIds;
import dev.catchup.agent.support.Environment;
import dev.catchup.config.Address;
import dev.catchup.config.NodeAddress;
import dev.catchup.core.gap.GapPolicy;
import dev.catchup.core.round.CopyMessage;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.protocol.AuditCodec;
import dev.catchup.protocol.v1.CopyFrame;
import dev.catchup.protocol.v1.RoundReply;
import dev.catchup.protocol.v1.RoundRequest;
import dev.catchup.protocol.v1.RoundRequests;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.SourceSchema;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;

/**
 * A {@link StoreAudit} whose requests wait until a test answers them. Its links connect at once.
 */
final class TestAudit implements StoreAudit.Actions {
  record Request(NodeAddress agent, long snapshotAgeMillis, RoundRequest proto) {
    CopyMessage decodeMessage() {
      return AuditCodec.decodeCopyMessage(proto.getMessage());
    }

    RoundReply.Builder createReply(SourceMessage message) {
      return RoundReply.newBuilder()
          .setId(proto.getId())
          .setSnapshotTimeMillis(-snapshotAgeMillis)
          .setMessage(AuditCodec.encodeSourceMessage(message));
    }
  }

  static final NodeAddress PREFERRED = new NodeAddress("preferred", Address.parse("127.0.0.1:1"));
  static final NodeAddress STANDBY = new NodeAddress("standby", Address.parse("127.0.0.1:2"));
  static final GapPolicy POLICY =
      new GapPolicy(true, false, Duration.ofSeconds(45), Duration.ofSeconds(1));

  final StoreAudit audit;
  final Deque<Request> requests = new ArrayDeque<>();
  final List<NodeAddress> hurriedAgents = new ArrayList<>();
  final List<Long> releasedIds = new ArrayList<>();
  private final Environment environment;
  private final Deque<NodeAddress> connectingAgents = new ArrayDeque<>();
  private boolean hasDeferredStep;

  TestAudit(Environment environment, NodeAddress... agents) {
    this.environment = environment;
    audit =
        new StoreAudit(
            RoundRequests.getDefaultInstance(), POLICY, new RequestIds(0), this, environment);
    audit.applySettings(POLICY, _ -> List.of(agents));
  }

  /** Ends a read that has taken no time. */
  void finishRead() {
    finishRead(environment.readNanos());
  }

  void finishRead(long startNanos) {
    while (!connectingAgents.isEmpty()) {
      audit.acceptEvent(connectingAgents.remove(), new LinkEvent.Connected());
    }
    ReadTime time = new ReadTime(startNanos, OptionalLong.of(startNanos));
    audit.acceptRead(new CompletedRead(time, environment.readNanos(), 0));
  }

  void sendReply(Request request, RoundReply.Builder reply) {
    long nowNanos = environment.readNanos();
    audit.acceptEvent(
        request.agent(),
        new LinkEvent.Replies(List.of(reply.build()), List.of(), nowNanos, nowNanos));
  }

  /** Returns false if no step was waiting. */
  boolean runDeferredStep() {
    boolean wasWaiting = hasDeferredStep;
    hasDeferredStep = false;
    if (wasWaiting) {
      audit.runDeferredStep();
    }
    return wasWaiting;
  }

  @Override
  public void subscribe(NodeAddress agent) {
    connectingAgents.add(agent);
  }

  @Override
  public void unsubscribe(NodeAddress agent) {}

  @Override
  public void sendFrame(NodeAddress agent, CopyFrame.Builder frame) {
    releasedIds.addAll(frame.getReleasedIdsList());
    for (RoundRequests rounds : frame.getRoundsList()) {
      rounds
          .getRequestsList()
          .forEach(proto -> requests.add(new Request(agent, rounds.getSnapshotAgeMillis(), proto)));
    }
  }

  @Override
  public void hurryRenewal(NodeAddress agent) {
    hurriedAgents.add(agent);
  }

  @Override
  public void rescheduleRead() {}

  @Override
  public void scheduleDeferredStep() {
    hasDeferredStep = true;
  }

  @Override
  public void applySchema(ShardId shard, SourceSchema schema) {}
}
