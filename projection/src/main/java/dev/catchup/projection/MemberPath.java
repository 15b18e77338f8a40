package dev.catchup.projection;

import dev.catchup.projection.JsonDocument.Kind;
import dev.catchup.projection.JsonDocument.Node;
import dev.catchup.projection.value.ValueHasher;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Leads from a JSON value to its descendants. A dot either separates two names or is part of one,
 * so {@code a.b} finds both <code>{"a": {"b": 1}}</code> and <code>{"a.b": 1}</code>; the longer
 * name wins unless the path finds every spelling. A path that crosses an array continues in each
 * element. Confined to one thread.
 */
final class MemberPath {
  /** At {@code [first][count - 1]}, the name that joins {@code count} segments. */
  private final long[][] nameHashes;

  private final List<Node> values = new ArrayList<>();
  private final boolean findsEverySpelling;
  private boolean isBlocked;
  private boolean hasMissedValue;
  private boolean hasFoundValue;

  MemberPath(List<String> segments, ValueHasher hasher, boolean findsEverySpelling) {
    this.findsEverySpelling = findsEverySpelling;
    nameHashes = new long[segments.size()][];
    for (int first = 0; first < segments.size(); first++) {
      nameHashes[first] = new long[segments.size() - first];
      for (int count = 1; count <= nameHashes[first].length; count++) {
        nameHashes[first][count - 1] =
            hasher.hashName(String.join(".", segments.subList(first, first + count)));
      }
    }
  }

  /** Returns the values in document order. The list is valid until the next call. */
  List<Node> findValues(@Nullable Node start) {
    // Storing a node in the list would cost a write barrier with a memory fence.
    Node member =
        nameHashes.length == 1 && start != null && start.kind == Kind.OBJECT
            ? start.findMember(nameHashes[0][0])
            : null;
    if (member != null) {
      hasFoundValue = true;
      return member.asList();
    }
    values.clear();
    isBlocked = false;
    collectValues(start, 0);
    hasFoundValue |= !values.isEmpty();
    hasMissedValue |= values.isEmpty() && !isBlocked;
    return values;
  }

  /** Adds to {@code usage} under {@code name} whether any search since the last call succeeded. */
  void drainUsage(String name, Map<String, Boolean> usage) {
    if (hasFoundValue || hasMissedValue) {
      usage.merge(name, hasFoundValue, Boolean::logicalOr);
    }
    hasFoundValue = false;
    hasMissedValue = false;
  }

  private void collectValues(@Nullable Node node, int segmentIndex) {
    if (node == null) {
      return;
    }
    // An oversized value may hold the rest of the path, so its consumer must reject it.
    if (segmentIndex == nameHashes.length || node.kind == Kind.OVERSIZED) {
      values.add(node);
    } else if (node.kind == Kind.OBJECT) {
      int previousSize = values.size();
      long[] names = nameHashes[segmentIndex];
      for (int count = names.length;
          count > 0 && (findsEverySpelling || values.size() == previousSize);
          count--) {
        collectValues(node.findMember(names[count - 1]), segmentIndex + count);
      }
    } else {
      // Null and an empty array say nothing about whether the rest of the path is spelled right.
      isBlocked |= node.kind == Kind.NULL || (node.kind == Kind.ARRAY && node.firstChild == null);
      for (Node element = node.firstChild; element != null; element = element.nextSibling) {
        collectValues(element, segmentIndex);
      }
    }
  }
}
