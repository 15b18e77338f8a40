package dev.catchup.config;

import java.nio.file.Path;
import java.util.List;

/**
 * The {@code security} section: mutual TLS between nodes, and TLS with tokens for HTTP clients.
 *
 * @param certificateDirectory absolute
 */
public record SecurityConfig(Path certificateDirectory, List<TokenConfig> tokens) {
  public SecurityConfig {
    tokens = List.copyOf(tokens);
  }
}
