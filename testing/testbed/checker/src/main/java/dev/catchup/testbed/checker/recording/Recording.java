package dev.catchup.testbed.checker.recording;

import dev.catchup.testbed.checker.recording.ReplyIndex.FindingsReply;
import dev.catchup.testbed.checker.recording.ReplyIndex.StatusReply;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/** The replies of a finished run, readable by view-shard. Thread-safe. */
public final class Recording {
  private final ReplyIndex index;
  private final MemorySegment rows;
  private final List<StatusReply> multiRowReplies = new ArrayList<>();
  private final Map<Integer, List<StatusReply>> singleRowReplies = new HashMap<>();

  /**
   * All that the clients read of one view-shard.
   *
   * @param samples ordered by reply time
   * @param failures status requests that timed out or returned an error
   * @param omissions status replies that lacked the view-shard
   * @param listings the replies of the findings endpoint
   */
  public record ViewShardReplies(
      List<Sample> samples,
      List<Exchange> failures,
      List<Exchange> omissions,
      List<Listing> listings) {}

  public Recording(Path directory) throws IOException {
    index =
        JsonMapper.shared().readValue(directory.resolve(ReplyIndex.FILE_NAME), ReplyIndex.class);
    try (FileChannel file = FileChannel.open(directory.resolve(ReplyIndex.ROWS_FILE_NAME))) {
      rows = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), Arena.ofAuto());
    }
    for (StatusReply reply : index.statusReplies()) {
      if (reply.rowCount() == 1) {
        singleRowReplies.computeIfAbsent(reply.firstViewShard(), _ -> new ArrayList<>()).add(reply);
      } else {
        multiRowReplies.add(reply);
      }
    }
  }

  public ViewShardReplies readReplies(int viewShard) {
    List<StatusReply> replies = new ArrayList<>(multiRowReplies);
    replies.addAll(singleRowReplies.getOrDefault(viewShard, List.of()));
    replies.sort(Comparator.comparingLong(reply -> reply.exchange().replyTime()));
    var result =
        new ViewShardReplies(
            new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), readListings(viewShard));
    for (StatusReply reply : replies) {
      if (reply.rowOffset() == ReplyIndex.FAILED) {
        result.failures().add(reply.exchange());
        continue;
      }
      long offset =
          reply.rowOffset() + (long) (viewShard - reply.firstViewShard()) * Verdict.ENCODED_BYTES;
      Verdict verdict =
          Verdict.decode(
              rows.asSlice(offset, Verdict.ENCODED_BYTES).asByteBuffer(),
              outcomeId -> index.outcomes().get(outcomeId - 1));
      if (verdict == null) {
        result.omissions().add(reply.exchange());
      } else {
        result.samples().add(new Sample(reply.exchange(), verdict));
      }
    }
    return result;
  }

  private List<Listing> readListings(int viewShard) {
    List<Listing> listings = new ArrayList<>();
    Map<Integer, List<Finding>> findingsByMonitor = new HashMap<>();
    for (FindingsReply reply : index.findingsReplies()) {
      int monitor = reply.exchange().monitor();
      List<Finding> change = reply.changes().get(viewShard);
      if (change != null) {
        findingsByMonitor.put(monitor, change);
      }
      listings.add(
          new Listing(reply.exchange(), findingsByMonitor.getOrDefault(monitor, List.of())));
    }
    return listings;
  }
}
