package dev.catchup.config;

import dev.catchup.spi.Copy;
import dev.catchup.spi.ShardRule;
import dev.catchup.spi.ShardStorage;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * One store that holds shards of a view.
 *
 * @param healthUrl the liveness signal; present whenever {@link Copy#needsLivenessSignal} holds
 * @param signature equal in two configurations if and only if the connector and its options are;
 *     reveals no option value
 * @param contentSignature like {@code signature}, without the options that only give access
 */
public record CopyConfig(
    String view,
    ShardSet shards,
    String connector,
    @Nullable URI healthUrl,
    Copy copy,
    String signature,
    String contentSignature,
    @Nullable ShardRule shardRule,
    ShardStorage shardStorage) {
  /** Describes a copy that assumes nothing about the source's shards. */
  public CopyConfig(
      String view,
      ShardSet shards,
      String connector,
      @Nullable URI healthUrl,
      Copy copy,
      String signature) {
    this(
        view,
        shards,
        connector,
        healthUrl,
        copy,
        signature,
        signature,
        null,
        ShardStorage.SEPARATE);
  }
}
