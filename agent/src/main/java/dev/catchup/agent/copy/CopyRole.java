package dev.catchup.agent.copy;

import com.google.common.util.concurrent.RateLimiter;
import dev.catchup.agent.checkpoint.CheckpointDirectory;
import dev.catchup.agent.checkpoint.StateIdentity;
import dev.catchup.agent.checkpoint.StateIdentity.Scope;
import dev.catchup.agent.copy.link.SourceStreams;
import dev.catchup.agent.support.ThrottleEndpoint;
import dev.catchup.agent.tables.ShardDirectory;
import dev.catchup.config.AgentConfig;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.CopyConfig;
import dev.catchup.core.finding.FindingOffer;
import dev.catchup.core.finding.RetainedFinding;
import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.TableBackup;
import dev.catchup.protocol.Transport;
import dev.catchup.spi.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** Keeps one follower per store of an agent, in line with the configuration. */
public final class CopyRole implements ReportSource {
  private final CopyServices services;
  private final ShardDirectory directory;
  private volatile List<StoreFollower> followers = List.of();

  public CopyRole(
      String agentName,
      Transport transport,
      ThrottleEndpoint throttles,
      CheckpointDirectory checkpoints,
      ShardDirectory directory) {
    this.directory = directory;
    SourceAgentClient client = new SourceAgentClient(transport);
    services =
        new CopyServices(
            client,
            new SourceStreams(agentName, client::getChannel),
            Executors.newCachedThreadPool(
                Thread.ofPlatform().name("store-loop").daemon().factory()),
            new AtomicInteger(),
            RateLimiter.create(AgentConfig.DEFAULT_SCRUB_MAX_BYTES_PER_SECOND),
            checkpoints,
            throttles,
            GapLimits.createForMemory(Runtime.getRuntime().maxMemory() / 4),
            new ReportSignal(),
            new FindingCheckpoint(checkpoints));
  }

  public synchronized void applyConfig(ClusterConfig cluster, AgentConfig agent) {
    services.scrubLimiter().setRate((double) agent.scrubMaxBytesPerSecond());
    services.streams().setRenewalInterval(cluster.audit().roundInterval());
    List<StoreFollower> unused = new ArrayList<>(followers);
    // A follower saves its gap tables when it closes, and one with new access options loads them.
    List<StateIdentity> identities =
        agent.copies().stream()
            .map(copy -> StateIdentity.identifyCopy(cluster, agent.name(), copy))
            .toList();
    unused.stream()
        .filter(
            old ->
                identities.stream()
                    .noneMatch(identity -> identity.matches(Scope.COPY_RESULTS, old.getIdentity())))
        .forEach(StoreFollower::close);
    List<StoreFollower> configured = new ArrayList<>();
    for (CopyConfig copy : agent.copies()) {
      if (directory.listCopyShards(copy).isEmpty()) {
        continue;
      }
      StateIdentity identity = StateIdentity.identifyCopy(cluster, agent.name(), copy);
      StoreFollower follower =
          unused.stream()
              .filter(old -> identity.matches(Scope.COPY_RESULTS, old.getIdentity()))
              .findFirst()
              .orElse(null);
      unused.remove(follower);
      Set<ShardId> shards = directory.listCopyShards(copy);
      if (follower != null
          && identity.matches(Scope.COPY_AUDITOR, follower.getIdentity())
          && follower.trySelectShards(shards)) {
        follower.applySettings(cluster);
      } else {
        follower = new StoreFollower(cluster, agent, copy, shards, services, follower);
        follower.start();
      }
      configured.add(follower);
    }
    followers = configured;

    unused.forEach(StoreFollower::close);
  }

  public synchronized void stopAuditing() {
    List<StoreFollower> stopped = followers;
    followers = List.of();
    stopped.parallelStream().forEach(StoreFollower::shutDown);

    services.client().closeChannels();
  }

  /** Stops auditing for good. */
  public void close() {
    stopAuditing();
    services.findings().close();
  }

  @Override
  public ReportSignal getReportSignal() {
    return services.reportSignal();
  }

  @Override
  public void addReports(ReportCollection collection) {
    followers.forEach(follower -> follower.addReports(collection));
    collection.setDetachedFindings(services.findings().listDetached(collection::isNew));
  }

  /** Makes every view-shard get evidence from after this call soon. Does not block. */
  void requestFreshEvidence() {
    followers.forEach(follower -> follower.getStore().requestFreshEvidence());
  }

  @Override
  public void restoreBackup(String view, ShardId shard, TableBackup backup) {
    findFollower(view, shard)
        .ifPresent(follower -> follower.getStore().restoreBackup(shard, backup));
  }

  @Override
  public void acceptOffer(String view, ShardId shard, FindingOffer offer) {
    services.findings().recordOffer(new ViewShard(view, shard), offer);
    findFollower(view, shard).ifPresent(follower -> follower.getStore().acceptOffer(shard, offer));
  }

  @Override
  public void keepFindings(List<RetainedFinding> findings) {
    services.findings().keepFindings(findings);
  }

  @Override
  public void releaseFindings(List<Long> groupIds) {
    services.findings().releaseFindings(groupIds);
  }

  Optional<StoreFollower> findFollower(String view, ShardId shard) {
    return followers.stream()
        .filter(follower -> follower.getViewName().equals(view))
        .filter(follower -> follower.getStore().getShards().containsKey(shard))
        .findFirst();
  }
}
