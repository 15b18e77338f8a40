package dev.catchup.config.store;

import dev.catchup.config.ConfigException;
import dev.catchup.config.yaml.Suggestions;
import dev.catchup.config.yaml.YamlFile;
import dev.catchup.config.yaml.YamlNode;
import dev.catchup.spi.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Replaces <code>${env:NAME}</code> and <code>${file:PATH}</code> in the options of a connector.
 */
final class SecretResolver {
  /** A reference names a variable or a file that this process cannot read. */
  static final class UnavailableSecretException extends ConfigException {
    private UnavailableSecretException(YamlNode node, String cause) {
      super(node.file(), node.lineNumber(), node.formatCause(cause));
    }
  }

  /** Also matches the shell's <code>${NAME}</code>, which would otherwise become the password. */
  private static final Pattern REFERENCE =
      Pattern.compile("(\\$?)(\\$\\{(?:(\\w+):([^}]*)|([A-Z][A-Z0-9_]*))})");

  /** The name of an option or a variable whose value no output may show. */
  private static final Pattern SECRET_NAME =
      Pattern.compile(
          "(?i)(pass(word|wd|phrase)?|pwd?|secret|token|credentials?|jaas.config|api.?key|user.info)$");

  private static final Pattern USER_NAME = Pattern.compile("\\.user(name)?$");

  private final List<String> secrets = new ArrayList<>();
  private final boolean usesPlaceholders;
  private final Map<String, UnavailableSecretException> placeholderCausesByPath = new HashMap<>();

  /** With {@code usesPlaceholders}, an unavailable credential resolves to a fixed text. */
  SecretResolver(boolean usesPlaceholders) {
    this.usesPlaceholders = usesPlaceholders;
  }

  /** Throws if {@code node} contains a placeholder, which may be why its value is invalid. */
  void requireAvailable(YamlNode node) {
    placeholderCausesByPath.forEach(
        (path, cause) -> {
          if (path.startsWith(node.keyPath())) {
            throw cause;
          }
        });
  }

  /** Returns the text of {@code node}. A doubled dollar sign escapes a reference. */
  String resolveReferences(YamlNode node) {
    String text =
        REFERENCE
            .matcher(node.asString())
            .replaceAll(
                match ->
                    Matcher.quoteReplacement(
                        match.group(1).isEmpty()
                            ? readSecretOrPlaceholder(node, match)
                            : match.group(2)));
    if (SECRET_NAME.matcher(node.keyPath()).find()) {
      Secrets.registerSecret(text);
    }
    return text;
  }

  /** Removes every secret that was resolved so far from an error message. */
  String redactSecrets(String message) {
    return secrets.stream()
        .map(String::strip)
        .filter(secret -> !secret.isEmpty())
        .reduce(message, (text, secret) -> text.replace(secret, "<secret>"));
  }

  private String readSecretOrPlaceholder(YamlNode node, MatchResult reference) {
    try {
      return readSecret(node, reference);
    } catch (UnavailableSecretException e) {
      // Any other value may decide which further options are valid.
      boolean isCredential =
          SECRET_NAME.matcher(node.keyPath()).find()
              || USER_NAME.matcher(node.keyPath()).find()
              || SECRET_NAME
                  .matcher(node.asString().substring(0, Math.max(0, reference.start() - 1)))
                  .find();
      if (!usesPlaceholders || !isCredential) {
        throw e;
      }
      placeholderCausesByPath.put(node.keyPath(), e);
      return "placeholder";
    }
  }

  private String readSecret(YamlNode node, MatchResult reference) {
    String scheme = reference.group(3);
    if (scheme == null) {
      throw node.createError(
          "write ${env:%1$s} for the environment variable, or $${%1$s} for the text"
              .formatted(reference.group(5)));
    }
    String name = reference.group(4);
    String secret =
        switch (scheme) {
          case "env" -> readVariable(node, name);
          case "file" -> readFile(node, node.resolvePath(name));
          default ->
              throw node.createError(
                  Suggestions.describeUnknownName("reference", scheme, List.of("env", "file")));
        };
    secrets.add(secret);
    // A host or a topic from the environment stays readable in logs and verdicts.
    if (scheme.equals("file")
        || SECRET_NAME.matcher(name).find()
        || SECRET_NAME.matcher(node.keyPath()).find()
        || isUrlCredential(node.asString(), reference)) {
      Secrets.registerSecret(secret);
    }
    return secret;
  }

  /** Accepts any parameter name, since the one for the password may be misspelled. */
  private static boolean isUrlCredential(String text, MatchResult reference) {
    return text.startsWith("=", reference.start() - 1) || text.startsWith("@", reference.end());
  }

  private static String readVariable(YamlNode node, String name) {
    String value = System.getenv(name);
    if (value == null) {
      throw new UnavailableSecretException(node, "environment variable '" + name + "' is not set");
    }
    return value;
  }

  private static String readFile(YamlNode node, Path file) {
    try {
      return Files.readString(file).replaceAll("\\A\uFEFF|[\\r\\n]+\\z", "");
    } catch (IOException e) {
      throw new UnavailableSecretException(
          node, "cannot read " + file + ": " + YamlFile.describeReadFailure(e));
    }
  }
}
