package dev.catchup.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.HexFormat;

/**
 * One bearer token of the HTTP API. A token is random, so its hash needs no salt or work factor.
 *
 * @param name identifies the token in logs and errors
 * @param sha256 the result of {@link #hashToken}
 */
public record TokenConfig(String name, Role role, String sha256) {
  /** What a token permits. {@code OPERATE} includes {@code READ}. */
  public enum Role {
    READ,
    OPERATE
  }

  /** Returns the SHA-256 of {@code token} in lower-case hexadecimal. */
  public static String hashToken(String token) {
    return HexFormat.of().formatHex(TextDigests.createSha256().digest(token.getBytes(UTF_8)));
  }

  /** Compares in constant time. */
  public boolean matchesHash(String tokenHash) {
    return MessageDigest.isEqual(tokenHash.getBytes(UTF_8), sha256.getBytes(UTF_8));
  }
}
