package dev.catchup.monitor.raft;

import dev.catchup.config.ClusterConfig;
import dev.catchup.config.MonitorConfig;
import dev.catchup.protocol.v1.LogPositionRequest;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicated log on Apache Ratis. */
public final class RatisLog implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);

  private final RaftGroup group;
  private final RatisStateMachine stateMachine;
  private final RaftServer server;
  private final ReadBarrier readBarrier;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong lastCallId = new AtomicLong();

  /** Null until the server has started. */
  private volatile RaftServer.@Nullable Division division;

  private RatisLog(ClusterConfig config, MonitorConfig node, Applier applier) throws IOException {
    group = RatisSettings.createGroup(config);
    stateMachine = new RatisStateMachine(applier);
    PeerService peerService = new PeerService(createRequest(node), this::findLastPosition);
    Parameters parameters = new Parameters();
    GrpcConfigKeys.Server.setServicesCustomizer(
        parameters, (builder, _) -> builder.addService(peerService.createDefinition()));
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(node.name()))
            .setGroup(group)
            .setProperties(RatisSettings.createProperties(node))
            .setParameters(parameters)
            .setStateMachine(stateMachine)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    List<PeerClient> peers =
        config.monitors().stream()
            .filter(monitor -> !monitor.name().equals(node.name()))
            .map(monitor -> new PeerClient(monitor.raftAddress(), createRequest(monitor)))
            .toList();
    readBarrier = new ReadBarrier(new QuorumRead(peers, this::findLastPosition, stateMachine));
  }

  /** Recovers the log from the node's data directory, and joins the other monitors. */
  public static ReplicatedLog start(ClusterConfig config, MonitorConfig node, Applier applier)
      throws IOException {
    // Otherwise Ratis ends the process when it cannot bind its port.
    ExitUtils.disableSystemExit();
    RatisLog log = null;
    try {
      log = new RatisLog(config, node, applier);
      log.server.start();
      log.division = log.server.getDivision(log.group.getGroupId());
      log.readBarrier.start();
      return log;
    } catch (IOException | RuntimeException e) {
      if (log != null) {
        log.close();
      }
      throw new IOException(
          "cannot start Raft on %s with data directory %s: %s"
              .formatted(
                  node.raftListenAddress(),
                  node.dataDirectory(),
                  Throwables.getRootCause(e).getMessage()),
          e);
    }
  }

  @Override
  public boolean isLeader() {
    return findDivision().filter(running -> running.getInfo().isLeaderReady()).isPresent();
  }

  @Override
  public Optional<String> findLeaderName() {
    return findDivision().map(running -> running.getInfo().getLeaderId()).map(RaftPeerId::toString);
  }

  @Override
  public CompletableFuture<Void> appendEntry(byte[] entry) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(group.getGroupId())
            .setCallId(lastCallId.incrementAndGet())
            .setMessage(Message.valueOf(ByteString.copyFrom(entry)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      return server
          .submitClientRequestAsync(request)
          .thenAccept(
              reply -> {
                if (!reply.isSuccess()) {
                  throw new CompletionException(reply.getException());
                }
              });
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<OptionalLong> awaitReadBarrier() {
    return readBarrier.await();
  }

  @Override
  public void close() {
    division = null;
    readBarrier.close();
    try {
      server.close();
    } catch (IOException e) {
      LOG.warn("Cannot close the Raft server", e);
    }
  }

  private Optional<RaftServer.Division> findDivision() {
    return Optional.ofNullable(division).filter(running -> running.getInfo().isAlive());
  }

  /** A snapshot may have replaced the whole log, and may not have been applied yet. */
  private Optional<TermIndex> findLastPosition() {
    try {
      return findDivision()
          .flatMap(
              running ->
                  Stream.of(
                          running.getRaftLog().getLastEntryTermIndex(),
                          stateMachine.getLatestSnapshot() == null
                              ? null
                              : stateMachine.getLatestSnapshot().getTermIndex(),
                          stateMachine.getLastAppliedTermIndex())
                      .filter(Objects::nonNull)
                      .max(Comparator.naturalOrder()));
    } catch (IllegalStateException | IllegalArgumentException e) {
      LOG.debug("The log was closed during a read of its last position", e);
      return Optional.empty();
    }
  }

  private LogPositionRequest createRequest(MonitorConfig monitor) {
    return LogPositionRequest.newBuilder()
        .setGroupId(group.getGroupId().getUuid().toString())
        .setMonitorName(monitor.name())
        .build();
  }
}
