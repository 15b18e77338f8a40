package dev.catchup.projection;

import dev.catchup.projection.JsonDocument.Kind;
import dev.catchup.projection.JsonDocument.Node;
import dev.catchup.projection.value.InvalidValueException;
import dev.catchup.projection.value.ValueHasher;
import dev.catchup.spi.SourceSchema;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Hashes any JSON value. Member order is irrelevant, and element order is relevant. */
final class JsonHasher {
  private final ValueHasher hasher;
  private final boolean nullEqualsAbsent;
  private final boolean distinguishesJsonNull;
  private final long initialValuesNameHash;

  JsonHasher(ValueHasher hasher, Projection projection) {
    this.hasher = hasher;
    nullEqualsAbsent = projection.nullEqualsAbsent();
    distinguishesJsonNull = projection.distinguishesJsonNull();
    initialValuesNameHash = hasher.hashName(SourceSchema.INITIAL_VALUES_MEMBER);
  }

  long hashValue(Node node) {
    return switch (node.kind) {
      case OBJECT -> hashObject(node, member -> !isAbsent(member));
      case ARRAY -> hashArray(node);
      case STRING -> node.hashString();
      case LONG -> hasher.hashLong(node.longValue);
      case DECIMAL -> hasher.hashDecimal(node.getDecimal());
      case TRUE -> hasher.hashBoolean(true);
      case FALSE -> hasher.hashBoolean(false);
      case NULL -> hasher.hashNull(isDistinctJsonNull(node));
    };
  }

  /** Hashes a whole document; see {@link SourceSchema#INITIAL_VALUES_MEMBER}. */
  long hashDocument(Node document, @Nullable Node excludedMember) {
    Node initialValues = document.findMember(initialValuesNameHash);
    return hashObject(
        document, member -> !member.equals(excludedMember) && isCompared(member, initialValues));
  }

  private long hashObject(Node object, Predicate<Node> isIncluded) {
    long sum = 0;
    for (Node member = object.firstChild; member != null; member = member.nextSibling) {
      if (isIncluded.test(member)) {
        sum += hasher.hashPair(member.nameHash, hashValue(member));
      }
    }
    return hasher.hashObject(sum);
  }

  /** Returns the hash of each member that {@link #hashDocument} covers. */
  Map<String, Long> hashMembers(Node object) {
    Map<String, Long> hashes = new HashMap<>();
    Node initialValues = object.findMember(initialValuesNameHash);
    for (Node member = object.firstChild; member != null; member = member.nextSibling) {
      try {
        if (isCompared(member, initialValues)) {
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

  /** Only views whose stores are all tables distinguish the two kinds of null. */
  private boolean isCompared(Node member, @Nullable Node initialValues) {
    if (member.equals(initialValues)) {
      return false;
    }
    if (!distinguishesJsonNull) {
      return !isAbsent(member);
    }
    Node initialValue = initialValues == null ? null : initialValues.findMember(member.nameHash);
    return initialValue == null
        ? member.kind != Kind.NULL || member.isJsonNull
        : hashValue(member) != hashValue(initialValue);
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
