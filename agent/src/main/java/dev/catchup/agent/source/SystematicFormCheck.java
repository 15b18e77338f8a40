package dev.catchup.agent.source;

import dev.catchup.core.digest.RecordVisitor;
import dev.catchup.core.source.RecordScan;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.projection.Projection;
import dev.catchup.spi.AlternativeDocument;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.AlternativeLookup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Refutes that a view's applier writes a {@linkplain AlternativeDocument#isSystematic systematic}
 * form, by a verified record that has another one. It blocks, and is thread-safe.
 */
final class SystematicFormCheck {
  private static final int MAX_SCANNED_SLOT_COUNT = 4096;
  private static final int MAX_SAMPLE_COUNT = 8;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Sample(byte[] key, SourceVersion version) {}

  private final Set<String> refutedExplanations = ConcurrentHashMap.newKeySet();

  /** An applier that does write the form keeps the verified position still, and costs one check. */
  private final Map<ShardId, Long> checkedPositions = new ConcurrentHashMap<>();

  private final Projection projection;
  private final int projectionIndex;
  private final long hashSeed;

  SystematicFormCheck(Projection projection, int projectionIndex, long hashSeed) {
    this.projection = projection;
    this.projectionIndex = projectionIndex;
    this.hashSeed = hashSeed;
  }

  boolean isRefuted(
      AlternativeDocument form, AlternativeLookup lookup, ShardHandle shard, long verifiedPosition)
      throws IOException {
    // An expired record is verified also if the copy lacks it.
    if (projection.ttl() == null
        && !refutedExplanations.contains(form.explanation())
        && verifiedPosition > checkedPositions.getOrDefault(shard.getId(), -1L)) {
      EntryProjector projector = new EntryProjector(List.of(projection), hashSeed);
      for (Sample sample : shard.call(state -> listSamples(state, verifiedPosition))) {
        long position = sample.version().position();
        for (AlternativeDocument other :
            lookup.readAlternativeDocuments(
                shard.getId(), position, projection.distinguishesJsonNull())) {
          long[] fingerprints =
              projector.projectEntry(position, sample.key(), other.document(), 0).fingerprints();
          if (fingerprints != null && fingerprints[0] != sample.version().fingerprint()) {
            refutedExplanations.add(other.explanation());
          }
        }
      }
      checkedPositions.put(shard.getId(), verifiedPosition);
    }
    return refutedExplanations.contains(form.explanation());
  }

  /** The copy holds a version only if it is verified, and no later one stands for it. */
  private List<Sample> listSamples(ShardState state, long verifiedPosition) {
    SourceShard records =
        state.findRecords().filter(found -> found.isProjectionBuilt(projectionIndex)).orElse(null);
    List<Sample> samples = new ArrayList<>();
    if (records == null) {
      return samples;
    }
    List<KeyId> keys = new ArrayList<>();
    RecordVisitor collector =
        new RecordVisitor() {
          @Override
          public void addRecord(long keyHigh, long keyLow, long position, long fingerprint) {
            if (position <= verifiedPosition && keys.size() < MAX_SAMPLE_COUNT) {
              keys.add(new KeyId(keyHigh, keyLow));
            }
          }

          @Override
          public void removeRecord(long keyHigh, long keyLow, long position, long fingerprint) {}
        };
    var _ =
        new RecordScan(records, Long.MAX_VALUE, projectionIndex, collector)
            .scanPage(MAX_SCANNED_SLOT_COUNT);
    for (KeyId key : keys) {
      byte[] keyBytes = records.findKeyBytes(key);
      SourceVersion version = records.getLatestVersion(key, projectionIndex);
      if (keyBytes != null && !version.isUndecodable()) {
        samples.add(new Sample(keyBytes, version));
      }
    }
    return samples;
  }
}
