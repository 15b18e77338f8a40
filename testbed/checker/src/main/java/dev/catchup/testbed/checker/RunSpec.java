package dev.catchup.testbed.checker;

import dev.catchup.testbed.checker.truth.Projection;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/**
 * What the checker must know of a run. The auditor is expected to use its default time limits.
 *
 * @param directory receives the recording and the ground truth
 * @param journalDirectory the directory under which the copy hosts write their store journals
 * @param isLogCompacted whether overwritten entries may leave the source log during the run
 * @param monitorUrls the base URL of each monitor, by node index
 * @param copyHostUrls the base URL of each copy host's read API, by node index
 * @param statusQueriesPerSecond the rate of single-verdict queries over all monitors
 */
public record RunSpec(
    Path directory,
    Path journalDirectory,
    String bootstrapServers,
    String topic,
    int shardCount,
    boolean isLogCompacted,
    List<View> views,
    List<URI> monitorUrls,
    List<URI> copyHostUrls,
    int brokerCount,
    int sourceAgentCount,
    double statusQueriesPerSecond) {

  /** An audited view; {@code isContiguous} is its declared watermark mode. */
  public record View(String name, boolean isContiguous) {}

  /** View-shards are numbered {@code viewIndex * shardCount + shard}. */
  public int countViewShards() {
    return views.size() * shardCount;
  }

  /** Leaves out the views of the source's own replicas. */
  public int countCopyViewShards() {
    long viewCount =
        views.stream().filter(view -> Projection.findForView(view.name()).isPresent()).count();
    return (int) viewCount * shardCount;
  }
}
