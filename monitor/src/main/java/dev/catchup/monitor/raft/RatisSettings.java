package dev.catchup.monitor.raft;

import dev.catchup.config.ClusterConfig;
import dev.catchup.config.MonitorConfig;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Translates the cluster configuration into the settings of Ratis. */
final class RatisSettings {
  private static final long SNAPSHOT_INTERVAL_ENTRIES = 4_096;

  private RatisSettings() {}

  static RaftGroupId createGroupId(ClusterConfig config) {
    return RaftGroupId.valueOf(
        UUID.nameUUIDFromBytes(config.name().getBytes(StandardCharsets.UTF_8)));
  }

  /**
   * Ratis uses these members only while its log is empty.
   *
   * <p>Ratis requires {@code node} to be among them.
   */
  static RaftGroup createGroup(RaftGroupId groupId, ClusterConfig config, MonitorConfig node) {
    List<MonitorConfig> monitors = new ArrayList<>(config.monitors());
    if (config.findMonitor(node.name()).isEmpty()) {
      monitors.add(node);
    }
    return RaftGroup.valueOf(groupId, monitors.stream().map(RatisSettings::createPeer).toList());
  }

  static RaftPeer createPeer(MonitorConfig monitor) {
    return RaftPeer.newBuilder()
        .setId(monitor.name())
        .setAddress(monitor.raftAddress().toString())
        .build();
  }

  static Path getStorageDirectory(MonitorConfig node) {
    return node.dataDirectory().resolve("raft");
  }

  static RaftProperties createProperties(MonitorConfig node) {
    RaftProperties properties = new RaftProperties();
    GrpcConfigKeys.Server.setHost(properties, node.raftListenAddress().host());
    GrpcConfigKeys.Server.setPort(properties, node.raftListenAddress().port());
    RaftServerConfigKeys.setStorageDir(properties, List.of(getStorageDirectory(node).toFile()));
    // Without metadata entries, the index that a leader announces to the witnesses is exact.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    // A power loss can tear the last entry. Dropping it is safe: every start assumes an old disk.
    RaftServerConfigKeys.Log.setCorruptionPolicy(
        properties, RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN);
    // A follower syncs once for each request, so with several in flight one that is slightly slower
    // than the majority falls behind without bound. With one, the next request holds all new
    // entries.
    GrpcConfigKeys.Server.setLeaderOutstandingAppendsMax(properties, 1);
    configureTimeouts(properties);
    configureCompaction(properties);
    return properties;
  }

  private static void configureTimeouts(RaftProperties properties) {
    // The default of 150 to 300 ms is shorter than a scheduling delay on a saturated machine.
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toTimeDuration(1_000));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toTimeDuration(2_000));
    // Ratis can pause elections only once it runs; RatisReplica does so before this timeout ends.
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, toTimeDuration(2_000));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, toTimeDuration(2_500));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, toTimeDuration(3_000));
    // By default Ratis shuts down for good after the process was paused for a minute.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(36_500, TimeUnit.DAYS));
    // The default backs off to 5 s, which delays a returning follower by as much.
    RaftServerConfigKeys.Log.Appender.setRetryPolicy(properties, "10ms,10, 500ms,1000000000");
  }

  private static void configureCompaction(RaftProperties properties) {
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, SNAPSHOT_INTERVAL_ENTRIES);
    // A follower that is down must not prevent purging; it receives a snapshot when it returns.
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("8MB"));
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
  }

  private static TimeDuration toTimeDuration(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
