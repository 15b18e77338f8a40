package dev.catchup.agent.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.config.Address;
import dev.catchup.config.AgentConfig;
import dev.catchup.core.round.SourceMessage.Query;
import dev.catchup.protocol.AuditCodec;
import dev.catchup.protocol.ProtocolVersion;
import dev.catchup.protocol.Transport;
import dev.catchup.protocol.v1.AuditRequest;
import dev.catchup.protocol.v1.AuditResponse;
import dev.catchup.protocol.v1.AuditServiceGrpc;
import io.grpc.Context;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RoundBatchTest {
  private final List<Long> narrowingTimeoutsSeconds = new CopyOnWriteArrayList<>();

  /** Answers a snapshot with a query, and lets each narrowing call time out. */
  private final class LossyEndpoint extends AuditServiceGrpc.AuditServiceImplBase {
    @Override
    public void exchangeMessages(AuditRequest request, StreamObserver<AuditResponse> observer) {
      if (request.getMessages(0).hasAnswer()) {
        narrowingTimeoutsSeconds.add(
            Context.current().getDeadline().timeRemaining(TimeUnit.SECONDS));
        observer.onError(Status.DEADLINE_EXCEEDED.asException());
        return;
      }
      Query query = new Query(true, List.of(), List.of(), List.of());
      observer.onNext(
          AuditResponse.newBuilder()
              .setProtocolVersion(ProtocolVersion.CURRENT)
              .addMessages(AuditCodec.encodeSourceMessage(query))
              .build());
      observer.onCompleted();
    }
  }

  @Test
  void givesSmallNarrowingCallTheFloodTimeoutOnlyAfterATimeout() throws IOException {
    Server server =
        Transport.PLAINTEXT.startServer("127.0.0.1", 0, (_, _) -> true, new LossyEndpoint());
    SourceAgentClient client = new SourceAgentClient(Transport.PLAINTEXT);
    Address address = Address.parse("127.0.0.1:" + server.getPort());
    AuditedShard shard = TestShards.createShard(0);
    shard.setSourceAgents(
        List.of(new AgentConfig("source", address, address, Path.of(""), true, 1, List.of())));
    try {
      while (narrowingTimeoutsSeconds.size() < 2) {
        RoundBatch.createBatches(List.of(TestShards.openRound(shard)))
            .getFirst()
            .runRounds(
                client,
                AuditRequest.getDefaultInstance(),
                new ReadTime(System.nanoTime(), OptionalLong.empty()));
      }
    } finally {
      client.closeChannels();
      server.shutdownNow();
    }

    assertThat(narrowingTimeoutsSeconds.getFirst()).isLessThanOrEqualTo(4);
    assertThat(narrowingTimeoutsSeconds.getLast()).isGreaterThan(4);
  }
}
