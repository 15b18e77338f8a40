package dev.catchup.core.report;

import dev.catchup.spi.KeyId;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A finding of one key whose group the owner's gap table lacks, as after an upgrade, a move or a
 * lost disk. Monitors send it to the owner, so that it closes by its key and not by its position.
 *
 * @param historyId of the positions in {@code group}
 */
public record Orphan(String historyId, GapGroup group) {
  /**
   * Returns this orphan with the ID that its key has under the present {@code hash_seed}. Empty if
   * the name does not determine the key: a wrong ID would read as a key that needs no record.
   */
  public Optional<Orphan> resolveKey(Function<byte[], KeyId> keyHasher) {
    GapKey key = group.firstKey();
    List<KeyId> ids =
        key.name() == null
            ? List.of()
            : KeyNames.parseKey(key.name()).stream().map(keyHasher).toList();
    if (ids.contains(key.id())) {
      return Optional.of(this);
    }
    if (ids.size() != 1 || !key.hasWholeName()) {
      return Optional.empty();
    }
    GapKey rehashed =
        new GapKey(
            ids.getFirst(), key.name(), key.kind(), key.expectedPosition(), key.foundPosition());
    return Optional.of(new Orphan(historyId, group.withFirstKey(rehashed)));
  }
}
