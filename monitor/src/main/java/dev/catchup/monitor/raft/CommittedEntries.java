package dev.catchup.monitor.raft;

import com.google.protobuf.ByteString;
import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.recovery.Membership;
import dev.catchup.protocol.v1.ReadEntriesResponse;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Passes committed entries from one monitor's log to another's memory. Ratis applies an entry only
 * once the local disk has synced it, which a read does not need. See journal/read-barrier.md.
 */
final class CommittedEntries {
  private static final int MAX_RESPONSE_BYTES = 4 << 20;

  private CommittedEntries() {}

  /** Returns none unless {@code log} holds {@code after}, and so every entry before it too. */
  static ReadEntriesResponse readEntries(RaftLog log, LogPosition after) throws IOException {
    ReadEntriesResponse.Builder response = ReadEntriesResponse.newBuilder();
    // Read first: entries up to the commit index are never truncated afterwards.
    long commitIndex = log.getLastCommittedIndex();
    if (after.index() >= 0
        && !TermIndex.valueOf(after.term(), after.index())
            .equals(log.getTermIndex(after.index()))) {
      return response.build();
    }
    int byteCount = 0;
    for (long index = after.index() + 1;
        index <= commitIndex && byteCount < MAX_RESPONSE_BYTES;
        index++) {
      LogEntryProto entry = log.get(index);
      if (entry == null) {
        break;
      }
      response.addEntries(ByteString.copyFrom(entry.toByteArray()));
      byteCount += entry.getSerializedSize();
    }
    return response.build();
  }

  /**
   * Stops before a change of {@code membership}, which a read may pass only once Ratis knows the
   * new majority. Every leader begins its term with an entry that repeats the members.
   */
  static void applyEntries(ReadEntriesResponse response, Membership membership, AppliedState state)
      throws IOException {
    for (ByteString bytes : response.getEntriesList()) {
      LogEntryProto entry = LogEntryProto.parseFrom(bytes.asReadOnlyByteBuffer());
      if (entry.hasConfigurationEntry()
          && !decodeMembership(entry.getConfigurationEntry()).equals(membership)) {
        return;
      }
      state.applyFetchedEntry(entry);
    }
  }

  private static Membership decodeMembership(RaftConfigurationProto configuration) {
    return new Membership(
        listNames(configuration.getPeersList()), listNames(configuration.getOldPeersList()));
  }

  private static Set<String> listNames(List<RaftPeerProto> peers) {
    return peers.stream().map(peer -> peer.getId().toStringUtf8()).collect(Collectors.toSet());
  }
}
