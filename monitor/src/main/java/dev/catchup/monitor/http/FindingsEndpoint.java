package dev.catchup.monitor.http;

import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.catchup.core.verdict.ClosedFinding;
import dev.catchup.core.verdict.Finding;
import dev.catchup.core.verdict.MonitorState;
import dev.catchup.core.verdict.ViewShard;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** {@code GET /api/v1/findings}. */
record FindingsEndpoint(ApiContext api) implements HttpService {
  private enum StateFilter {
    OPEN,
    CLOSED,
    ALL
  }

  /** A finding, with its entry in the history if it is closed. */
  private record Row(Finding finding, @Nullable ClosedFinding closure) {}

  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
    Query query = new Query(context, "view", "shard", "state");
    Predicate<ViewShard> filter = query.createViewShardFilter();
    StateFilter stateFilter = query.findEnum("state", StateFilter.class).orElse(StateFilter.OPEN);
    return api.respondAfterBarrier(
        api.listExecutor(),
        noQuorumSinceNanos -> {
          ApiException.requireQuorum(noQuorumSinceNanos);
          List<Row> rows =
              api.state().read(state -> listRows(state, stateFilter)).stream()
                  .filter(row -> filter.test(row.finding().viewShard()))
                  .toList();
          if (rows.isEmpty() && !api.state().read(state -> state.hasViewShard(filter))) {
            throw query.createNoMatchError();
          }
          return Json.createResponse(
              HttpStatus.OK,
              json -> Json.writeObjects(json, "findings", rows, row -> writeRow(json, row)));
        });
  }

  private static List<Row> listRows(MonitorState state, StateFilter stateFilter) {
    List<Row> rows = new ArrayList<>();
    if (stateFilter != StateFilter.CLOSED) {
      state.listOpenFindings().forEach(finding -> rows.add(new Row(finding, null)));
    }
    if (stateFilter != StateFilter.OPEN) {
      state
          .listClosedFindings()
          .reversed()
          .forEach(closed -> rows.add(new Row(closed.finding(), closed)));
    }
    return rows;
  }

  private static void writeRow(JsonGenerator json, Row row) {
    ClosedFinding closure = row.closure();
    VerdictJson.writeViewShard(json, row.finding().viewShard());
    VerdictJson.writeFinding(json, row.finding());
    json.writeStringProperty("state", closure == null ? "open" : "closed");
    json.writeStringProperty(
        "resolution", closure == null ? null : Json.formatEnum(closure.resolution()));
    Json.writeTime(json, "closed_at", closure == null ? -1 : closure.closedAtMillis());
  }
}
