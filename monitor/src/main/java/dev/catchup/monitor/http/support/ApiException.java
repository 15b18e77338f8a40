package dev.catchup.monitor.http.support;

import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.verdict.ReadTime;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A request that is answered with an error status and a JSON body. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int statusCode;
  private final @Nullable Reason reason;

  public ApiException(HttpStatus status, String message) {
    this(status, message, null);
  }

  public ApiException(HttpStatus status, String message, @Nullable Reason reason) {
    super(message, null, false, false);
    this.statusCode = status.code();
    this.reason = reason;
  }

  /** Throws a 503 unless the read barrier has passed. */
  public static void requireQuorum(OptionalLong noQuorumSinceNanos) {
    if (noQuorumSinceNanos.isPresent()) {
      throw new ApiException(
          HttpStatus.SERVICE_UNAVAILABLE, ReadTime.NO_QUORUM.detail(), Reason.NO_QUORUM);
    }
  }

  /** Replaces the general text of {@link #requireQuorum} with what the monitor waits for. */
  public ApiException withOutageCause(Problem cause) {
    return ReadTime.NO_QUORUM.detail().equals(getMessage())
        ? new ApiException(HttpStatus.valueOf(statusCode), cause.detail(), cause.reason())
        : this;
  }

  AggregatedHttpResponse toResponse() {
    return Json.createAggregatedResponse(
        HttpStatus.valueOf(statusCode),
        json -> {
          json.writeStringProperty("error", getMessage());
          if (reason != null) {
            json.writeStringProperty("reason", Json.formatEnum(reason));
          }
        });
  }
}
