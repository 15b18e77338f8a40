package dev.catchup.agent.copy.audit;

import dev.catchup.agent.copy.MergeResult;
import dev.catchup.core.report.Problem;
import dev.catchup.core.round.CopyMessage;
import dev.catchup.protocol.AuditCodec;
import dev.catchup.protocol.FieldStorageCodec;
import dev.catchup.protocol.v1.RoundReply;
import dev.catchup.protocol.v1.RoundRequest;
import dev.catchup.spi.ShardId;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a round's snapshot was taken from, and where it was sent.
 *
 * @param isRepeat it evaluates the snapshot of the round before again
 */
record OpenRound(
    StoreLink link,
    CompletedRead read,
    @Nullable Problem storageDamage,
    @Nullable MergeResult merge,
    boolean isUrgent,
    boolean isRepeat,
    boolean isSessionStart) {

  static RoundRequest.Builder createRequest(ShardId shard, long id, long schemaFingerprint) {
    return RoundRequest.newBuilder()
        .setId(id)
        .setTable(shard.table())
        .setShard(shard.number())
        .setSchemaFingerprint(schemaFingerprint);
  }

  /**
   * Returns by how much the source agent has dated the snapshot too late, at most. The time that
   * {@code reply} itself was on its way is no part of that.
   */
  long computeDelayMillis(RoundReply reply) {
    long nanos = link.convertTime(reply.getSnapshotTimeMillis()) - read.getStartNanos();
    return Math.max(0, TimeUnit.NANOSECONDS.toMillis(nanos));
  }

  void sendMessage(CopyShard copy, Phase.Open step, CopyMessage message, boolean isFlooded) {
    ShardId shard = copy.getId();
    link.addRequest(
        read.getStartNanos(),
        createRequest(shard, step.id(), read.getSchemaFingerprint(shard))
            .setMessage(AuditCodec.encodeCopyMessage(message))
            .addAllFields(
                FieldStorageCodec.encodeFields(read.fields().getOrDefault(shard, List.of())))
            .addAllUnreadKeys(copy.getGaps().getUnreadKeys().listKeysToSend())
            .setIsUrgent(!isFlooded && (isUrgent || step.stepCount() > 0))
            .setReusesHead(isRepeat && step.stepCount() == 0)
            .build());
  }
}
