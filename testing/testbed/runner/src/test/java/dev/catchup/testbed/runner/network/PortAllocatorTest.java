package dev.catchup.testbed.runner.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class PortAllocatorTest {
  @Test
  void reservesPortOnWhichNothingListens() throws IOException {
    try (PortAllocator first = new PortAllocator();
        PortAllocator second = new PortAllocator()) {
      int port = first.allocatePort();

      assertThat(second.allocatePort()).isNotEqualTo(port);
      assertThatThrownBy(() -> second.reservePort(port))
          .hasMessageContaining("Port " + port + " on 127.0.0.1 is in use");
    }
  }
}
