package dev.catchup.testbed.checker;

import dev.catchup.testbed.checker.recording.WallClockOrigin;
import dev.catchup.testbed.checker.rules.PartialResult;
import dev.catchup.testbed.checker.rules.RunCheck;
import dev.catchup.testbed.checker.truth.AckTimes;
import dev.catchup.testbed.checker.truth.FaultLog;
import dev.catchup.testbed.checker.truth.LogObservations;
import dev.catchup.testbed.checker.truth.ShardCollector;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.RunEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The check of some shards of a finished run, which any machine can perform. All times are on the
 * clock of the machine that recorded the run.
 *
 * @param producerOrigin converts the timestamps that the producer of these shards gave to entries
 * @param acksByShard has the shards to check as its keys
 */
public record CheckTask(
    RunManifest run, WallClockOrigin producerOrigin, Map<Integer, List<AckTimes.Ack>> acksByShard) {
  /** The peak, with all five views replayed at once. */
  private static final long HEAP_BYTES_PER_ENTRY = 400;

  /** Returns the views whose journals the check needs, by copy host. */
  public Map<Node, Set<String>> listJournals() {
    return new FaultLog(run.spec(), run.events())
        .getEvents(RunEvent.OwnerAssigned.class).stream()
            .filter(owner -> acksByShard.containsKey(owner.shard()))
            .filter(owner -> owner.store().role() == Node.Role.COPY_HOST)
            .collect(
                Collectors.groupingBy(
                    RunEvent.OwnerAssigned::store,
                    Collectors.mapping(RunEvent.OwnerAssigned::view, Collectors.toSet())));
  }

  /** {@code directory} must hold the recording, and {@code journalDirectory} the journals. */
  public List<PartialResult> checkShards(Path directory, Path journalDirectory) throws IOException {
    LogObservations observations = new LogObservations(run.spec().shardCount());
    acksByShard.forEach(observations.ackTimes::restoreAcks);
    return checkShards(run.spec().withDirectories(directory, journalDirectory), observations);
  }

  List<PartialResult> checkShards(RunSpec spec, LogObservations observations) throws IOException {
    RunManifest manifest =
        new RunManifest(
            spec,
            run.origin(),
            run.events(),
            run.recordingEndTime(),
            run.replyError(),
            createBatches(observations.ackTimes.listHeads()));
    manifest.writeFile();
    ShardCollector collector =
        new ShardCollector(spec, producerOrigin, observations, new FaultLog(spec, run.events()));
    manifest.shardBatches().forEach(collector::collectShards);
    return RunCheck.checkBatches(manifest);
  }

  private List<List<Integer>> createBatches(long[] heads) {
    long maxEntryCount = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_ENTRY;
    List<List<Integer>> batches = new ArrayList<>();
    long entryCount = 0;
    for (int shard : acksByShard.keySet().stream().sorted().toList()) {
      entryCount += heads[shard] + 1;
      if (batches.isEmpty() || entryCount > maxEntryCount) {
        batches.add(new ArrayList<>());
        entryCount = heads[shard] + 1;
      }
      batches.getLast().add(shard);
    }
    return batches;
  }
}
