package dev.catchup.agent.source;

import com.google.common.collect.MoreCollectors;
import dev.catchup.agent.source.ViewChecks.Preparation;
import dev.catchup.agent.support.Environment;
import dev.catchup.agent.support.EventLoop;
import dev.catchup.core.audit.ViewPolicy;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.SourceTable;
import dev.catchup.core.round.CopyMessage;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.projection.Projection;
import dev.catchup.projection.SourcePaths;
import dev.catchup.protocol.AuditCodec;
import dev.catchup.protocol.ProtocolVersion;
import dev.catchup.protocol.v1.CopyFrame;
import dev.catchup.protocol.v1.CopySnapshotProto;
import dev.catchup.protocol.v1.RoundDelay;
import dev.catchup.protocol.v1.RoundReply;
import dev.catchup.protocol.v1.RoundRequest;
import dev.catchup.protocol.v1.RoundRequests;
import dev.catchup.protocol.v1.SourceFrame;
import dev.catchup.spi.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** The copy agent's end of an {@link AuditStream}, for views that check nothing but the digests. */
final class TestStream implements ViewChecks {
  static final ViewPolicy POLICY = new ViewPolicy(0, Duration.ofSeconds(45));

  final List<SourceFrame> frames = new ArrayList<>();
  final AuditStream stream;
  boolean isReaderActive = true;
  boolean permitsRenewal = true;
  boolean isStarved;
  boolean permitsTakeover = true;
  private long lastId;

  TestStream(Function<ShardId, ShardHandle> shards, Environment environment, EventLoop loop) {
    stream =
        new AuditStream(
            (_, _, id) -> new RoundRouter.Target(shards.apply(id), this),
            environment,
            loop,
            frames::add);
  }

  static CopyFrame.Builder createFrame() {
    return CopyFrame.newBuilder().setProtocolVersion(ProtocolVersion.CURRENT).setAgentName("copy");
  }

  /** Returns the ID of the request. */
  long sendMessage(String view, ShardId shard, CopyMessage message, boolean reusesHead) {
    return sendMessage(view, shard, message, RoundRequest.newBuilder().setReusesHead(reusesHead));
  }

  long sendMessage(String view, ShardId shard, CopyMessage message, RoundRequest.Builder request) {
    request
        .setId(++lastId)
        .setTable(shard.table())
        .setShard(shard.number())
        .setMessage(AuditCodec.encodeCopyMessage(message));
    stream.acceptFrame(
        createFrame()
            .addRounds(RoundRequests.newBuilder().setView(view).addRequests(request))
            .build());
    return lastId;
  }

  /** Returns the ID of the probe. */
  long sendProbe(String view, ShardId shard) {
    RoundRequest.Builder request =
        RoundRequest.newBuilder()
            .setId(++lastId)
            .setTable(shard.table())
            .setShard(shard.number())
            .setProbedDelay(RoundDelay.ROUND_DELAY_STARVED);
    stream.acceptFrame(
        createFrame()
            .addRounds(RoundRequests.newBuilder().setView(view).addRequests(request))
            .build());
    return lastId;
  }

  List<RoundReply> listReplies(long id) {
    return frames.stream()
        .flatMap(frame -> frame.getRepliesList().stream())
        .filter(reply -> reply.getId() == id)
        .toList();
  }

  /** Returns null until the final reply. */
  SourceMessage findReply(long id) {
    return listReplies(id).stream()
        .filter(reply -> !reply.getIsInterim())
        .map(reply -> AuditCodec.decodeSourceMessage(reply.getMessage()))
        .collect(MoreCollectors.toOptional())
        .orElse(null);
  }

  @Override
  public ViewPolicy getPolicy() {
    return POLICY;
  }

  @Override
  public SourcePaths getSourcePaths() {
    return new SourcePaths(Projection.WHOLE_DOCUMENT);
  }

  @Override
  public SourceTable describeTable(ShardState shard) {
    return SourceTable.UNKNOWN;
  }

  @Override
  public Optional<Problem> findProblem(ShardState shard, SessionKey key, CopyMessage message) {
    return Optional.empty();
  }

  @Override
  public Optional<Problem> findRedirect(ShardState shard, CopySnapshotProto snapshot) {
    return Optional.empty();
  }

  @Override
  public Optional<Supplier<Preparation>> planPreparation(
      ShardState shard, SessionKey key, Snapshot snapshot) {
    return Optional.empty();
  }

  @Override
  public Optional<Supplier<Optional<SourceMessage>>> planReview(
      ShardState shard, Evaluation evaluation, RoundRequest request) {
    return Optional.empty();
  }

  @Override
  public boolean isReaderActive(ShardId shard) {
    return isReaderActive;
  }

  @Override
  public boolean isStarved() {
    return isStarved;
  }

  @Override
  public boolean permitsTakeover(ShardId shard, boolean isPeerStarved) {
    return permitsTakeover;
  }

  @Override
  public boolean permitsRenewal() {
    return permitsRenewal;
  }
}
