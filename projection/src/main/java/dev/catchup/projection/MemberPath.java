package dev.catchup.projection;

import dev.catchup.projection.JsonDocument.Kind;
import dev.catchup.projection.JsonDocument.Node;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sequence of member names that leads from a JSON value to one of its descendants. */
final class MemberPath {
  private final long[] nameHashes;

  MemberPath(List<String> names, ValueHasher hasher) {
    nameHashes = names.stream().mapToLong(hasher::hashName).toArray();
  }

  /**
   * Returns null if the value is absent.
   *
   * @throws InvalidValueException if the path crosses an array, which would hide its contents
   */
  @Nullable Node findValue(Node start) {
    Node node = start;
    for (long nameHash : nameHashes) {
      if (node.kind == Kind.ARRAY) {
        throw new InvalidValueException("the path crosses an array");
      }
      node = node.findMember(nameHash);
      if (node == null) {
        return null;
      }
    }
    return node;
  }
}
