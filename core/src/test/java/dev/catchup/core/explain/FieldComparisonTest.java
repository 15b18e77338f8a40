package dev.catchup.core.explain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.spi.RowFields;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FieldComparisonTest {
  /** Each word is a row, whose letters are the values of the fields a, b and c. */
  @ParameterizedTest
  @CsvSource({
    "xxx yyx, yyx xxx, ''",
    "xxx yyx, xxx yzx, b",
    "xxx yyx, xxx, ''",
    "xxx, xxx xxx, ''",
    "xxx, xxx xxz, ''",
    "xxx, xzx xzx, b",
    "xxx yyx, xyx yxx, ab"
  })
  void namesFieldsOfRowsWithoutEqual(String expectedRows, String storedRows, String expectedNames) {
    FieldComparison comparison =
        FieldComparison.compareRows(parseRows(expectedRows), parseRows(storedRows));

    assertThat(String.join("", comparison.differencesByName().keySet())).isEqualTo(expectedNames);
  }

  private static List<RowFields> parseRows(String text) {
    return Arrays.stream(text.split(" "))
        .map(row -> row.chars().asLongStream().toArray())
        .map(row -> new RowFields(Map.of("a", row[0], "b", row[1], "c", row[2]), Set.of()))
        .toList();
  }
}
