package dev.catchup.connector.opensearch.document;

import java.util.function.BiConsumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/** Dotted paths, in which OpenSearch treats a dot inside a name like a nested object. */
final class MemberPaths {
  private MemberPaths() {}

  /** Returns whether {@code path} is {@code ancestor} or lies below it. */
  static boolean isWithin(String path, String ancestor) {
    return path.startsWith(ancestor)
        && (path.length() == ancestor.length() || path.charAt(ancestor.length()) == '.');
  }

  /** Returns {@code path} and then its ancestors, the longest first. */
  static Stream<String> streamAncestors(String path) {
    return Stream.iterate(
        path,
        name -> !name.isEmpty(),
        name -> name.substring(0, Math.max(0, name.lastIndexOf('.'))));
  }

  /** Returns the missing node if there is no such member. */
  static JsonNode findMember(JsonNode object, String path) {
    return locateMember(object, path, false);
  }

  /** Like {@link #findMember}, and removes the member and the objects that it leaves empty. */
  static JsonNode removeMember(JsonNode object, String path) {
    return locateMember(object, path, true);
  }

  /** Passes each value within {@code value} that is not a container, with its path. */
  static void forEachScalar(String path, JsonNode value, BiConsumer<String, JsonNode> consumer) {
    if (value.isArray()) {
      value.forEach(element -> forEachScalar(path, element, consumer));
    } else if (value.isObject()) {
      value.forEachEntry((name, member) -> forEachScalar(path + "." + name, member, consumer));
    } else {
      consumer.accept(path, value);
    }
  }

  private static JsonNode locateMember(JsonNode parent, String path, boolean isRemoved) {
    if (!(parent instanceof ObjectNode object)) {
      return MissingNode.getInstance();
    }
    if (object.has(path)) {
      return isRemoved ? object.remove(path) : object.get(path);
    }
    for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
      String name = path.substring(0, dot);
      JsonNode member = locateMember(object.path(name), path.substring(dot + 1), isRemoved);
      if (!member.isMissingNode()) {
        if (isRemoved && object.path(name).isEmpty()) {
          object.remove(name);
        }
        return member;
      }
    }
    return MissingNode.getInstance();
  }
}
