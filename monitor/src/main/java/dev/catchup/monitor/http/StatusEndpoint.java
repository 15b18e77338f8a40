package dev.catchup.monitor.http;

import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.catchup.core.verdict.Status;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.core.verdict.ViewShard;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.core.JsonGenerator;

/** {@code GET /api/v1/status}. */
record StatusEndpoint(ApiContext api) implements HttpService {
  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
    Query query = new Query(context, "view", "shard", "host", "status", "limit");
    Predicate<ViewShard> viewShardFilter = query.createViewShardFilter();
    String host = query.findText("host").orElse(null);
    BiPredicate<ViewShard, String> filter =
        (viewShard, owner) ->
            viewShardFilter.test(viewShard) && (host == null || host.equals(owner));
    Status status = query.findEnum("status", Status.class).orElse(null);
    Optional<Integer> limit = query.findNumber("limit");
    return api.respondAfterBarrier(
        api.listExecutor(),
        noQuorumSinceNanos -> {
          long timeMillis = System.currentTimeMillis();
          List<Verdict> verdicts = api.listVerdicts(filter, noQuorumSinceNanos);
          if (verdicts.isEmpty()) {
            throw query.createNoMatchError();
          }
          if (status != null && status != Status.UNKNOWN) {
            // Every verdict is UNKNOWN without a quorum; an empty list would read as "none
            // missing".
            ApiException.requireQuorum(noQuorumSinceNanos);
          }
          List<Verdict> matching =
              verdicts.stream()
                  .filter(verdict -> status == null || verdict.status() == status)
                  .toList();
          return createResponse(matching, limit, timeMillis);
        });
  }

  private HttpResponse createResponse(
      List<Verdict> matching, Optional<Integer> limit, long timeMillis) {
    List<Verdict> listed =
        limit
            .map(count -> matching.stream().sorted(Verdict.WORST_FIRST).limit(count).toList())
            .orElse(matching);
    Map<String, List<Verdict>> verdictsByView =
        matching.stream()
            .collect(
                Collectors.groupingBy(
                    verdict -> verdict.viewShard().view(), TreeMap::new, Collectors.toList()));
    return Json.createResponse(
        HttpStatus.OK,
        json -> {
          json.writeStringProperty("monitor", api.monitorName());
          writeCounts(json, "summary", matching);
          json.writeObjectPropertyStart("views");
          verdictsByView.forEach((view, verdicts) -> writeCounts(json, view, verdicts));
          json.writeEndObject();
          Json.writeObjects(
              json,
              "throttles",
              matching.stream().map(Verdict::throttle).filter(Objects::nonNull).distinct().toList(),
              throttle -> VerdictJson.writeThrottle(json, throttle));
          Json.writeObjects(
              json,
              "verdicts",
              listed,
              verdict -> {
                VerdictJson.writeVerdict(json, verdict, timeMillis);
                LagEndpoint.writeTrend(json, verdict, api.lagRecorder());
              });
        });
  }

  private static void writeCounts(JsonGenerator json, String name, List<Verdict> verdicts) {
    json.writeObjectPropertyStart(name);
    for (Status status : Status.values()) {
      json.writeNumberProperty(
          status.name(), verdicts.stream().filter(verdict -> verdict.status() == status).count());
    }
    json.writeEndObject();
  }
}
