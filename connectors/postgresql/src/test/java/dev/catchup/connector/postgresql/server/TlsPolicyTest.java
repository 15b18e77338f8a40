package dev.catchup.connector.postgresql.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TlsPolicyTest {
  @ParameterizedTest
  @CsvSource({
    "//db.example/shop, true",
    "'//127.0.0.1,db.example/shop', true",
    "//192.0.2.1:5432/shop, true",
    "//db.example/shop?sslmode=disable, false",
    "//LOCALHOST/shop, false",
    "'//127.0.0.1:5432,[::1]:5433/shop', false",
    "shop, false"
  })
  void verifiesRemoteServerUnlessUrlSetsSslMode(String location, boolean isExpected) {
    assertThat(TlsPolicy.needsDefaultVerification("jdbc:postgresql:" + location))
        .isEqualTo(isExpected);
  }
}
