package dev.catchup.projection;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.projection.JsonDocument.Node;
import dev.catchup.projection.value.InvalidValueException;
import dev.catchup.projection.value.Numbers;
import dev.catchup.projection.value.ValueHasher;
import dev.catchup.spi.ExpiringHashes;
import dev.catchup.spi.FieldType;
import dev.catchup.spi.JoinNode;
import dev.catchup.spi.JoinTree;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the values of one field, bound to its name. The source side and the copy side share this
 * class. A value that does not fit the field's type causes an {@link InvalidValueException}.
 */
final class FieldHasher {
  private final ValueHasher hasher;
  private final JsonHasher jsonHasher;
  private final ScalarHasher scalarHasher;
  private final @Nullable TextHasher textHasher;
  private final @Nullable JsonDocument jsonValue;
  private final long nameHash;
  private final boolean isString;
  private final boolean isTtlField;
  private final boolean isCount;
  private final int contentShift;
  private final boolean ignoresRepeats;

  /** The hashes of the present field's values so far, if it has several and repeats are ignored. */
  private @Nullable Set<Long> seenHashes;

  FieldHasher(
      Projection projection, FieldDeclaration field, ValueHasher hasher, JsonHasher jsonHasher) {
    this.hasher = hasher;
    this.jsonHasher = jsonHasher;
    Duration ttlDuration = projection.findTtlDuration(field);
    isTtlField = ttlDuration != null;
    contentShift = projection.getContentShift();
    scalarHasher = new ScalarHasher(field, hasher, ttlDuration);
    textHasher = field.type() == FieldType.TEXT ? new TextHasher(field, hasher) : null;
    jsonValue = field.type() == FieldType.JSON ? new JsonDocument(hasher) : null;
    nameHash = hasher.hashName(field.name());
    isString = field.type() == FieldType.STRING;
    JoinTree joins = projection.joins();
    int nodeIndex = joins == null ? -1 : joins.findFieldNode(field.name());
    isCount =
        joins != null && nodeIndex >= 0 && joins.getNode(nodeIndex).kind() == JoinNode.Kind.COUNT;
    ignoresRepeats = projection.ignoresRepeats(field);
  }

  long getNameHash() {
    return nameHash;
  }

  /** Hashes the values that a path has found. Returns 0 for an absent field. */
  long hashNodes(List<Node> nodes) {
    requireOneTtlValue(nodes.size() > 1);
    boolean isMultiValued =
        nodes.size() > 1 || (!nodes.isEmpty() && nodes.getFirst().kind == JsonDocument.Kind.ARRAY);
    seenHashes = ignoresRepeats && isMultiValued ? new HashSet<>() : null;
    resetTermPosition();
    long sum = 0;
    for (int index = 0; index < nodes.size(); index++) {
      Node node = nodes.get(index);
      if (!jsonHasher.isAbsent(node)) {
        sum += jsonValue != null ? bindName(jsonHasher.hashValue(node)) : sumValues(node);
      }
    }
    return sum;
  }

  long hashString(String text) {
    if (jsonValue != null) {
      byte[] json = text.getBytes(UTF_8);
      return hashNodes(List.of(jsonValue.parseValue(json, 0, json.length)));
    }
    resetTermPosition();
    if (isCount) {
      return hashCount(Numbers.parseDecimal(text));
    }
    return textHasher == null
        ? bindScalar(scalarHasher.hashText(text))
        : textHasher.hashText(text) << contentShift;
  }

  long hashLong(long value) {
    return isCount ? value * (nameHash | 1) : bindScalar(scalarHasher.hashLong(value));
  }

  long hashDouble(double value) {
    return isCount
        ? hashCount(Numbers.parseDecimal(Double.toString(value)))
        : bindScalar(scalarHasher.hashDouble(value));
  }

  long hashMalformed() {
    return bindName(hasher.hashMalformed());
  }

  private long sumValues(Node node) {
    long hash =
        switch (node.kind) {
          case STRING -> hashStringNode(node);
          case LONG -> hashLong(node.longValue);
          case DECIMAL ->
              isCount
                  ? hashCount(node.getDecimal())
                  : bindScalar(scalarHasher.hashDecimal(node.getDecimal()));
          case TRUE -> bindScalar(scalarHasher.hashBoolean(true));
          case FALSE -> bindScalar(scalarHasher.hashBoolean(false));
          case NULL -> jsonHasher.isAbsent(node) ? 0 : bindName(jsonHasher.hashValue(node));
          case ARRAY -> sumElements(node);
          case OVERSIZED -> throw JsonDocument.createOversizedException();
          case OBJECT -> throw scalarHasher.createTypeException("an object");
        };
    return node.kind == JsonDocument.Kind.ARRAY ? hash : omitRepeat(hash);
  }

  private long sumElements(Node array) {
    requireOneTtlValue(array.firstChild != null && array.firstChild.nextSibling != null);
    long sum = 0;
    for (Node element = array.firstChild; element != null; element = element.nextSibling) {
      sum += sumValues(element);
    }
    return sum;
  }

  private void requireOneTtlValue(boolean hasSeveralValues) {
    if (isTtlField && hasSeveralValues) {
      throw new InvalidValueException("ttl.field must have one value, but has several");
    }
  }

  private long hashStringNode(Node node) {
    if (isString) {
      return bindName(node.hashString());
    }
    if (isCount) {
      return hashString(node.getText());
    }
    return textHasher == null
        ? bindScalar(scalarHasher.hashText(node.getText()))
        : textHasher.hashNode(node) << contentShift;
  }

  /** The hash of a count is linear, so that each counted row adds the same term. */
  private long hashCount(BigDecimal value) {
    if (!ValueHasher.fitsLong(value)) {
      throw scalarHasher.createTypeException("not a count");
    }
    return hashLong(value.longValue());
  }

  private void resetTermPosition() {
    if (textHasher != null) {
      textHasher.resetPosition();
    }
  }

  private long bindScalar(long valueHash) {
    return isTtlField
        ? ExpiringHashes.createHash(
            hasher.hashPair(nameHash, valueHash), ExpiringHashes.getExpiryCode(valueHash))
        : bindName(valueHash);
  }

  private long omitRepeat(long hash) {
    return seenHashes == null || seenHashes.add(hash) ? hash : 0;
  }

  private long bindName(long valueHash) {
    return hasher.hashPair(nameHash, valueHash) << contentShift;
  }
}
