package dev.catchup.core.recovery;

import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The names of the voting monitors.
 *
 * @param previous empty unless a change is in progress, during which both sets need a majority
 */
public record Membership(Set<String> current, Set<String> previous) {
  public static Membership of(Set<String> names) {
    return new Membership(names, Set.of());
  }

  public SortedSet<String> listNames() {
    SortedSet<String> names = new TreeSet<>(current);
    names.addAll(previous);
    return names;
  }

  public boolean isQuorum(Set<String> names) {
    return isMajority(names, current) && (previous.isEmpty() || isMajority(names, previous));
  }

  /** Returns whether every majority has a member in {@code names}. */
  public boolean intersectsEveryQuorum(Set<String> names) {
    Set<String> others = listNames();
    others.removeAll(names);
    return !isMajority(others, current) && !isMajority(others, previous);
  }

  private static boolean isMajority(Set<String> names, Set<String> members) {
    return members.stream().filter(names::contains).count() > members.size() / 2;
  }
}
