package dev.catchup.monitor.http.read;

import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.catchup.monitor.http.support.ApiException;
import dev.catchup.monitor.http.support.Json;
import dev.catchup.monitor.state.Backup;

/** {@code GET /api/v1/backup}: everything that was committed before the request. */
public record BackupEndpoint(ApiContext api) implements HttpService {
  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
    return api.respondAfterBarrier(
        api.listExecutor(),
        noQuorumSinceNanos -> {
          ApiException.requireQuorum(noQuorumSinceNanos);
          return Json.createResponse(
              HttpStatus.OK,
              json -> Backup.writeBackup(json, api.config().get().name(), api.state()));
        });
  }
}
