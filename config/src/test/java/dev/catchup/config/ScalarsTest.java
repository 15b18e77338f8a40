package dev.catchup.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScalarsTest {
  @ParameterizedTest
  @CsvSource({"1m30s, 90000", "1H 5m 250ms, 3900250", "1.5 s, 1500"})
  void addsTermsOfDuration(String text, long expectedMillis) {
    assertThat(Scalars.parseDuration(text)).isEqualTo(Duration.ofMillis(expectedMillis));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1m30", "30s1m", "1m1m", "1m-30s", "x1m"})
  void rejectsMalformedDuration(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Scalars.parseDuration(text));
  }

  @ParameterizedTest
  @CsvSource({"112351384, 112351384", "'112,351,384', 112351384", "16/b374D848, 97500059720"})
  void parsesPosition(String text, long expectedPosition) {
    assertThat(Scalars.parsePosition(text)).isEqualTo(expectedPosition);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-1", "1,5", "1.000", "FFFFFFFF/0", "9999999999999999999", "0/"})
  void rejectsMalformedPosition(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Scalars.parsePosition(text));
  }
}
