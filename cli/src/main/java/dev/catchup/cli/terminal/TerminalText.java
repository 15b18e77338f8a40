package dev.catchup.cli.terminal;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Formats text for a terminal. */
public final class TerminalText {
  /** Includes format characters, which can reverse the direction of a line or hide text. */
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

  private static final int COLUMN_SPACING = 2;

  private TerminalText() {}

  /** Returns one line that a terminal displays without interpreting any part of it. */
  public static String escapeControlCharacters(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(
            match -> Matcher.quoteReplacement("\\u%04x".formatted(match.group().codePointAt(0))));
  }

  /** Prints {@code text} as one escaped line. */
  public static void printLine(PrintWriter writer, String text) {
    writer.println(escapeControlCharacters(text));
  }

  /** Returns, for example, "1 record" or "2,000 records". */
  public static String formatCount(long count, String singularNoun) {
    return formatNumber(count) + " " + singularNoun + (count == 1 ? "" : "s");
  }

  public static String formatNumber(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  /** Prints left-aligned columns of escaped text. Every row has the same number of cells. */
  public static void printTable(PrintWriter writer, List<List<String>> rows) {
    List<List<String>> escapedRows =
        rows.stream()
            .map(row -> row.stream().map(TerminalText::escapeControlCharacters).toList())
            .toList();
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : escapedRows) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.max(widths[column], row.get(column).length() + COLUMN_SPACING);
      }
    }
    for (List<String> row : escapedRows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        line.append(row.get(column)).repeat(' ', widths[column] - row.get(column).length());
      }
      writer.println(line.toString().stripTrailing());
    }
  }
}
