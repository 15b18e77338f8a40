package dev.catchup.core.gap;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.round.KeyReport.KeyName;
import dev.catchup.spi.KeyId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The names of the keys that are, or may become, the first key of a group. Not thread-safe. */
final class KeyNameCache {
  /** Beyond this size, only the names of the present first keys are kept. */
  private static final int MAX_SIZE = 4096;

  /** A null name means that the source does not have the key. */
  private final Map<KeyId, KeyName> names = new HashMap<>();

  private final Set<KeyId> keysSearchedInCopy = new HashSet<>();
  private Set<KeyId> firstKeys = Set.of();
  private long changeCount;

  /** The first keys without a name, or null until it is needed again. Each read asks for them. */
  private @Nullable List<KeyId> unnamedKeys;

  /** Returns a number that grows with each name that is added. */
  long getChangeCount() {
    return changeCount;
  }

  void addNames(List<KeyName> newNames) {
    changeCount += newNames.size();
    newNames.forEach(name -> names.putIfAbsent(name.key(), name));
  }

  /** Names the first key of each of a round's {@code groups}, and forgets the names not needed. */
  List<GapGroup> nameGroups(List<GapGroup> groups, Predicate<KeyId> isTracked) {
    unnamedKeys = null;
    firstKeys = Set.copyOf(groups.stream().map(group -> group.firstKey().id()).toList());
    Predicate<KeyId> isNeeded = names.size() > MAX_SIZE ? firstKeys::contains : isTracked;
    names.keySet().removeIf(isNeeded.negate());
    keysSearchedInCopy.retainAll(names.keySet());
    return addNamesTo(groups);
  }

  List<GapGroup> addNamesTo(List<GapGroup> groups) {
    return groups.stream()
        .map(group -> group.withKeyName(findName(group.firstKey().id())))
        .toList();
  }

  List<KeyId> listKeysToRequest() {
    List<KeyId> unnamed = listUnnamedKeys();
    return unnamed.isEmpty()
        ? unnamed
        : unnamed.stream().filter(key -> !names.containsKey(key)).toList();
  }

  /** Returns the first keys that the source does not have, and that were not searched yet. */
  List<KeyId> listKeysToSearch() {
    return listUnnamedKeys().stream()
        .filter(key -> names.containsKey(key) && findName(key) == null)
        .filter(key -> !keysSearchedInCopy.contains(key))
        .toList();
  }

  void recordSearch(KeyId key, @Nullable String name) {
    names.put(key, new KeyName(key, name));
    keysSearchedInCopy.add(key);
    changeCount++;
  }

  /** May include keys that were named since the last {@link #nameGroups}. */
  private List<KeyId> listUnnamedKeys() {
    if (unnamedKeys == null) {
      unnamedKeys = firstKeys.stream().filter(key -> findName(key) == null).toList();
    }
    return unnamedKeys;
  }

  @Nullable String findName(KeyId key) {
    KeyName name = names.get(key);
    return name == null ? null : name.name();
  }
}
