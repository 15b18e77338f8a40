package dev.catchup.spi;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Removes the secrets of this process from logs, errors and verdicts. Client libraries quote their
 * settings in messages, so every output applies this, instead of each connector. Thread-safe.
 */
public final class Secrets {
  private static final String REPLACEMENT = "<secret>";

  /** A password that is part of a URL or of a JAAS configuration. */
  private static final Pattern EMBEDDED_PASSWORD =
      Pattern.compile(
          "(?i)(?<=(?:password|passwd|pwd|secret)=)(?:\"[^\"]*\"|[^&\\s'\"]+)"
              + "|(?<=//[^/:@\\s]{0,64}:)[^/\\s]+(?=@)");

  private static final Set<String> SECRETS = ConcurrentHashMap.newKeySet();
  private static volatile Pattern knownSecrets = Pattern.compile("(?!)");

  private Secrets() {}

  /** The configuration registers its secrets. A connector adds those that it obtains elsewhere. */
  public static synchronized void registerSecret(String secret) {
    if (!secret.isBlank() && SECRETS.add(secret.strip())) {
      SECRETS.add(URLEncoder.encode(secret.strip(), StandardCharsets.UTF_8));
      // A weak password such as "postgres" must not garble every longer word.
      knownSecrets =
          Pattern.compile(
              SECRETS.stream()
                  .sorted(Comparator.comparingInt(String::length).reversed())
                  .map(Pattern::quote)
                  .collect(Collectors.joining("|", "(?<!\\p{Alnum})(?:", ")(?!\\p{Alnum})")));
    }
  }

  public static String redactSecrets(String text) {
    String withoutKnownSecrets = knownSecrets.matcher(text).replaceAll(REPLACEMENT);
    // Every report of an outage passes here, and the lookbehinds are slow.
    boolean mayEmbedPassword = text.indexOf('=') >= 0 || text.indexOf('@') >= 0;
    return mayEmbedPassword
        ? EMBEDDED_PASSWORD.matcher(withoutKnownSecrets).replaceAll(REPLACEMENT)
        : withoutKnownSecrets;
  }
}
