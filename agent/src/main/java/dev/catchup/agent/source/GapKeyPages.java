package dev.catchup.agent.source;

import com.google.common.collect.Comparators;
import dev.catchup.core.audit.AuditSession;
import dev.catchup.core.gap.GapEvidence;
import dev.catchup.core.gap.TrackedKey;
import dev.catchup.core.source.SourceShard;
import dev.catchup.protocol.OperatorCodec;
import dev.catchup.protocol.v1.AffectedKeyProto;
import dev.catchup.protocol.v1.GapKeysRequest;
import dev.catchup.protocol.v1.GapKeysResponse;
import dev.catchup.spi.KeyId;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Cuts the confirmed gaps of a session into pages, and keeps no state between two of them. */
final class GapKeyPages {
  /** The sort key of a gap. It is stable, because a confirmed gap keeps its position. */
  private record Cursor(long position, KeyId key) {}

  private static final int MAX_KEY_COUNT = 100_000;
  private static final long MAX_BYTE_COUNT = 16 << 20;
  private static final Comparator<Cursor> ORDER =
      Comparator.comparingLong(Cursor::position)
          .thenComparingLong(cursor -> cursor.key().high())
          .thenComparingLong(cursor -> cursor.key().low());

  private GapKeyPages() {}

  static GapKeysResponse createPage(
      GapKeysRequest request, AuditSession session, SourceShard source) {
    int maxKeyCount = Math.clamp(request.getMaxKeyCount(), 1, MAX_KEY_COUNT);
    Set<Long> groupIds = Set.copyOf(request.getGroupIdsList());
    Cursor after =
        new Cursor(
            request.getAfter().getExpectedPosition(),
            OperatorCodec.decodeKeyId(request.getAfter().getKey()));
    List<TrackedKey> gaps =
        session
            .streamGapKeys()
            .filter(gap -> gap.isConfirmed() && groupIds.contains(gap.groupId()))
            .filter(gap -> !request.hasAfter() || ORDER.compare(createCursor(gap), after) > 0)
            .collect(
                Comparators.least(
                    maxKeyCount + 1, Comparator.comparing(GapKeyPages::createCursor, ORDER)));

    GapKeysResponse.Builder page = GapKeysResponse.newBuilder();
    long byteCount = 0;
    for (TrackedKey gap : gaps) {
      if (page.getKeysCount() == maxKeyCount || byteCount > MAX_BYTE_COUNT) {
        page.setHasMore(true);
        break;
      }
      AffectedKeyProto key = encodeGap(gap, source);
      byteCount += key.getSerializedSize();
      page.addKeys(key);
    }
    session
        .findLastResult()
        .ifPresent(
            result -> page.setTrackerId(result.trackerId()).setIsComplete(result.isComplete()));
    return page.build();
  }

  private static Cursor createCursor(TrackedKey gap) {
    return new Cursor(gap.evidence().position(), gap.evidence().key());
  }

  private static AffectedKeyProto encodeGap(TrackedKey gap, SourceShard source) {
    GapEvidence evidence = gap.evidence();
    return AffectedKeyProto.newBuilder()
        .setKey(OperatorCodec.encodeKey(evidence.key(), source.findKeyBytes(evidence.key())))
        .setGroupId(gap.groupId())
        .setKind(evidence.kind().name())
        .setExpectedPosition(evidence.position())
        .setFoundPosition(evidence.foundPosition())
        .build();
  }
}
