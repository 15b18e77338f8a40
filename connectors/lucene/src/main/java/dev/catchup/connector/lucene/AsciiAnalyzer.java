package dev.catchup.connector.lucene;

import dev.catchup.spi.TextAnalyzer;
import java.util.Arrays;

/**
 * Yields the terms of Lucene's standard analyzer for ASCII text, several times faster. The word
 * boundaries are those of Unicode's UAX #29, whose rule numbers the comments cite.
 */
final class AsciiAnalyzer implements TextAnalyzer {
  /** Lucene splits a token at 255 characters, which include its lookahead. */
  private static final int MAX_WORD_LENGTH = 250;

  private static final int LETTER = 1;
  private static final int DIGIT = 2;
  private static final int UNDERSCORE = 4;
  private static final int WORD_CLASSES = LETTER | DIGIT | UNDERSCORE;

  /** Shifts {@code LETTER} or {@code DIGIT} to the class of the punctuation that joins two. */
  private static final int JOINER_SHIFT = 3;

  private static final byte[] CLASSES = createClasses();

  private final TextAnalyzer fallback;
  private byte[] lowerCaseText = new byte[1024];

  /** The start and the end of each word. */
  private int[] boundaries = new int[256];

  /** {@code fallback} analyzes text that is not ASCII, or has a very long word. */
  AsciiAnalyzer(TextAnalyzer fallback) {
    this.fallback = fallback;
  }

  @Override
  public void analyzeText(String text, TermConsumer consumer) {
    int wordCount = copyLowerCase(text) ? findWords(text.length()) : -1;
    if (wordCount < 0) {
      fallback.analyzeText(text, consumer);
    }
    for (int word = 0; word < wordCount; word++) {
      int start = boundaries[2 * word];
      consumer.acceptTerm(lowerCaseText, start, boundaries[2 * word + 1] - start, word);
    }
  }

  /** Appends two spaces for the lookahead. Returns whether {@code text} is ASCII. */
  private boolean copyLowerCase(String text) {
    int length = text.length();
    if (lowerCaseText.length < length + 2) {
      lowerCaseText = new byte[length + 2];
    }
    byte[] bytes = lowerCaseText;
    int allBits = 0;
    for (int index = 0; index < length; index++) {
      char character = text.charAt(index);
      allBits |= character;
      bytes[index] = (byte) (character >= 'A' && character <= 'Z' ? character | 0x20 : character);
    }
    Arrays.fill(bytes, length, length + 2, (byte) ' ');
    return allBits < CLASSES.length;
  }

  /** Returns the number of words, or -1 if one exceeds {@code MAX_WORD_LENGTH}. */
  private int findWords(int length) {
    int boundaryCount = 0;
    for (int index = 0; index < length; index++) {
      int start = index;
      int seenClasses = 0;
      // WB5, WB8 to WB10, WB13a and WB13b.
      while ((getCharacterClass(index) & WORD_CLASSES) != 0 || (index > start && isJoiner(index))) {
        seenClasses |= getCharacterClass(index++);
      }
      if (index - start > MAX_WORD_LENGTH) {
        return -1;
      }
      if ((seenClasses & (LETTER | DIGIT)) != 0) {
        if (boundaryCount == boundaries.length) {
          boundaries = Arrays.copyOf(boundaries, 2 * boundaryCount);
        }
        boundaries[boundaryCount++] = start;
        boundaries[boundaryCount++] = index;
      }
    }
    return boundaryCount / 2;
  }

  /** WB6, WB7, WB11 and WB12: "can't" and "1,000" are one word each. */
  private boolean isJoiner(int index) {
    return (getCharacterClass(index) >> JOINER_SHIFT
            & getCharacterClass(index - 1)
            & getCharacterClass(index + 1))
        != 0;
  }

  private int getCharacterClass(int index) {
    return CLASSES[lowerCaseText[index]];
  }

  private static byte[] createClasses() {
    byte[] classes = new byte[128];
    Arrays.fill(classes, 'a', 'z' + 1, (byte) LETTER);
    Arrays.fill(classes, '0', '9' + 1, (byte) DIGIT);
    classes['_'] = UNDERSCORE;
    classes[':'] = LETTER << JOINER_SHIFT;
    classes[','] = DIGIT << JOINER_SHIFT;
    classes[';'] = DIGIT << JOINER_SHIFT;
    classes['.'] = (LETTER | DIGIT) << JOINER_SHIFT;
    classes['\''] = (LETTER | DIGIT) << JOINER_SHIFT;
    return classes;
  }
}
