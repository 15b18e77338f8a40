package dev.catchup.config.section;

import dev.catchup.config.Scalars;
import dev.catchup.config.SecurityConfig;
import dev.catchup.config.TokenConfig;
import dev.catchup.config.yaml.YamlMapping;
import dev.catchup.config.yaml.YamlNode;
import java.util.ArrayList;
import java.util.List;

/** Parses the {@code security} section. It reads no certificate, as each host has only its own. */
public final class SecurityParser {
  private SecurityParser() {}

  public static SecurityConfig parseSecurity(YamlNode node) {
    YamlMapping security = node.asMapping("certificate_directory", "tokens");
    List<TokenConfig> tokens = new ArrayList<>();
    for (YamlNode tokenNode : security.getValue("tokens").asList()) {
      TokenConfig token = parseToken(tokenNode);
      for (TokenConfig other : tokens) {
        if (other.name().equals(token.name()) || other.sha256().equals(token.sha256())) {
          throw tokenNode.createError(
              "the name or the sha256 is already used by the token '" + other.name() + "'");
        }
      }
      tokens.add(token);
    }
    return new SecurityConfig(security.getValue("certificate_directory").asPath(), tokens);
  }

  private static TokenConfig parseToken(YamlNode node) {
    YamlMapping token = node.asMapping("name", "role", "sha256");
    return new TokenConfig(
        token.getValue("name").parseScalar(Scalars::parseName),
        token
            .getValue("role")
            .parseScalar(text -> Scalars.parseConstant(text, TokenConfig.Role.values())),
        token.getValue("sha256").parseScalar(SecurityParser::parseHash));
  }

  /** The error omits {@code text}, which may be the token itself. */
  private static String parseHash(String text) {
    String hash = Scalars.normalizeText(text);
    if (!hash.matches("[0-9a-f]{64}")) {
      throw new IllegalArgumentException(
          "expected the SHA-256 of the token, as 64 hexadecimal digits");
    }
    return hash;
  }
}
