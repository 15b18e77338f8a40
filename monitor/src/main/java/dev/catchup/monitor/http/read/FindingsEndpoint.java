package dev.catchup.monitor.http.read;

import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.verdict.MonitorState;
import dev.catchup.monitor.http.format.FindingJson;
import dev.catchup.monitor.http.support.ApiException;
import dev.catchup.monitor.http.support.Json;
import dev.catchup.monitor.http.support.JsonStreams;
import dev.catchup.monitor.http.support.Page;
import dev.catchup.monitor.http.support.Query;
import dev.catchup.monitor.operator.FindingEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** {@code GET /api/v1/findings}. */
public record FindingsEndpoint(ApiContext api, JsonStreams streams) implements HttpService {
  private enum StateFilter {
    OPEN,
    CLOSED,
    ALL
  }

  /** Orders the open findings. Closed ones follow them, from the newest closure to the oldest. */
  private enum Order {
    SHARD,
    SIZE
  }

  private static final Comparator<FindingEntry> LARGEST_FIRST =
      Comparator.comparingLong(
          entry -> entry.closure() == null ? -entry.finding().group().recordCount() : 1);

  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
    Query query =
        new Query(
            context,
            "view",
            "table",
            "shard",
            "host",
            "incident",
            "state",
            "since",
            "order",
            "offset",
            "limit",
            "partial");
    boolean acceptsPartial = query.isEnabled("partial");
    Page page = Page.parse(query);
    Order order = query.findEnum("order", Order.class).orElse(Order.SHARD);
    Predicate<ViewShard> filter = query.createViewShardFilter().and(api.createHostFilter(query));
    Predicate<ViewShard> verdictFilter =
        query.createVerdictFilter(api.config().get().source()).and(api.createHostFilter(query));
    Optional<Long> since = query.findSinceMillis();
    long sinceMillis = since.orElse(Long.MIN_VALUE);
    StateFilter stateFilter =
        query
            .findEnum("state", StateFilter.class)
            .orElse(since.isPresent() ? StateFilter.ALL : StateFilter.OPEN);
    return api.respondAfterBarrier(
        api.listExecutor(),
        noQuorumSinceNanos -> {
          ApiException.requireQuorum(noQuorumSinceNanos);
          Optional<Problem> problem =
              stateFilter == StateFilter.CLOSED
                  ? Optional.empty()
                  : api.state().read(state -> findIncompleteness(state, verdictFilter));
          if (!acceptsPartial) {
            requireCompleteness(problem);
          }
          List<FindingEntry> rows = new ArrayList<>(listRows(stateFilter, filter));
          rows.removeIf(
              row -> row.closure() != null && row.closure().closedAtMillis() < sinceMillis);
          long startMillis = api.state().read(MonitorState::getFindingHistoryStartMillis);
          boolean isTruncated = stateFilter != StateFilter.OPEN && sinceMillis < startMillis;
          api.findIncident(query)
              .map(
                  incident ->
                      incident.listFindings().stream().map(Finding::id).collect(Collectors.toSet()))
              .ifPresent(ids -> rows.removeIf(row -> !ids.contains(row.finding().id())));
          if (order == Order.SIZE) {
            rows.sort(LARGEST_FIRST);
          }
          if (rows.isEmpty()
              && problem.isEmpty()
              && !api.state().read(state -> state.hasViewShard(filter))) {
            throw query.createNoMatchError();
          }
          return streams.createResponse(
              new JsonStreams.Listing<>(
                  json -> {
                    json.writeNumberProperty("total_count", rows.size());
                    json.writeStringProperty("problem", problem.map(Problem::detail).orElse(null));
                    Json.writeTime(json, "history_start", isTruncated ? startMillis : -1);
                  },
                  "findings",
                  page.selectRows(rows).iterator(),
                  FindingJson::writeEntry,
                  _ -> {}));
        });
  }

  /**
   * Returns why the open findings that pass {@code filter} may be incomplete. Must be called before
   * they are read, because a rebuild may finish in between.
   */
  public static Optional<Problem> findIncompleteness(
      MonitorState state, Predicate<ViewShard> filter) {
    List<ViewShard> viewShards =
        state.listIncompleteViewShards((viewShard, _) -> filter.test(viewShard));
    if (viewShards.isEmpty()) {
      return Optional.empty();
    }
    ViewShard example = viewShards.getFirst();
    String detail =
        ("findings may be unlisted for %d view-shard(s), such as %s, that have not"
                + " been audited since the monitors started with an empty or possibly old log")
            .formatted(viewShards.size(), example.view() + " " + example.shard().describeShard());
    return Optional.of(new Problem(Reason.NO_QUORUM, detail));
  }

  /** Refuses a request whose answer would otherwise suggest that a finding does not exist. */
  public static void requireCompleteness(Optional<Problem> incompleteness) {
    if (incompleteness.isPresent()) {
      throw new ApiException(
          HttpStatus.SERVICE_UNAVAILABLE,
          incompleteness.get().detail()
              + "; /api/v1/findings?partial=true lists the known findings",
          Reason.NO_QUORUM);
    }
  }

  /** Only one read of the whole state lists a finding exactly once while it closes or moves. */
  private List<FindingEntry> listRows(StateFilter stateFilter, Predicate<ViewShard> filter) {
    return api.state()
        .read(
            state ->
                Stream.concat(
                        stateFilter == StateFilter.CLOSED
                            ? Stream.empty()
                            : FindingEntry.streamOpen(state, filter),
                        stateFilter == StateFilter.OPEN
                            ? Stream.empty()
                            : FindingEntry.streamClosed(state)
                                .filter(row -> filter.test(row.finding().viewShard())))
                    .toList());
  }
}
