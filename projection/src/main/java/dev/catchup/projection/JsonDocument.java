package dev.catchup.projection;

import static dev.catchup.projection.JsonScanner.createSyntaxException;
import static dev.catchup.projection.JsonScanner.requireWithinLimit;
import static dev.catchup.projection.MemberPrefixes.FIRST_MEMBER;
import static dev.catchup.projection.MemberPrefixes.NEXT_MEMBER;
import static dev.catchup.projection.MemberPrefixes.NO_SLOT;

import dev.catchup.projection.text.Utf16Text;
import dev.catchup.projection.value.InvalidValueException;
import dev.catchup.projection.value.Numbers;
import dev.catchup.projection.value.ValueHasher;
import dev.catchup.spi.JsonNull;
import dev.catchup.spi.OversizedValue;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A parsed JSON value whose nodes and buffers are reused by the next parse, so that a document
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
    NULL,
    /** {@link OversizedValue#MARKER}, which no projection can read. */
    OVERSIZED
  }

  /** One value; valid until the next parse. Members are linked in no particular order. */
  final class Node {
    Kind kind = Kind.NULL;
    long nameHash;
    long longValue;

    /** Whether a null was written as {@link JsonNull#MARKER}. */
    boolean isJsonNull;

    @Nullable Node firstChild;
    @Nullable Node nextSibling;

    /** Of an object: a Bloom filter of its members' names. */
    private long nameBits;

    /** Of the class of all other lists of nodes, so that their callers can inline its methods. */
    private @Nullable List<Node> list;

    private int nameStart;
    private int nameEnd;
    private int textStart;
    private int textEnd;

    /** Shared by the projections; zero until one needs it. */
    private long stringHash;

    /** Returns a list of only this node, which the caller must not change. */
    List<Node> asList() {
      if (list == null) {
        list = new ArrayList<>(List.of(this));
      }
      return list;
    }

    String getName() {
      return nameEnd == NOT_DECODED
          ? scanner.getPlainText(nameStart)
          : scanner.getText(nameStart, nameEnd).toString();
    }

    String getText() {
      return getUtf16Text().toString();
    }

    Utf16Text getUtf16Text() {
      return scanner.getText(textStart, textEnd);
    }

    /** Equals {@link ValueHasher#hashString} of the text, which reads one character at a time. */
    long hashString() {
      if (stringHash == 0) {
        stringHash = hasher.tagString(scanner.hashText(textStart, textEnd));
      }
      return stringHash;
    }

    BigDecimal getDecimal() {
      return Numbers.parseDecimal(getText());
    }

    @Nullable Node findMember(long memberNameHash) {
      Node member = (nameBits & (1L << memberNameHash)) == 0 ? null : firstChild;
      while (member != null && member.nameHash != memberNameHash) {
        member = member.nextSibling;
      }
      return member;
    }

    /**
     * Successive documents mostly have one structure, and G1's write barrier has a memory fence.
     */
    private void setKind(Kind newKind) {
      if (kind != newKind) {
        kind = newKind;
      }
    }

    private void setText(Kind newKind, int start, int end) {
      setKind(newKind);
      textStart = start;
      textEnd = end;
      stringHash = 0;
    }
  }

  /** Every integer with at most this many characters fits a long. */
  private static final int MAX_LONG_LENGTH = 18;

  /** Bounds the recursion here, and in each consumer of the nodes. */
  private static final int MAX_DEPTH = 500;

  /** A node takes about 80 bytes, and its text as few as two. */
  private static final int MAX_NODE_COUNT = 1 << 23;

  private static final int MAX_REUSED_BYTE_COUNT = 64 << 10;
  private static final int NOT_DECODED = -1;

  private final MemberPrefixes prefixes = new MemberPrefixes();
  private final JsonScanner scanner;
  private final ValueHasher hasher;
  private final long jsonNullNameHash;
  private Node[] nodes = {};
  private int nodeCount;
  private long[] nameHashes = {};

  /** The sums of the name hashes of some recent objects without a repeated name. */
  private final long[] distinctNameSums = new long[16];

  /** The slot of the last member whose prefix was scanned. */
  private int scannedSlot;

  JsonDocument(ValueHasher hasher) {
    this.hasher = hasher;
    scanner = new JsonScanner(hasher);
    jsonNullNameHash = hasher.hashName(JsonNull.MEMBER_NAME);
  }

  static InvalidValueException createOversizedException() {
    return new InvalidValueException(OversizedValue.DETAIL);
  }

  Node parseObject(byte[] json, int offset, int length) {
    Node root = parseValue(json, offset, length);
    if (root.kind != Kind.OBJECT) {
      throw new InvalidValueException("document is not a JSON object");
    }
    return root;
  }

  /** Throws {@link InvalidValueException} unless the input is one JSON value. */
  Node parseValue(byte[] json, int offset, int length) {
    if (JsonEncoding.isPlainUtf8(json, offset, length)) {
      return parseUtf8(json, offset, length);
    }
    byte[] utf8 = JsonEncoding.convertToUtf8(json, offset, length);
    return parseUtf8(utf8, 0, utf8.length);
  }

  private Node parseUtf8(byte[] json, int offset, int length) {
    // An agent has a parser for each table, and none may keep the buffers of a large document.
    JsonDocument parser = length > MAX_REUSED_BYTE_COUNT ? new JsonDocument(hasher) : this;
    return parser.parseIntoNodes(json, offset, length);
  }

  private Node parseIntoNodes(byte[] json, int offset, int length) {
    scanner.loadDocument(json, offset, length);
    nodeCount = 0;
    int start = scanner.skipWhitespace(0);
    if (start == length) {
      throw new InvalidValueException("document is empty");
    }
    Node root = allocateNode();
    if (scanner.skipWhitespace(readValue(root, start, 0, NO_SLOT)) != length) {
      throw new InvalidValueException("document has content after its first JSON value");
    }
    return root;
  }

  /**
   * Fills {@code node}, and returns the index that follows its value, as do the methods below.
   *
   * @param slot that of the innermost member around the value
   */
  private int readValue(Node node, int start, int depth, int slot) {
    byte first = scanner.getByte(start);
    if (first == '"') {
      return readString(node, start);
    }
    return switch (first) {
      case '{' -> readMembers(node, start, depth + 1, slot);
      case '[' -> readElements(node, start, depth + 1, slot);
      case 't' -> readLiteral(node, Kind.TRUE, start, "true");
      case 'f' -> readLiteral(node, Kind.FALSE, start, "false");
      case 'n' -> readLiteral(node, Kind.NULL, start, "null");
      case ' ', '\t', '\n', '\r' -> readValue(node, scanner.skipWhitespace(start), depth, slot);
      default -> readNumber(node, start);
    };
  }

  private int readString(Node node, int start) {
    int end = scanner.scanString(start + 1);
    node.setText(Kind.STRING, start + 1, scanner.getTextEnd());
    return end;
  }

  private static Kind classifyMarker(Node onlyMember) {
    return switch (onlyMember.kind) {
      case NULL -> Kind.NULL;
      case TRUE -> Kind.OVERSIZED;
      default -> Kind.OBJECT;
    };
  }

  private int readMembers(Node object, int start, int depth, int parentSlot) {
    requireWithinLimit(depth, MAX_DEPTH);
    byte[] input = scanner.getInput();
    int memberCount = 0;
    long nameSum = 0;
    long nameBits = 0;
    Node lastMember = null;
    int index = start + 1;
    int slot = parentSlot;
    for (int link = FIRST_MEMBER; input[index] != '}'; link = NEXT_MEMBER) {
      Node member;
      int predicted = prefixes.getLink(slot, link);
      if (prefixes.matchesInput(predicted, input, index)) {
        member = allocateNode();
        member.nameHash = prefixes.getNameHash(predicted);
        member.nameStart = index;
        member.nameEnd = NOT_DECODED;
        index += prefixes.getLength(predicted);
        slot = predicted;
      } else if (input[scanner.skipWhitespace(index)] == '}') {
        index = scanner.skipWhitespace(index);
        break;
      } else {
        member = allocateNode();
        index = readPrefix(member, index, slot, link);
        slot = scannedSlot;
      }
      index =
          input[index] == '"' ? readString(member, index) : readValue(member, index, depth, slot);
      member.nextSibling = lastMember;
      lastMember = member;
      memberCount++;
      nameSum += member.nameHash;
      nameBits |= 1L << member.nameHash;
    }
    Kind kind =
        memberCount == 1 && lastMember != null && lastMember.nameHash == jsonNullNameHash
            ? classifyMarker(lastMember)
            : Kind.OBJECT;
    object.isJsonNull = kind == Kind.NULL;
    object.setKind(kind);
    object.firstChild = kind == Kind.OBJECT ? lastMember : null;
    object.nameBits = nameBits;
    if (Long.bitCount(nameBits) != memberCount && hasRepeatedName(object, memberCount, nameSum)) {
      removeOverriddenMembers(object);
    }
    return index + 1;
  }

  /** Scans a prefix that was not predicted, and sets {@link #scannedSlot}. */
  private int readPrefix(Node member, int start, int previousSlot, int link) {
    int quote = scanner.skipWhitespace(start);
    quote = link == FIRST_MEMBER ? quote : skipSeparator(quote, ',');
    if (scanner.getByte(quote) != '"') {
      throw createSyntaxException();
    }
    int nameEnd = scanner.scanName(quote + 1);
    member.nameStart = quote + 1;
    member.nameEnd = scanner.getTextEnd();
    member.nameHash = scanner.getNumber();
    int end = skipSeparator(scanner.skipWhitespace(nameEnd), ':');
    boolean isPlain = member.nameEnd == nameEnd - 1;
    scannedSlot =
        isPlain
            ? prefixes.linkPrefix(
                previousSlot, link, scanner.getInput(), start, end - start, member.nameHash)
            : NO_SLOT;
    return end;
  }

  private int readElements(Node array, int start, int depth, int slot) {
    requireWithinLimit(depth, MAX_DEPTH);
    array.setKind(Kind.ARRAY);
    Node previous = null;
    int index = scanner.skipWhitespace(start + 1);
    while (scanner.getByte(index) != ']') {
      Node element = allocateNode();
      if (previous == null) {
        array.firstChild = element;
      } else {
        previous.nextSibling = element;
        index = skipSeparator(index, ',');
      }
      index = scanner.skipWhitespace(readValue(element, index, depth, slot));
      previous = element;
    }
    return index + 1;
  }

  private int readLiteral(Node node, Kind kind, int start, String literal) {
    node.setKind(kind);
    return scanner.skipLiteral(start, literal);
  }

  private int readNumber(Node node, int start) {
    int digitsStart = scanner.getByte(start) == '-' ? start + 1 : start;
    byte first = scanner.getByte(digitsStart);
    if (first < '0' || first > '9') {
      return readNonFiniteNumber(node, start);
    }
    int integerEnd = scanner.scanDigits(digitsStart);
    if (first == '0' && integerEnd > digitsStart + 1) {
      throw createSyntaxException();
    }
    int end = scanner.getByte(integerEnd) == '.' ? scanner.scanDigits(integerEnd + 1) : integerEnd;
    if ((scanner.getByte(end) | ' ') == 'e') {
      end = scanner.scanDigits(isSign(scanner.getByte(end + 1)) ? end + 2 : end + 1);
    }
    if (end == integerEnd && end - start <= MAX_LONG_LENGTH) {
      long magnitude = scanner.getNumber();
      node.longValue = digitsStart == start ? magnitude : -magnitude;
      node.setKind(Kind.LONG);
    } else {
      requireWithinLimit(end - start, Numbers.MAX_LENGTH);
      scanner.decodeAscii(start, end);
      node.setText(Kind.DECIMAL, start, end);
    }
    return end;
  }

  /** Python writes NaN and the infinities without quotes. They equal the quoted form. */
  private int readNonFiniteNumber(Node node, int start) {
    int end;
    if (isSign(scanner.getByte(start))) {
      end = scanner.skipLiteral(start + 1, scanner.getByte(start + 2) == 'N' ? "INF" : "Infinity");
    } else {
      end = scanner.skipLiteral(start, scanner.getByte(start) == 'N' ? "NaN" : "Infinity");
    }
    scanner.decodeAscii(start, end);
    node.setText(Kind.STRING, start, end);
    return end;
  }

  /** Also skips the whitespace that follows it. */
  private int skipSeparator(int index, char separator) {
    if (scanner.getByte(index) != separator) {
      throw createSyntaxException();
    }
    return scanner.skipWhitespace(index + 1);
  }

  private static boolean isSign(byte character) {
    return character == '-' || character == '+';
  }

  private boolean hasRepeatedName(Node object, int memberCount, long nameSum) {
    int cacheIndex = (int) nameSum & (distinctNameSums.length - 1);
    if (distinctNameSums[cacheIndex] == nameSum) {
      return false;
    }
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
    distinctNameSums[cacheIndex] = nameSum;
    return false;
  }

  /** Keeps the last member of each name, as PostgreSQL's jsonb and Jackson's tree model do. */
  private static void removeOverriddenMembers(Node object) {
    Map<Long, Node> membersByName = new HashMap<>();
    for (Node member = object.firstChild; member != null; member = member.nextSibling) {
      membersByName.putIfAbsent(member.nameHash, member);
    }
    object.firstChild = null;
    for (Node member : membersByName.values()) {
      member.nextSibling = object.firstChild;
      object.firstChild = member;
    }
  }

  private Node allocateNode() {
    if (nodeCount == nodes.length) {
      addNodes();
    }
    Node node = nodes[nodeCount++];
    node.isJsonNull = false;
    node.firstChild = null;
    node.nextSibling = null;
    return node;
  }

  private void addNodes() {
    requireWithinLimit(nodeCount + 1, MAX_NODE_COUNT);
    nodes = Arrays.copyOf(nodes, Math.min(nodeCount + nodeCount / 2 + 8, MAX_NODE_COUNT));
    for (int index = nodeCount; index < nodes.length; index++) {
      nodes[index] = new Node();
    }
  }
}
