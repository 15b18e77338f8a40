package dev.catchup.monitor.http.support;

import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.util.Exceptions;
import com.linecorp.armeria.server.ServerErrorHandler;
import com.linecorp.armeria.server.ServiceConfig;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** Gives every error, including those that Armeria raises, a JSON body. */
public final class JsonErrorHandler implements ServerErrorHandler {
  @Override
  public @Nullable HttpResponse onServiceException(ServiceRequestContext context, Throwable cause) {
    return switch (Exceptions.peel(cause)) {
      case ApiException error -> {
        context.setShouldReportUnloggedExceptions(false); // It is the client's answer, not a fault.
        yield error.toResponse().toHttpResponse();
      }
      case RejectedExecutionException _ ->
          new ApiException(
                  HttpStatus.SERVICE_UNAVAILABLE, "too many list requests are queued; retry later")
              .toResponse()
              .toHttpResponse();
      default -> null;
    };
  }

  @Override
  public AggregatedHttpResponse renderStatus(
      @Nullable ServiceRequestContext context,
      ServiceConfig config,
      @Nullable RequestHeaders headers,
      HttpStatus status,
      @Nullable String description,
      @Nullable Throwable cause) {
    return new ApiException(status, Objects.requireNonNullElse(description, status.reasonPhrase()))
        .toResponse();
  }
}
