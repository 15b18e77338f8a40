package dev.catchup.projection;

import dev.catchup.projection.JsonDocument.Kind;
import dev.catchup.projection.JsonDocument.Node;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Hashes any JSON value. Member order is irrelevant, and element order is relevant. */
final class JsonHasher {
  private final ValueHasher hasher;
  private final boolean nullEqualsAbsent;
  private final boolean distinguishesJsonNull;

  JsonHasher(ValueHasher hasher, Projection projection) {
    this.hasher = hasher;
    nullEqualsAbsent = projection.nullEqualsAbsent();
    distinguishesJsonNull = projection.distinguishesJsonNull();
  }

  long hashValue(Node node) {
    return switch (node.kind) {
      case OBJECT -> hashObject(node, null);
      case ARRAY -> hashArray(node);
      case STRING -> node.hashString();
      case LONG -> hasher.hashLong(node.longValue);
      case DECIMAL -> hasher.hashDecimal(node.getDecimal());
      case TRUE -> hasher.hashBoolean(true);
      case FALSE -> hasher.hashBoolean(false);
      case NULL -> hasher.hashNull(isDistinctJsonNull(node));
    };
  }

  long hashObject(Node object, @Nullable Node excludedMember) {
    long sum = 0;
    for (Node member = object.firstChild; member != null; member = member.nextSibling) {
      if (!member.equals(excludedMember) && !isAbsent(member)) {
        sum += hasher.hashPair(member.nameHash, hashValue(member));
      }
    }
    return hasher.hashObject(sum);
  }

  /** Returns the hash of each member that {@link #hashObject} covers. */
  Map<String, Long> hashMembers(Node object) {
    Map<String, Long> hashes = new HashMap<>();
    for (Node member = object.firstChild; member != null; member = member.nextSibling) {
      try {
        if (!isAbsent(member)) {
          hashes.put(member.name, hasher.hashPair(member.nameHash, hashValue(member)));
        }
      } catch (InvalidValueException e) {
        hashes.put(member.name, hasher.hashMalformed());
      }
    }
    return hashes;
  }

  boolean isAbsent(Node node) {
    return nullEqualsAbsent && node.kind == Kind.NULL && !isDistinctJsonNull(node);
  }

  private boolean isDistinctJsonNull(Node nullNode) {
    return distinguishesJsonNull && nullNode.isJsonNull;
  }

  private long hashArray(Node array) {
    long chainHash = 0;
    for (Node element = array.firstChild; element != null; element = element.nextSibling) {
      chainHash = hasher.hashPair(chainHash, hashValue(element));
    }
    return hasher.hashArray(chainHash);
  }
}
