package dev.catchup.testbed.copyhost.apply;

import dev.catchup.testbed.common.copyhost.KeyPick;
import dev.catchup.testbed.common.document.KeyKind;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Decides which keys a fault may choose. */
public final class KeyMatcher {
  private final List<DamageRegistry> registries;

  /** {@code registries} are those of all views of the host. */
  public KeyMatcher(List<DamageRegistry> registries) {
    this.registries = registries;
  }

  /** A non-empty {@code keys} takes precedence over {@code pick}. */
  public Predicate<String> createPredicate(int shard, KeyPick pick, Set<String> keys) {
    if (!keys.isEmpty()) {
      return keys::contains;
    }
    return switch (pick) {
      case RANDOM -> _ -> true;
      case COLD -> KeyKind.COLD::matchesKey;
      case HOT -> KeyKind.HOT::matchesKey;
      case SAME -> key -> registries.stream().anyMatch(r -> r.getEntries(shard).containsKey(key));
    };
  }
}
