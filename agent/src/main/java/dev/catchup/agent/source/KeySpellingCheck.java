package dev.catchup.agent.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.spi.InvalidKeyException;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.KeyFormat;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a record that the source lacks from one whose key the copy's column spells otherwise. See
 * journal/bugs/remainder-r8-13.md. Blocks. Thread-safe.
 */
final class KeySpellingCheck {
  private record Subject(ShardId shard, ByteString key) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(KeySpellingCheck.class);

  /** Each takes a connection to the source. */
  private static final int MAX_KEY_COUNT = 4;

  /** A refused copy sends its keys again in each round. */
  private final Cache<Subject, Optional<Problem>> results =
      CacheBuilder.newBuilder().maximumSize(4096).expireAfterWrite(Duration.ofSeconds(30)).build();

  private final SourceReplica replica;

  KeySpellingCheck(SourceReplica replica) {
    this.replica = replica;
  }

  Optional<Problem> findProblem(ShardId shard, List<ByteString> keys) {
    for (ByteString key : keys.subList(0, Math.min(keys.size(), MAX_KEY_COUNT))) {
      Subject subject = new Subject(shard, key);
      Optional<Problem> problem = results.getIfPresent(subject);
      if (problem == null) {
        problem = compareSpelling(shard, key.toStringUtf8());
        results.put(subject, problem);
      }
      if (problem.isPresent()) {
        return problem;
      }
    }
    return Optional.empty();
  }

  private Optional<Problem> compareSpelling(ShardId shard, String key) {
    if (!(replica.getSource(shard) instanceof KeyFormat format)) {
      return Optional.empty();
    }
    try {
      return Optional.ofNullable(format.normalizeKey(Set.of(shard), key).get(shard))
          .map(bytes -> new String(bytes, UTF_8))
          .filter(sourceKey -> !sourceKey.equals(key))
          .filter(sourceKey -> removeZeros(sourceKey).equals(removeZeros(key)))
          .map(
              sourceKey ->
                  new Problem(
                      Reason.CONFIGURATION_MISMATCH,
                      "the copy spells the source's key %s as %s; store that key as text, or as a numeric without a scale"
                          .formatted(sourceKey, key)));
    } catch (IOException | InvalidKeyException e) {
      LOGGER.debug("Cannot normalize a key of shard {}", shard, e);
      return Optional.empty();
    }
  }

  /** A collation may equate other keys too, which is no excuse for the copy. */
  private static String removeZeros(String key) {
    return key.replaceAll("[.0]", "");
  }
}
