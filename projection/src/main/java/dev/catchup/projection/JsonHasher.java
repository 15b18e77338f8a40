package dev.catchup.projection;

import dev.catchup.projection.JsonDocument.Kind;
import dev.catchup.projection.JsonDocument.Node;
import dev.catchup.projection.value.InvalidValueException;
import dev.catchup.projection.value.ValueHasher;
import dev.catchup.spi.SourceSchema;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Hashes any JSON value. Member order is irrelevant, and element order is relevant. */
final class JsonHasher {
  private final ValueHasher hasher;
  private final boolean nullEqualsAbsent;
  private final boolean distinguishesJsonNull;
  private final long initialValuesNameHash;
  private final Set<String> ignoredPaths;

  /** The paths that have an ignored path below them. */
  private final Set<String> ignoredAncestors = new HashSet<>();

  /** The sorted name hashes of both sets, which spare all other members a string for their name. */
  private final long[] affectedPathHashes;

  JsonHasher(ValueHasher hasher, Projection projection) {
    this.hasher = hasher;
    nullEqualsAbsent = projection.nullEqualsAbsent();
    distinguishesJsonNull = projection.distinguishesJsonNull();
    initialValuesNameHash = hasher.hashName(SourceSchema.INITIAL_VALUES_MEMBER);
    ignoredPaths = Set.copyOf(projection.ignoredFields());
    for (String path : ignoredPaths) {
      for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
        ignoredAncestors.add(path.substring(0, dot));
      }
    }
    affectedPathHashes =
        Stream.concat(ignoredPaths.stream(), ignoredAncestors.stream())
            .mapToLong(hasher::hashName)
            .sorted()
            .toArray();
  }

  long hashValue(Node node) {
    return switch (node.kind) {
      case OBJECT -> hashObject(node);
      case ARRAY -> hashArray(node);
      case STRING -> node.hashString();
      case LONG -> hasher.hashLong(node.longValue);
      case DECIMAL -> hasher.hashDecimal(node.getDecimal());
      case TRUE -> hasher.hashBoolean(true);
      case FALSE -> hasher.hashBoolean(false);
      case NULL -> hasher.hashNull(isDistinctJsonNull(node));
      case OVERSIZED -> throw JsonDocument.createOversizedException();
    };
  }

  /** Hashes a whole document; see {@link SourceSchema#INITIAL_VALUES_MEMBER}. */
  long hashDocument(Node document, @Nullable Node excludedMember) {
    Node initialValues = document.findMember(initialValuesNameHash);
    long sum = 0;
    for (Node member = document.firstChild; member != null; member = member.nextSibling) {
      if (!member.equals(excludedMember) && isCompared(member, initialValues)) {
        sum += hashTopLevelMember(member);
      }
    }
    return hasher.hashObject(sum);
  }

  private long hashTopLevelMember(Node member) {
    return affectedPathHashes.length == 0
            || Arrays.binarySearch(affectedPathHashes, member.nameHash) < 0
        ? hasher.hashPair(member.nameHash, hashValue(member))
        : hashMember(member, member.getName());
  }

  /** Returns 0 for a member that is ignored, or is an object of only such members. */
  private long hashMember(Node member, String path) {
    long valueHash = ignoredPaths.contains(path) ? 0 : hashUnignoredPart(member, path);
    return valueHash == 0 ? 0 : hasher.hashPair(member.nameHash, valueHash);
  }

  private long hashUnignoredPart(Node node, String path) {
    if (!ignoredAncestors.contains(path) || (node.kind != Kind.OBJECT && node.kind != Kind.ARRAY)) {
      return hashValue(node);
    }
    long hash = 0;
    for (Node child = node.firstChild; child != null; child = child.nextSibling) {
      if (node.kind == Kind.ARRAY) {
        hash = hasher.hashPair(hash, hashUnignoredPart(child, path));
      } else if (!isAbsent(child)) {
        hash += hashMember(child, path + "." + child.getName());
      }
    }
    return node.kind == Kind.ARRAY ? hasher.hashArray(hash) : hash;
  }

  private long hashObject(Node object) {
    long sum = 0;
    for (Node member = object.firstChild; member != null; member = member.nextSibling) {
      if (!isAbsent(member)) {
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
          hashes.put(member.getName(), hashTopLevelMember(member));
        }
      } catch (InvalidValueException e) {
        hashes.put(member.getName(), hasher.hashMalformed());
      }
    }
    hashes.values().removeIf(hash -> hash == 0);
    return hashes;
  }

  Set<String> getIgnoredPaths() {
    return ignoredPaths;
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
        : hashTopLevelMember(member) != hashTopLevelMember(initialValue);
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
