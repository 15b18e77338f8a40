package dev.catchup.projection;

import dev.catchup.projection.text.Utf16Text;
import dev.catchup.projection.value.InvalidValueException;
import dev.catchup.projection.value.Numbers;
import dev.catchup.projection.value.ValueHasher;
import dev.catchup.spi.JsonNull;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * A parsed JSON value whose nodes and text buffer are reused by the next parse, so that a document
 * allocates no object per value. Confined to one thread.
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

  /** One value; valid until the next parse. */
  final class Node {
    Kind kind = Kind.NULL;
    String name = "";
    long nameHash = hashName(name);
    long longValue;

    /** Whether a null was written as {@link JsonNull#MARKER}. */
    boolean isJsonNull;

    @Nullable Node firstChild;
    @Nullable Node nextSibling;
    private int textOffset;
    private int textLength;

    /** Shared by the projections; zero until one needs it. */
    private long stringHash;

    String getText() {
      return text.slice(textOffset, textLength).toString();
    }

    Utf16Text getUtf16Text() {
      return new Utf16Text(textBytes, textOffset, textLength);
    }

    /** Equals {@link ValueHasher#hashString} of the text, which reads one character at a time. */
    long hashString() {
      if (stringHash == 0) {
        stringHash =
            hasher.hashUtf16String(
                textBytes, textOffset * Character.BYTES, textLength * Character.BYTES);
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

  private static final int NAME_CACHE_SIZE = 256;

  private final JsonParsers parsers = new JsonParsers();
  private final ValueHasher hasher;
  private Node[] nodes = new Node[64];
  private int nodeCount;
  private int textSize;
  private byte[] textBytes = new byte[1024];
  private CharBuffer text = createCharView(textBytes);
  private final @Nullable String[] cachedNames = new String[NAME_CACHE_SIZE];
  private final long[] cachedNameHashes = new long[NAME_CACHE_SIZE];
  private long[] nameHashes = new long[16];

  JsonDocument(ValueHasher hasher) {
    this.hasher = hasher;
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
    textSize = 0;
    return parsers.readDocument(json, offset, length, this::readRoot);
  }

  private Node readRoot(JsonParser parser) {
    JsonToken token = parser.nextToken();
    if (token == null) {
      throw new InvalidValueException("document is empty");
    }
    return readValue(parser, token);
  }

  private Node readValue(JsonParser parser, JsonToken token) {
    Node node = allocateNode();
    Kind kind =
        switch (token) {
          case START_OBJECT -> readMembers(parser, node);
          case START_ARRAY -> readElements(parser, node);
          case VALUE_STRING -> readText(parser, node, Kind.STRING);
          case VALUE_NUMBER_INT -> readInteger(parser, node);
          case VALUE_NUMBER_FLOAT ->
              readText(parser, node, isNonFinite(parser) ? Kind.STRING : Kind.DECIMAL);
          case VALUE_TRUE -> Kind.TRUE;
          case VALUE_FALSE -> Kind.FALSE;
          case VALUE_NULL -> Kind.NULL;
          case NOT_AVAILABLE -> throw JsonParsers.createSyntaxException();
          default -> throw new IllegalStateException("expected a value, but token=" + token);
        };
    // Successive documents mostly have one structure, and G1's write barrier has a memory fence.
    if (node.kind != kind) {
      node.kind = kind;
    }
    return node;
  }

  private Kind readMembers(JsonParser parser, Node object) {
    int memberCount = 0;
    long seenLowBits = 0;
    long seenHighBits = 0;
    boolean mayRepeatName = false;
    JsonToken token;
    while ((token = parser.nextToken()) == JsonToken.PROPERTY_NAME) {
      String name = parser.currentName();
      Node member = readValue(parser, parser.nextToken());
      if (!name.equals(member.name)) {
        member.name = name;
        member.nameHash = hashName(name);
      }
      prependMember(object, member);
      memberCount++;
      // A two-bit Bloom filter spares almost every object the sort in hasRepeatedName.
      long lowBit = 1L << member.nameHash;
      long highBit = 1L << (member.nameHash >>> 32);
      mayRepeatName |= (seenLowBits & lowBit) != 0 && (seenHighBits & highBit) != 0;
      seenLowBits |= lowBit;
      seenHighBits |= highBit;
    }
    if (token != JsonToken.END_OBJECT) {
      throw JsonParsers.createSyntaxException(); // A non-blocking parser ran out of input.
    }
    if (mayRepeatName && hasRepeatedName(object, memberCount)) {
      removeOverriddenMembers(object);
    }
    Node first = object.firstChild;
    if (memberCount == 1
        && first != null
        && first.kind == Kind.NULL
        && first.name.equals(JsonNull.MEMBER_NAME)) {
      object.firstChild = null;
      object.isJsonNull = true;
      return Kind.NULL;
    }
    return Kind.OBJECT;
  }

  /** Python writes NaN and the infinities without quotes. They equal the quoted form. */
  private static boolean isNonFinite(JsonParser parser) {
    int lastIndex = parser.getStringOffset() + parser.getStringLength() - 1;
    return Character.isLetter(parser.getStringCharacters()[lastIndex]);
  }

  /** The parser returns the same string for a repeated name, so a hit costs one comparison. */
  private long hashName(String name) {
    int index = name.hashCode() & (NAME_CACHE_SIZE - 1);
    if (!name.equals(cachedNames[index])) {
      cachedNames[index] = name;
      cachedNameHashes[index] = hasher.hashName(name);
    }
    return cachedNameHashes[index];
  }

  private static CharBuffer createCharView(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asCharBuffer();
  }

  private Kind readElements(JsonParser parser, Node array) {
    Node previous = null;
    JsonToken token;
    while ((token = parser.nextToken()) != JsonToken.END_ARRAY) {
      Node element = readValue(parser, token);
      if (previous == null) {
        array.firstChild = element;
      } else {
        previous.nextSibling = element;
      }
      previous = element;
    }
    return Kind.ARRAY;
  }

  private Kind readInteger(JsonParser parser, Node node) {
    if (parser.getStringLength() > MAX_LONG_LENGTH) {
      return readText(parser, node, Kind.DECIMAL);
    }
    node.longValue = parser.getLongValue();
    return Kind.LONG;
  }

  private Kind readText(JsonParser parser, Node node, Kind kind) {
    char[] characters = parser.getStringCharacters();
    int length = parser.getStringLength();
    if (text.capacity() - textSize < length) {
      textBytes =
          Arrays.copyOf(textBytes, Math.multiplyExact(textSize + length, 2 * Character.BYTES));
      text = createCharView(textBytes);
    }
    text.put(textSize, characters, parser.getStringOffset(), length);
    node.textOffset = textSize;
    node.textLength = length;
    node.stringHash = 0;
    textSize += length;
    return kind;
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
    node.isJsonNull = false;
    node.firstChild = null;
    node.nextSibling = null;
    return node;
  }
}
