package dev.catchup.monitor.http.operation;

import com.linecorp.armeria.common.AggregatedHttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.catchup.core.command.Command;
import dev.catchup.core.inventory.Throttle;
import dev.catchup.core.verdict.MonitorState;
import dev.catchup.monitor.http.format.VerdictJson;
import dev.catchup.monitor.http.support.ApiException;
import dev.catchup.monitor.http.support.Json;
import dev.catchup.monitor.http.support.Query;
import dev.catchup.monitor.operator.OperatorContext;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** {@code GET} and {@code POST /api/v1/throttles}. */
record ThrottleEndpoints(OperatorContext operator, CommandWriter writer) {
  private enum Mode {
    PAUSED,
    SLOWED,
    OFF
  }

  private static final Duration MAX_ROUND_INTERVAL = Duration.ofHours(1);
  private static final Duration MAX_DURATION = Duration.ofDays(365);

  HttpResponse listThrottles(ServiceRequestContext context) {
    var _ = new Query(context);
    ApiException.requireQuorum(operator.awaitReadBarrier());
    return createListResponse();
  }

  HttpResponse setThrottle(ServiceRequestContext context, AggregatedHttpRequest request)
      throws InterruptedException {
    // A view in the query would be ignored, and every view throttled.
    var _ = new Query(context);
    Query body =
        Query.parseBody(
            request, "mode", "view", "round_interval_seconds", "duration_seconds", "note");
    Mode mode =
        body.findEnum("mode", Mode.class).orElseThrow(() -> Query.createMissingError("mode"));
    String view = body.findText("view").orElse(Throttle.ALL_VIEWS);
    Optional<Duration> interval = body.findSeconds("round_interval_seconds", MAX_ROUND_INTERVAL);
    Optional<Duration> duration = body.findSeconds("duration_seconds", MAX_DURATION);
    String note = body.findNote().orElse("");
    if (interval.isPresent() != (mode == Mode.SLOWED)
        || (duration.isPresent() && mode == Mode.OFF)) {
      throw Query.createError(
          "round_interval_seconds is required with the mode slowed and invalid with any other; duration_seconds is invalid with off");
    }
    Duration configured = operator.config().get().audit().roundInterval();
    if (interval.filter(slowed -> slowed.compareTo(configured) <= 0).isPresent()) {
      throw Query.createError(
          "the round interval must exceed the configured one, " + configured.toMillis() + " ms");
    }
    boolean isKnownView =
        view.equals(Throttle.ALL_VIEWS) || operator.config().get().findView(view).isPresent();
    if (!isKnownView && !(mode == Mode.OFF && hasThrottle(view))) {
      throw new ApiException(HttpStatus.NOT_FOUND, "no view is named '" + view + "'");
    }
    return writer.commitCommands(
        context,
        request,
        timeMillis ->
            mode == Mode.OFF
                ? planRemovals(view)
                : List.of(
                    new Command.SetThrottle(
                        new Throttle(
                            view,
                            interval.map(Duration::toMillis).orElse(Throttle.PAUSED),
                            note,
                            timeMillis,
                            duration
                                .map(length -> timeMillis + length.toMillis())
                                .orElse(Throttle.NO_EXPIRY)))),
        this::createListResponse);
  }

  /** A throttle outlasts the removal of its view. */
  private boolean hasThrottle(String view) {
    ApiException.requireQuorum(operator.awaitReadBarrier());
    return !planRemovals(view).isEmpty();
  }

  private List<Command> planRemovals(String view) {
    return operator.state().read(MonitorState::listThrottles).stream()
        .filter(throttle -> view.equals(Throttle.ALL_VIEWS) || view.equals(throttle.view()))
        .<Command>map(throttle -> new Command.RemoveThrottle(throttle.view()))
        .toList();
  }

  private HttpResponse createListResponse() {
    List<Throttle> throttles = operator.state().read(MonitorState::listThrottles);
    return Json.createResponse(
        HttpStatus.OK,
        json ->
            Json.writeObjects(
                json,
                "throttles",
                throttles,
                throttle -> VerdictJson.writeThrottle(json, throttle)));
  }
}
