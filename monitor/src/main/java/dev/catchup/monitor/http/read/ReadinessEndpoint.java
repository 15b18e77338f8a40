package dev.catchup.monitor.http.read;

import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.catchup.monitor.http.support.ApiException;
import dev.catchup.monitor.http.support.Json;

/** {@code GET /readyz}: whether this monitor can show that its findings are current. */
public record ReadinessEndpoint(ApiContext api) implements HttpService {
  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
    return api.respondAfterBarrier(
        context.eventLoop(),
        noQuorumSinceNanos -> {
          ApiException.requireQuorum(noQuorumSinceNanos);
          return Json.createResponse(
              HttpStatus.OK, json -> json.writeStringProperty("status", "ready"));
        });
  }
}
