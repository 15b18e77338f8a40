package dev.catchup.monitor.http.support;

import com.linecorp.armeria.common.AggregatedHttpRequest;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a handler that may block on its own thread, for a bounded number of requests at once. */
public final class BlockingService implements HttpService {
  /** Must bound its own duration, and is interrupted when the client goes away. */
  public interface Handler {
    void handleRequest(
        ServiceRequestContext context,
        AggregatedHttpRequest request,
        CompletableFuture<HttpResponse> response)
        throws InterruptedException;
  }

  /** A handler whose response is complete when it returns. */
  public interface SimpleHandler {
    HttpResponse createResponse(ServiceRequestContext context, AggregatedHttpRequest request)
        throws InterruptedException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(BlockingService.class);

  private final int maxRequestCount;
  private final Semaphore permits;
  private final Handler handler;

  public BlockingService(int maxRequestCount, Handler handler) {
    this.maxRequestCount = maxRequestCount;
    this.handler = handler;
    permits = new Semaphore(maxRequestCount);
  }

  public BlockingService(int maxRequestCount, SimpleHandler handler) {
    this(
        maxRequestCount,
        (context, request, response) ->
            response.complete(handler.createResponse(context, request)));
  }

  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
    return HttpResponse.of(
        request.aggregate().thenCompose(aggregated -> startHandler(context, aggregated)));
  }

  private CompletableFuture<HttpResponse> startHandler(
      ServiceRequestContext context, AggregatedHttpRequest request) {
    if (!permits.tryAcquire()) {
      throw new ApiException(
          HttpStatus.SERVICE_UNAVAILABLE,
          maxRequestCount + " requests of this kind are in progress; retry later");
    }
    context.clearRequestTimeout();
    CompletableFuture<HttpResponse> response = new CompletableFuture<>();
    Thread thread =
        Thread.ofPlatform()
            .name("api-operation")
            .daemon()
            .start(() -> runHandler(context, request, response));
    var _ = context.whenRequestCancelled().thenRun(thread::interrupt);
    return response;
  }

  private void runHandler(
      ServiceRequestContext context,
      AggregatedHttpRequest request,
      CompletableFuture<HttpResponse> response) {
    try {
      handler.handleRequest(context, request, response);
    } catch (ApiException | InterruptedException e) {
      response.completeExceptionally(e);
    } catch (RuntimeException e) {
      LOG.error("The request for {} failed", context.path(), e);
      response.completeExceptionally(e);
    } finally {
      permits.release();
    }
  }
}
