package dev.catchup.protocol;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ProtocolVersionTest {
  /** The first release does not state its version. */
  @Test
  @ExpectedToFail(value = "K38", withExceptions = AssertionError.class)
  void auditsWithANodeOfTheFirstRelease() {
    assertThatCode(() -> ProtocolVersion.checkVersion(0)).doesNotThrowAnyException();
  }
}
