package dev.catchup.core.source;

import static dev.catchup.core.digest.Fingerprints.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.SplitMix64;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** More entries follow an open transaction than are kept one by one. */
class PendingEntriesTest {
  private static final int ENTRY_COUNT = 150_000;
  private static final long PROJECTION_ID = 7;

  private final PendingEntries entries = new PendingEntries();

  @BeforeEach
  void appendEntries() {
    IntStream.range(0, ENTRY_COUNT).forEach(key -> appendWrite(key, key, key));
  }

  @Test
  void explainsNoLossOfKeyWithoutPendingDelete() {
    assertThat(entries.mayContainKey(hashKey(-1))).isFalse();
    assertThat(IntStream.range(-1, ENTRY_COUNT).filter(key -> mayExplain(key, ABSENT))).isEmpty();
  }

  @Test
  void explainsEveryPendingVersion() {
    int key = ENTRY_COUNT - 1;
    entries.appendEntry(ENTRY_COUNT, hashKey(key), List.of(PROJECTION_ID), null);

    assertThat(IntStream.range(0, ENTRY_COUNT))
        .allMatch(each -> mayExplain(each, Fingerprints.computeRowTerm(each)));
    assertThat(mayExplain(key, ABSENT)).isTrue();
    assertThat(entries.mayExplainRecord(hashKey(key - 1), PROJECTION_ID + 1, ABSENT)).isTrue();
  }

  @Test
  void forgetsVersionsThatTheHeadHasPassed() {
    int key = ENTRY_COUNT - 1;
    entries.appendEntry(ENTRY_COUNT, hashKey(key), List.of(PROJECTION_ID), null);
    appendWrite(ENTRY_COUNT + 1, -1, 0);

    entries.advanceHead(ENTRY_COUNT);

    assertThat(
            IntStream.range(-1, ENTRY_COUNT).filter(each -> entries.mayContainKey(hashKey(each))))
        .containsExactly(-1);
    entries.advanceHead(ENTRY_COUNT + 1);
    assertThat(entries.mayContainKey(hashKey(-1))).isFalse();
    assertThat(entries.hasDroppedEntries()).isFalse();
  }

  private boolean mayExplain(int key, long fingerprint) {
    return entries.mayExplainRecord(hashKey(key), PROJECTION_ID, fingerprint);
  }

  private void appendWrite(long position, int key, int value) {
    long[] fingerprints = {Fingerprints.computeRowTerm(value)};
    entries.appendEntry(position, hashKey(key), List.of(PROJECTION_ID), fingerprints);
  }

  private static KeyId hashKey(int key) {
    return new KeyId(SplitMix64.getOutput(1, key), 1);
  }
}
