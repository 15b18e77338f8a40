package dev.catchup.monitor.http.read;

import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.catchup.config.AgentConfig;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.TokenConfig;
import dev.catchup.config.ViewConfig;
import dev.catchup.monitor.http.support.AccessControl;
import dev.catchup.monitor.http.support.Json;
import dev.catchup.monitor.http.support.Query;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** {@code GET /api/v1/cluster}: this monitor's local knowledge, which needs no quorum. */
public record ClusterEndpoint(ApiContext api) implements HttpService {
  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
    Query.rejectParameters(context);
    ClusterConfig config = api.config().get();
    return Json.createResponse(
        HttpStatus.OK,
        json -> {
          json.writeStringProperty("cluster", config.name());
          json.writeStringProperty("monitor", api.monitorName());
          json.writeStringProperty("leader", api.log().findLeaderName().orElse(null));
          Json.writeStrings(json, "views", config.views().stream().map(ViewConfig::name).toList());
          Json.writeStrings(
              json, "hosts", config.listCopyAgents().stream().map(AgentConfig::name).toList());
          writeToken(json, AccessControl.findToken(context).orElse(null));
          json.writeArrayPropertyStart("members");
          api.log().listMemberNames().forEach(json::writeString);
          json.writeEndArray();
          Json.writeObjects(
              json,
              "monitors",
              config.monitors(),
              monitor -> {
                json.writeStringProperty("name", monitor.name());
                json.writeStringProperty("http_address", monitor.httpAddress().toString());
                json.writeStringProperty("raft_address", monitor.raftAddress().toString());
              });
        });
  }

  private static void writeToken(JsonGenerator json, @Nullable TokenConfig token) {
    if (token == null) {
      json.writeNullProperty("token");
      return;
    }
    json.writeObjectPropertyStart("token");
    json.writeStringProperty("name", token.name());
    json.writeStringProperty("role", Json.formatEnum(token.role()));
    json.writeEndObject();
  }
}
