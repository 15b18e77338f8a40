package dev.catchup.projection.text;

import dev.catchup.projection.value.ValueHasher;
import dev.catchup.spi.TextAnalyzer;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The term hashes of recent words, for an analyzer that {@link
 * TextAnalyzer#analyzesWordsIndependently}. An instance serves one field and one thread.
 */
public final class WordCache implements TextAnalyzer.TermConsumer {
  private static final int SLOT_COUNT = 1 << 17;
  private static final int MAX_CACHED_TERM_COUNT = 3;
  private static final int SLOT_SIZE = 1 + MAX_CACHED_TERM_COUNT;

  /** All words of a batch are hashed before the first lookup, so that memory accesses overlap. */
  private static final int BATCH_SIZE = 64;

  /** Then the rest of a batch is analyzed in one call, which is cheaper if few words repeat. */
  private static final int MAX_MISS_COUNT = 12;

  /**
   * Each slot holds a checksum and the term hashes of a word, padded with zeros. All instances
   * share these 4 MiB without locks: a slot that mixes two writes fails its checksum.
   */
  private static final long[] SLOTS = new long[SLOT_COUNT * SLOT_SIZE];

  private final ValueHasher hasher;
  private final TextAnalyzer analyzer;
  private final LongConsumer termHashConsumer;
  private final long nameHash;
  private final long keySalt;
  private final @Nullable AsciiWords asciiWords;

  /** For each word of the batch, the hash of its only term or else its key in the cache. */
  private final long[] wordHashes = new long[BATCH_SIZE];

  private final boolean[] isTermHash = new boolean[BATCH_SIZE];
  private final int[] wordStarts = new int[BATCH_SIZE + 1];
  private final long[] analyzedHashes = new long[MAX_CACHED_TERM_COUNT];
  private int analyzedTermCount;

  public WordCache(
      ValueHasher hasher,
      long nameHash,
      String analyzerName,
      TextAnalyzer analyzer,
      LongConsumer termHashConsumer) {
    this.hasher = hasher;
    this.analyzer = analyzer;
    this.termHashConsumer = termHashConsumer;
    this.nameHash = nameHash;
    asciiWords = analyzer.lowerCasesAsciiWords() ? new AsciiWords() : null;
    keySalt = hasher.hashPair(nameHash, hasher.hashName(analyzerName));
  }

  /** Passes the hash of each term of {@code text} to the consumer, in order. */
  public void hashTerms(Utf16Text text) {
    if (asciiWords != null) {
      asciiWords.loadText(text);
    }
    for (int start = 0; start < text.getLength(); ) {
      int wordCount = 0;
      wordStarts[0] = start;
      while (wordCount < BATCH_SIZE && start < text.getLength()) {
        start = hashWord(text, start, wordCount);
        wordStarts[++wordCount] = start;
      }
      hashBatch(text, wordCount);
    }
  }

  @Override
  public void acceptTerm(byte[] utf8Term, int offset, int length, int termPosition) {
    long termHash = hasher.hashTerm(nameHash, utf8Term, offset, length);
    termHashConsumer.accept(termHash);
    if (analyzedTermCount < MAX_CACHED_TERM_COUNT) {
      analyzedHashes[analyzedTermCount] = termHash;
    }
    analyzedTermCount++;
  }

  /** Fills the batch's entry {@code word}, and returns the start of the next word. */
  private int hashWord(Utf16Text text, int start, int word) {
    int termLength = asciiWords == null ? 0 : asciiWords.findTermLength(text, start);
    isTermHash[word] = termLength > 0;
    if (asciiWords != null && termLength > 0) {
      wordHashes[word] = asciiWords.hashTerm(hasher, nameHash, start, termLength);
      return Math.min(start + termLength + 1, text.getLength());
    }
    int end = text.findNextWord(start);
    wordHashes[word] = text.hashRange(hasher, start, end) + keySalt;
    return end;
  }

  private void hashBatch(Utf16Text text, int wordCount) {
    int missCount = 0;
    for (int word = 0; word < wordCount; word++) {
      if (isTermHash[word]) {
        termHashConsumer.accept(wordHashes[word]);
        continue;
      }
      if (readCachedWord(wordHashes[word])) {
        continue;
      }
      if (++missCount > MAX_MISS_COUNT) {
        analyzeWords(text, word, wordCount);
        return;
      }
      analyzeWords(text, word, word + 1);
      if (analyzedTermCount <= MAX_CACHED_TERM_COUNT) {
        storeAnalyzedWord(wordHashes[word]);
      }
    }
  }

  /** Passes the term hashes of a word to the consumer, or returns false if it is not cached. */
  private boolean readCachedWord(long key) {
    int slot = getSlotOffset(key);
    long first = SLOTS[slot + 1];
    long second = SLOTS[slot + 2];
    long third = SLOTS[slot + 3];
    if (SLOTS[slot] != computeChecksum(key, first, second, third)) {
      return false;
    }
    acceptUnlessPadding(first);
    acceptUnlessPadding(second);
    acceptUnlessPadding(third);
    return true;
  }

  private void acceptUnlessPadding(long termHash) {
    if (termHash != 0) {
      termHashConsumer.accept(termHash);
    }
  }

  private void analyzeWords(Utf16Text text, int startWord, int endWord) {
    Arrays.fill(analyzedHashes, 0);
    analyzedTermCount = 0;
    analyzer.analyzeText(text.copyRange(wordStarts[startWord], wordStarts[endWord]), this);
  }

  private void storeAnalyzedWord(long key) {
    int slot = getSlotOffset(key);
    SLOTS[slot] = computeChecksum(key, analyzedHashes[0], analyzedHashes[1], analyzedHashes[2]);
    for (int i = 0; i < MAX_CACHED_TERM_COUNT; i++) {
      SLOTS[slot + 1 + i] = analyzedHashes[i];
    }
  }

  private static int getSlotOffset(long key) {
    return ((int) key & (SLOT_COUNT - 1)) * SLOT_SIZE;
  }

  /** The factors make it depend on the order of the terms. */
  private static long computeChecksum(long key, long first, long second, long third) {
    return key + first + 3 * second + 9 * third;
  }
}
