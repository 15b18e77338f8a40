package dev.catchup.testbed.common.document;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Lower-case ASCII words: frequent business terms, then a long tail of pronounceable names. */
final class Vocabulary {
  private static final String FREQUENT_WORDS =
      """
      the of and for to in report invoice budget contract review quarter plan account payment
      customer team project draft policy audit ledger balance forecast meeting notes summary
      supplier order revenue expense tax approval schedule proposal renewal receipt statement
      annual monthly final revised pending signed internal regional travel payroll asset lease
      """;
  private static final List<String> SYLLABLES =
      List.of("al ber can dor el fen gar hol is jun kel lin mar nor os per ril sta ton".split(" "));
  private static final int SAMPLE_TABLE_SIZE = 1 << 16;

  /** Each word occurs about as often as Zipf's law with exponent 1 requires. */
  private static final String[] SAMPLE_TABLE = createSampleTable();

  private Vocabulary() {}

  static String sampleWord(SplittableRandom random) {
    return SAMPLE_TABLE[random.nextInt(SAMPLE_TABLE_SIZE)];
  }

  private static String[] createSampleTable() {
    List<String> words = new ArrayList<>(List.of(FREQUENT_WORDS.strip().split("\\s+")));
    for (String first : SYLLABLES) {
      for (String second : SYLLABLES) {
        SYLLABLES.forEach(third -> words.add(first + second + third));
      }
    }
    String[] table = new String[SAMPLE_TABLE_SIZE];
    for (int i = 0; i < table.length; i++) {
      table[i] = words.get((int) Math.pow(words.size(), (double) i / table.length) - 1);
    }
    return table;
  }
}
