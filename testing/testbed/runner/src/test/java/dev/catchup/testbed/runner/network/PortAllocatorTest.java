package dev.catchup.testbed.runner.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.testbed.ports.EphemeralPorts;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class PortAllocatorTest {
  @Test
  void offersOnlyPortsOutsideTheEphemeralRange() throws IOException {
    assertThat(new EphemeralPorts(1026, 65_533).streamOtherPorts(20_000))
        .containsExactly(65_534, 65_535, 1024, 1025);
    try (PortAllocator ports = new PortAllocator()) {
      assertThat(EphemeralPorts.readRange().containsPort(ports.allocatePort())).isFalse();
    }
  }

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
