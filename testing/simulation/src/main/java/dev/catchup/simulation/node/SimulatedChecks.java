package dev.catchup.simulation.node;

import dev.catchup.agent.source.SessionKey;
import dev.catchup.agent.source.ShardState;
import dev.catchup.agent.source.SharedShard;
import dev.catchup.agent.source.ViewChecks;
import dev.catchup.agent.source.ViewChecks.Preparation;
import dev.catchup.core.audit.ViewPolicy;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.SourceTable;
import dev.catchup.core.round.CopyMessage;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.projection.Projection;
import dev.catchup.projection.SourcePaths;
import dev.catchup.protocol.v1.CopySnapshotProto;
import dev.catchup.protocol.v1.RoundRequest;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.spi.ShardId;
import java.util.Optional;
import java.util.function.Supplier;

/** The checks of a view whose documents have no paths, and whose copy has no other shard. */
record SimulatedChecks(SourceAgentNode node, Cluster cluster) implements ViewChecks {
  private static final ViewPolicy POLICY = new ViewPolicy(0, Parameters.GAP_TIMEOUT);
  private static final SourcePaths PATHS = new SourcePaths(Projection.WHOLE_DOCUMENT);

  @Override
  public ViewPolicy getPolicy() {
    return POLICY.withLogSearch(!cluster.parameters.sourceKind.isTable());
  }

  @Override
  public SourcePaths getSourcePaths() {
    return PATHS;
  }

  @Override
  public SourceTable describeTable(ShardState shard) {
    return cluster.source.describeTable();
  }

  @Override
  public Optional<Problem> findProblem(ShardState shard, SessionKey key, CopyMessage message) {
    return Optional.empty();
  }

  @Override
  public Optional<Problem> findRedirect(ShardState shard, CopySnapshotProto snapshot) {
    return node.getPeerLink().findRedirect(SharedShard.describeShard(shard), snapshot);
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
    return node.isReadingSource();
  }

  @Override
  public boolean isStarved() {
    return node.getStallMeter().isStarved();
  }

  @Override
  public boolean permitsTakeover(ShardId shard, boolean isPeerStarved) {
    return node.getSpareCapacity().permitsTakeover(shard, isPeerStarved);
  }

  @Override
  public boolean permitsRenewal() {
    return true;
  }
}
