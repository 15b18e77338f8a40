package dev.catchup.testbed.checker.truth;

import dev.catchup.testbed.checker.RunSpec;
import dev.catchup.testbed.checker.recording.WallClockOrigin;
import dev.catchup.testbed.common.copyhost.CopyHostClient;
import dev.catchup.testbed.common.copyhost.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the source log and the stores, and writes one {@link ShardLog} file per shard. */
public record ShardCollector(
    RunSpec spec, WallClockOrigin origin, LogObservations observations, FaultLog faultLog) {
  private static final int MAX_READER_COUNT = 12;
  private static final int SHARDS_PER_READ = 8;

  /** Call when the load has stopped and the copies are at rest. */
  public void collectShards(List<Integer> shards) {
    // The lowest shards are the busiest, so each goes into a different group.
    int groupCount = Math.ceilDiv(shards.size(), SHARDS_PER_READ);
    Queue<List<Integer>> shardGroups =
        new ConcurrentLinkedQueue<>(
            IntStream.range(0, shards.size())
                .boxed()
                .collect(
                    Collectors.groupingBy(
                        index -> index % groupCount,
                        TreeMap::new,
                        Collectors.mapping(shards::get, Collectors.toList())))
                .values());
    int readerCount =
        Math.min(
            Math.min(MAX_READER_COUNT, groupCount), Runtime.getRuntime().availableProcessors());
    Stream.generate(() -> LogObserver.startThread(() -> collectGroups(shardGroups)))
        .limit(readerCount)
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void collectGroups(Queue<List<Integer>> shardGroups) {
    try (SourceLogReader reader = new SourceLogReader(spec, origin, observations.acknowledged)) {
      for (List<Integer> group = shardGroups.poll(); group != null; group = shardGroups.poll()) {
        Map<Integer, ShardLogBuilder> builders =
            group.stream().collect(Collectors.toMap(shard -> shard, this::takeBuilder));
        reader.assignShards(builders);
        reader.readToHeads();
        builders.forEach(this::finishShard);
      }
    }
  }

  private ShardLogBuilder takeBuilder(int shard) {
    ShardLogBuilder builder = observations.followedShards.remove(shard);
    return builder == null ? new ShardLogBuilder() : builder;
  }

  private void finishShard(int shard, ShardLogBuilder builder) {
    spec.views().parallelStream()
        .map(RunSpec.View::name)
        .forEach(
            view ->
                Projection.findForView(view)
                    .ifPresent(
                        projection ->
                            builder.compareStore(view, projection, streamRows(view, shard))));
    try {
      builder
          .build(
              position -> observations.ackTimes.findAckTime(shard, position),
              observations.removalsByShard.get(shard))
          .writeFile(spec.directory(), shard);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ShardLogBuilder.RowStream streamRows(String view, int shard) {
    URI url = spec.copyHostUrls().get(faultLog.getOwners(view, shard).getLast().store().index());
    return sink ->
        new CopyHostClient(url.getHost(), url.getPort())
            .dumpShard(View.parseName(view), shard, row -> sink.accept(row.key(), row.json()));
  }
}
