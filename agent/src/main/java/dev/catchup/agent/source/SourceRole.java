package dev.catchup.agent.source;

import dev.catchup.agent.checkpoint.CheckpointDirectory;
import dev.catchup.agent.support.SourceAssignment;
import dev.catchup.agent.support.ThrottleEndpoint;
import dev.catchup.config.AgentConfig;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.ViewConfig;
import dev.catchup.config.WatermarkMode;
import dev.catchup.core.audit.ViewPolicy;
import dev.catchup.projection.Projection;
import dev.catchup.projection.SourcePaths;
import dev.catchup.projection.Ttl;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the source replica of an agent in line with the configuration. */
public final class SourceRole {
  /** What judges the copies of one view. */
  record AuditedView(
      SourceReplica replica,
      ViewPolicy policy,
      long projectionFingerprint,
      SourcePaths sourcePaths) {}

  private final ThrottleEndpoint throttles;
  private final CheckpointDirectory checkpoints;
  private volatile @Nullable SourceReplica replica;
  private volatile Map<String, AuditedView> viewsByName = Map.of();

  public SourceRole(ThrottleEndpoint throttles, CheckpointDirectory checkpoints) {
    this.checkpoints = checkpoints;
    this.throttles = throttles;
  }

  /**
   * A new projection or source causes a rebuild. A shard that stays resumes from its checkpoint.
   */
  public synchronized void applyConfig(ClusterConfig cluster, AgentConfig agent) {
    Set<Integer> shards =
        agent.isSource() ? new SourceAssignment(cluster).listShards(agent) : Set.of();
    List<Projection> projections =
        cluster.views().stream().map(ViewConfig::projection).distinct().toList();
    SourceReplica.Definition definition =
        new SourceReplica.Definition(
            cluster.source().signature(), cluster.hashSeed(), shards, projections);
    if (replica == null || !replica.getDefinition().covers(definition)) {
      stopFollowing();
      if (shards.isEmpty() || projections.isEmpty()) {
        return;
      }
      replica = new SourceReplica(definition, cluster, agent, checkpoints, this::areAllViewsPaused);
      replica.start();
    }
    Map<String, AuditedView> views = new HashMap<>();
    for (ViewConfig view : cluster.views()) {
      Ttl ttl = view.projection().ttl();
      ViewPolicy policy =
          new ViewPolicy(
              replica.getDefinition().projections().indexOf(view.projection()),
              view.watermark() == WatermarkMode.CONTIGUOUS,
              view.gapTimeout(),
              ttl == null ? null : ttl.clockTolerance());
      long fingerprint = view.projection().computeFingerprint(cluster.hashSeed());
      views.put(
          view.name(),
          new AuditedView(replica, policy, fingerprint, new SourcePaths(view.projection())));
    }
    viewsByName = views;
  }

  public synchronized void stopFollowing() {
    viewsByName = Map.of();
    if (replica != null) {
      replica.close();
      replica = null;
    }
  }

  @Nullable AuditedView findView(String name) {
    return viewsByName.get(name);
  }

  @Nullable SourceReplica findReplica() {
    return replica;
  }

  private boolean areAllViewsPaused() {
    Set<String> views = viewsByName.keySet();
    return !views.isEmpty() && views.stream().allMatch(throttles::isPaused);
  }
}
