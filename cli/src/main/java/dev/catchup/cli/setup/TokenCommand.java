package dev.catchup.cli.setup;

import dev.catchup.cli.terminal.CommandException;
import dev.catchup.config.TokenConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Creates a bearer token. Only its hash is printed. */
@Command(
    name = "token",
    description = "Writes a new token to a file, and prints its entry for security.tokens.")
final class TokenCommand implements Runnable {
  private static final int TOKEN_BYTE_COUNT = 32;

  /** Lets secret scanners recognize a token. */
  private static final String TOKEN_PREFIX = "catchup_";

  @Spec CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--name",
      paramLabel = "NAME",
      required = true,
      converter = InitCommand.NameConverter.class,
      description = "The name of the token in logs.")
  String name = "";

  @Option(names = "--role", paramLabel = "ROLE", description = "read (default) or operate.")
  TokenConfig.Role role = TokenConfig.Role.READ;

  @Option(names = "--output", paramLabel = "FILE", required = true, description = "The new file.")
  Path file = Path.of("");

  @Override
  public void run() {
    String token = generateToken();
    try {
      NewFiles.writePrivateFile(file, token + "\n");
    } catch (IOException e) {
      throw new CommandException("cannot write " + file + ": " + e, e);
    }
    spec.commandLine().getOut().println(formatEntry(name, role, token));
  }

  static String generateToken() {
    byte[] bytes = new byte[TOKEN_BYTE_COUNT];
    new SecureRandom().nextBytes(bytes);
    return TOKEN_PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  /** Returns an element of {@code security.tokens}, with its indentation. */
  static String formatEntry(String name, TokenConfig.Role role, String token) {
    return "    - {name: \"%s\", role: %s, sha256: %s}"
        .formatted(name, role.name().toLowerCase(Locale.ROOT), TokenConfig.hashToken(token));
  }
}
