package dev.catchup.connector.opensearch.http;

import java.io.IOException;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** A response whose status is not a success. */
public final class StatusException extends IOException {
  private static final Set<Integer> OVERLOAD_STATUS_CODES = Set.of(429, 502, 503, 504);

  /** A rejection on one shard can arrive with the status of the request that it failed. */
  private static final Set<String> OVERLOAD_TYPES =
      Set.of("rejected_execution_exception", "circuit_breaking_exception");

  private final int statusCode;
  private final boolean isOverload;

  StatusException(String request, int statusCode, JsonNode body) {
    super(
        "%s: HTTP %d %s"
            .formatted(request, statusCode, body.at("/error/root_cause/0/reason").asString("")));
    this.statusCode = statusCode;
    isOverload =
        OVERLOAD_STATUS_CODES.contains(statusCode)
            || body.findValuesAsString("type").stream().anyMatch(OVERLOAD_TYPES::contains);
  }

  public int getStatusCode() {
    return statusCode;
  }

  public boolean isOverload() {
    return isOverload;
  }
}
