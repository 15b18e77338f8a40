package dev.catchup.monitor.http.support;

import com.linecorp.armeria.common.HttpStatus;
import dev.catchup.config.TokenConfig.Role;
import io.github.bucket4j.Bucket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Limits the request rate of each configured token, with a burst of one second. Thread-safe. */
final class RateLimits {
  private static final int MAX_READS_PER_SECOND = 50_000;
  private static final int MAX_OPERATIONS_PER_SECOND = 100;

  private record BucketKey(String tokenName, Role requiredRole) {}

  private final Map<BucketKey, Bucket> buckets = new ConcurrentHashMap<>();

  /** Throws a 429 if the token has exceeded its rate of requests that need {@code requiredRole}. */
  void consumeRequest(String tokenName, Role requiredRole) {
    int maxRate = requiredRole == Role.READ ? MAX_READS_PER_SECOND : MAX_OPERATIONS_PER_SECOND;
    Bucket bucket =
        buckets.computeIfAbsent(new BucketKey(tokenName, requiredRole), _ -> createBucket(maxRate));
    if (!bucket.tryConsume(1)) {
      throw new ApiException(
          HttpStatus.TOO_MANY_REQUESTS,
          "the limit of %d %s requests per second is exceeded; retry later"
              .formatted(maxRate, Json.formatEnum(requiredRole)));
    }
  }

  /** Nanosecond precision selects the monotonic clock. */
  private static Bucket createBucket(int maxRate) {
    return Bucket.builder()
        .withNanosecondPrecision()
        .addLimit(limit -> limit.capacity(maxRate).refillGreedy(maxRate, Duration.ofSeconds(1)))
        .build();
  }
}
