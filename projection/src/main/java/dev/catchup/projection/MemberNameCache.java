package dev.catchup.projection;

/** Spares a member name that recurs its allocation and its hash. Confined to one thread. */
final class MemberNameCache {
  record Name(String text, long hash) {}

  /** The two words and the length determine a name of at most 16 bytes. */
  private record Entry(long firstWord, long lastWord, int length, Name name) {}

  private static final int INDEX_BIT_COUNT = 10;
  private static final int MAX_CACHED_LENGTH = 128;
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final ValueHasher hasher;
  private final Entry[] entries = new Entry[1 << INDEX_BIT_COUNT];

  MemberNameCache(ValueHasher hasher) {
    this.hasher = hasher;
  }

  Name createName(String text) {
    return new Name(text, hasher.hashName(text));
  }

  /** Requires a name without escapes, at {@code offset} of the input of {@code lexer}. */
  Name getAsciiName(JsonLexer lexer, int offset, int length) {
    int wordLength = Math.min(length, Long.BYTES);
    long firstWord = lexer.getWord(offset, wordLength);
    long lastWord = lexer.getWord(offset + length - wordLength, wordLength);
    long hash = ((firstWord + length) * MULTIPLIER + lastWord) * MULTIPLIER;
    int index = (int) (hash >>> (Long.SIZE - INDEX_BIT_COUNT));
    Entry entry = entries[index];
    if (entry != null
        && entry.firstWord() == firstWord
        && entry.lastWord() == lastWord
        && entry.length() == length
        && (length <= 2 * Long.BYTES
            || entry.name().text().equals(lexer.getAsciiText(offset, length)))) {
      return entry.name();
    }
    Name name = createName(lexer.getAsciiText(offset, length));
    if (length <= MAX_CACHED_LENGTH) {
      entries[index] = new Entry(firstWord, lastWord, length, name);
    }
    return name;
  }
}
