package dev.catchup.core.verdict;

import dev.catchup.core.finding.Annotation;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.FindingMetadata;
import dev.catchup.core.finding.FindingOffer;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.Adoption;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.Round;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends the committed findings to the owners that lack their keys or their metadata. */
final class OfferPlanner {
  /** Bounds a call, unless one view-shard has more. The other offers follow in the next calls. */
  static final long MAX_CALL_BYTE_COUNT = 8 << 20;

  /** Bounds the notes that a view-shard's copy agent keeps, in characters. */
  private static final int MAX_NOTES_LENGTH = 128 << 10;

  private static final int FINDING_BYTE_COUNT = 256;

  /**
   * An offer is repeated once a later round lacks it, or after this time, since an idle view-shard
   * has no rounds. A flood causes many calls in one round.
   */
  private static final long REPEAT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The findings that were offered, and the result that lacked them. */
  private record OfferId(long keyRevision, long metadataRevision, Round round) {}

  private record SentOffer(OfferId id, long nanos) {}

  /** The offers to one owner. */
  private static final class Offers {
    final SequencedSet<ViewShard> due = new LinkedHashSet<>();

    /** From the oldest to the newest, for {@link #REPEAT_INTERVAL_NANOS}. */
    final SequencedMap<ViewShard, SentOffer> sent = new LinkedHashMap<>();

    long responseNanos;
  }

  private final Map<String, Offers> offersByOwner = new HashMap<>();

  /**
   * Returns whether {@code result} stems from a gap table that has each key of the open findings,
   * or has read it repaired: it has adopted them as they are, or has made every change since.
   */
  static boolean hasAllKeys(AuditResult result, ViewShard viewShard, FindingTable findings) {
    FindingTable.Change change = findings.getLastChange(viewShard);
    Adoption adoption = result.gaps().adoption();
    return findings.getOpenFindings(viewShard).isEmpty()
        || adoption.keyRevision() == findings.getKeyRevision(viewShard)
        || (change != null
            && change.round().tableId() == result.round().tableId()
            && change.round().number() >= adoption.roundNumber());
  }

  void recordResult(String owner, ViewShard viewShard, AuditResult result, FindingTable findings) {
    if (needsOffer(result, viewShard, findings)) {
      getOffers(owner).due.add(viewShard);
    }
  }

  /** Stands for {@link #recordResult} if only the figures of the result are new. */
  void recordUpdate(String owner, ViewShard viewShard) {
    Offers own = getOffers(owner);
    if (!own.sent.isEmpty() && own.sent.containsKey(viewShard)) {
      own.due.add(viewShard);
    }
  }

  /** Follows each response of {@code owner}, and repeats the offers that may have been lost. */
  void recordResponse(String owner, long nanos) {
    Offers own = getOffers(owner);
    own.responseNanos = nanos;
    while (!own.sent.isEmpty()
        && nanos - own.sent.firstEntry().getValue().nanos() >= REPEAT_INTERVAL_NANOS) {
      own.due.add(own.sent.pollFirstEntry().getKey());
    }
  }

  /** {@code resultFinder} returns the latest result that may change a view-shard's findings. */
  Map<ViewShard, FindingOffer> takeOffers(
      String owner,
      FindingTable findings,
      Function<ViewShard, @Nullable AuditResult> resultFinder) {
    Offers own = getOffers(owner);
    Map<ViewShard, FindingOffer> offers = new LinkedHashMap<>();
    long byteCount = 0;
    while (!own.due.isEmpty() && byteCount < MAX_CALL_BYTE_COUNT) {
      ViewShard viewShard = own.due.removeFirst();
      AuditResult result = resultFinder.apply(viewShard);
      if (result == null || !needsOffer(result, viewShard, findings)) {
        continue;
      }
      OfferId id =
          new OfferId(
              findings.getKeyRevision(viewShard),
              findings.getMetadataRevision(viewShard),
              result.round());
      SentOffer sent = own.sent.get(viewShard);
      if (sent == null || !sent.id().equals(id)) {
        own.sent.putLast(viewShard, new SentOffer(id, own.responseNanos));
        FindingOffer offer =
            createOffer(viewShard, hasAllKeys(result, viewShard, findings), findings);
        offers.put(viewShard, offer);
        byteCount += computeByteCount(offer);
      }
    }
    return offers;
  }

  static boolean needsOffer(AuditResult result, ViewShard viewShard, FindingTable findings) {
    return result.gaps().adoption().metadataRevision() != findings.getMetadataRevision(viewShard)
        || !hasAllKeys(result, viewShard, findings);
  }

  private Offers getOffers(String owner) {
    return offersByOwner.computeIfAbsent(owner, _ -> new Offers());
  }

  private static FindingOffer createOffer(
      ViewShard viewShard, boolean hasAllKeys, FindingTable findings) {
    return new FindingOffer(
        hasAllKeys ? List.of() : List.copyOf(findings.getOpenFindings(viewShard)),
        findings.getKeyRevision(viewShard),
        listMetadata(viewShard, findings),
        findings.getMetadataRevision(viewShard));
  }

  /** Returns, by group ID, what the owner keeps of each open finding besides its keys. */
  static Map<Long, FindingMetadata> listMetadata(ViewShard viewShard, FindingTable findings) {
    Map<Long, FindingMetadata> metadata = new LinkedHashMap<>();
    long notesLength = 0;
    for (Finding finding : findings.getOpenFindings(viewShard)) {
      List<Annotation.Note> notes = findings.getAnnotation(finding.id()).notes();
      long length = computeLength(notes);
      boolean fits = notesLength + length <= MAX_NOTES_LENGTH;
      notesLength += fits ? length : 0;
      metadata.putIfAbsent(
          finding.group().id(),
          new FindingMetadata(finding.id(), finding.firstSeenMillis(), fits ? notes : List.of()));
    }
    return metadata;
  }

  static long computeByteCount(FindingMetadata metadata) {
    return FINDING_BYTE_COUNT + computeLength(metadata.notes());
  }

  private static long computeByteCount(FindingOffer offer) {
    return offer.findings().stream().mapToLong(finding -> finding.keys().computeByteCount()).sum()
        + offer.metadataByGroupId().values().stream()
            .mapToLong(OfferPlanner::computeByteCount)
            .sum();
  }

  private static long computeLength(List<Annotation.Note> notes) {
    return notes.stream().mapToLong(note -> note.author().length() + note.text().length()).sum();
  }
}
