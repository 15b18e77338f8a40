package dev.catchup.projection;

import dev.catchup.projection.MemberNameCache.Name;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A parsed JSON value whose nodes are reused by the next parse, so that a document allocates no
 * object per value. Confined to one thread.
 */
final class JsonDocument {
  enum Kind {
    OBJECT,
    ARRAY,
    STRING,
    LONG,
    /** Any number that is not written as a short integer. */
    DECIMAL,
    TRUE,
    FALSE,
    NULL
  }

  /** One value; valid until the next parse, and while the input is unchanged. */
  final class Node {
    Kind kind = Kind.NULL;
    String name = "";
    long nameHash;
    long longValue;
    @Nullable Node firstChild;
    @Nullable Node nextSibling;
    private int textOffset;
    private int textLength;
    private long stringHash;

    /** Null if the text is ASCII, at {@code textOffset} of the input. */
    private @Nullable String decodedText;

    String getText() {
      return decodedText != null ? decodedText : lexer.getAsciiText(textOffset, textLength);
    }

    /** Hashes the text at most once, however many projections use it. */
    long hashString() {
      if (stringHash == 0) {
        stringHash =
            decodedText != null
                ? hasher.hashString(decodedText)
                : hasher.hashAsciiString(lexer.getInput(), textOffset, textLength);
      }
      return stringHash;
    }

    BigDecimal getDecimal() {
      return Numbers.parseDecimal(getText());
    }

    @Nullable Node findMember(long memberNameHash) {
      Node member = firstChild;
      while (member != null && member.nameHash != memberNameHash) {
        member = member.nextSibling;
      }
      return member;
    }
  }

  /** Every integer with at most this many characters fits a long. */
  private static final int MAX_LONG_LENGTH = 18;

  private static final int MAX_DEPTH = 500;

  private final ValueHasher hasher;
  private final JsonLexer lexer = new JsonLexer();
  private final MemberNameCache names;
  private Node[] nodes = new Node[64];
  private int nodeCount;
  private long[] nameHashes = new long[16];

  JsonDocument(ValueHasher hasher) {
    this.hasher = hasher;
    names = new MemberNameCache(hasher);
  }

  Node parseObject(byte[] json, int offset, int length) {
    Node root = parseValue(json, offset, length);
    if (root.kind != Kind.OBJECT) {
      throw new InvalidValueException("document is not a JSON object");
    }
    return root;
  }

  Node parseValue(byte[] json, int offset, int length) {
    nodeCount = 0;
    lexer.setInput(json, offset, length);
    if (lexer.peekToken() == JsonLexer.END) {
      throw new InvalidValueException("document is empty");
    }
    Node root = readValue(1);
    if (lexer.peekToken() != JsonLexer.END) {
      throw new InvalidValueException("document has data after its JSON value");
    }
    return root;
  }

  private Node readValue(int depth) {
    Node node = allocateNode();
    node.kind =
        switch (lexer.peekToken()) {
          case '"' -> readString(node);
          case '{' -> readMembers(node, depth);
          case '[' -> readElements(node, depth);
          case 't' -> readLiteral("true", Kind.TRUE);
          case 'f' -> readLiteral("false", Kind.FALSE);
          case 'n' -> readLiteral("null", Kind.NULL);
          default -> readNumber(node);
        };
    return node;
  }

  private Kind readMembers(Node object, int depth) {
    checkLimit(depth <= MAX_DEPTH);
    lexer.readToken('{');
    if (lexer.skipToken('}')) {
      return Kind.OBJECT;
    }
    int memberCount = 0;
    long seenLowBits = 0;
    long seenHighBits = 0;
    boolean mayRepeatName = false;
    do {
      Name name = readName();
      lexer.readToken(':');
      Node member = readValue(depth + 1);
      member.name = name.text();
      member.nameHash = name.hash();
      prependMember(object, member);
      memberCount++;
      // A two-bit Bloom filter spares almost every object the sort in hasRepeatedName.
      long lowBit = 1L << member.nameHash;
      long highBit = 1L << (member.nameHash >>> 32);
      mayRepeatName |= (seenLowBits & lowBit) != 0 && (seenHighBits & highBit) != 0;
      seenLowBits |= lowBit;
      seenHighBits |= highBit;
    } while (lexer.skipToken(','));
    lexer.readToken('}');
    if (mayRepeatName && hasRepeatedName(object, memberCount)) {
      removeOverriddenMembers(object);
    }
    return Kind.OBJECT;
  }

  private Name readName() {
    lexer.readToken('"');
    int offset = lexer.getIndex();
    String decodedText = lexer.readString();
    return decodedText != null
        ? names.createName(decodedText)
        : names.getAsciiName(lexer, offset, lexer.getIndex() - 1 - offset);
  }

  private Kind readElements(Node array, int depth) {
    checkLimit(depth <= MAX_DEPTH);
    lexer.readToken('[');
    if (lexer.skipToken(']')) {
      return Kind.ARRAY;
    }
    Node previous = null;
    do {
      Node element = readValue(depth + 1);
      if (previous == null) {
        array.firstChild = element;
      } else {
        previous.nextSibling = element;
      }
      previous = element;
    } while (lexer.skipToken(','));
    lexer.readToken(']');
    return Kind.ARRAY;
  }

  private Kind readString(Node node) {
    lexer.readToken('"');
    node.textOffset = lexer.getIndex();
    node.decodedText = lexer.readString();
    node.stringHash = 0;
    node.textLength = lexer.getIndex() - 1 - node.textOffset;
    return Kind.STRING;
  }

  private Kind readNumber(Node node) {
    node.textOffset = lexer.getIndex();
    node.decodedText = null;
    node.longValue = lexer.readInteger();
    boolean isInteger = !lexer.skipFractionAndExponent();
    node.textLength = lexer.getIndex() - node.textOffset;
    checkLimit(node.textLength <= Numbers.MAX_LENGTH);
    return isInteger && node.textLength <= MAX_LONG_LENGTH ? Kind.LONG : Kind.DECIMAL;
  }

  private Kind readLiteral(String literal, Kind kind) {
    lexer.readLiteral(literal);
    return kind;
  }

  private static void checkLimit(boolean isWithinLimit) {
    if (!isWithinLimit) {
      throw new InvalidValueException("document exceeds a limit of JSON nesting or value length");
    }
  }

  private boolean hasRepeatedName(Node object, int memberCount) {
    if (nameHashes.length < memberCount) {
      nameHashes = new long[memberCount * 2];
    }
    int index = 0;
    for (Node member = object.firstChild; member != null; member = member.nextSibling) {
      nameHashes[index++] = member.nameHash;
    }
    Arrays.sort(nameHashes, 0, memberCount);
    for (int i = 1; i < memberCount; i++) {
      if (nameHashes[i] == nameHashes[i - 1]) {
        return true;
      }
    }
    return false;
  }

  /** Keeps the last member of each name, as PostgreSQL's jsonb and Jackson's tree model do. */
  private static void removeOverriddenMembers(Node object) {
    Map<String, Node> membersByName = new HashMap<>();
    for (Node member = object.firstChild; member != null; member = member.nextSibling) {
      membersByName.putIfAbsent(member.name, member);
    }
    object.firstChild = null;
    membersByName.values().forEach(member -> prependMember(object, member));
  }

  private static void prependMember(Node object, Node member) {
    member.nextSibling = object.firstChild;
    object.firstChild = member;
  }

  private Node allocateNode() {
    if (nodeCount == nodes.length) {
      nodes = Arrays.copyOf(nodes, nodeCount * 2);
    }
    if (nodes[nodeCount] == null) {
      nodes[nodeCount] = new Node();
    }
    Node node = nodes[nodeCount++];
    node.firstChild = null;
    node.nextSibling = null;
    return node;
  }
}
