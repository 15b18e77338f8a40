package dev.catchup.agent.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.catchup.core.gap.TableKeeper;
import java.util.List;

/**
 * What the gap tables of a store depend on. They outlast a new password or {@code health_url}. The
 * agent is part of it, because equal options on another host may name another store.
 *
 * @param keySpaceId see {@link TableKeeper.Binding}; it outlasts a new projection
 * @param legacyFingerprint the projection's fingerprint in the releases through 73584b5f
 */
record GapBinding(
    StoreAuditor.Identity identity,
    String agentName,
    String contentSignature,
    long keySpaceId,
    long legacyFingerprint) {
  String formatBinding() {
    return List.of(identity.view(), identity.projectionFingerprint(), agentName, contentSignature)
        .toString();
  }

  TableKeeper.Binding createTableBinding() {
    String content =
        List.of(identity.view(), identity.projectionFingerprint(), contentSignature).toString();
    StoreAuditor.Identity legacyIdentity =
        new StoreAuditor.Identity(
            identity.view(), legacyFingerprint, identity.signature(), identity.healthUrl());
    return new TableKeeper.Binding(
        hashText(formatBinding()),
        hashText(identity.toString()),
        hashText(content),
        keySpaceId,
        hashText(legacyIdentity.toString()));
  }

  private static long hashText(String text) {
    return Hashing.sha256().hashString(text, UTF_8).asLong();
  }
}
