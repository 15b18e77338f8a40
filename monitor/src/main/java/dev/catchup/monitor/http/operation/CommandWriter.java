package dev.catchup.monitor.http.operation;

import com.google.common.base.Throwables;
import com.linecorp.armeria.client.ClientFactory;
import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.common.AggregatedHttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.RequestHeaders;
import dev.catchup.config.MonitorConfig;
import dev.catchup.core.command.Command;
import dev.catchup.monitor.http.support.ApiException;
import dev.catchup.monitor.operator.OperatorContext;
import dev.catchup.monitor.state.SharedState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import javax.net.ssl.TrustManager;

/** Commits an operator's commands on the leader. Any other monitor forwards the request to it. */
record CommandWriter(OperatorContext operator) {
  /** Derives the commands of a request, on the leader. */
  interface CommandPlanner {
    List<Command> planCommands(long timeMillis);
  }

  /** Marks a forwarded request, so that two monitors cannot pass it back and forth. */
  private static final String FORWARDED_HEADER = "catchup-forwarded";

  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(6);

  /** Returns the response of {@code responder} once the commands are committed and applied. */
  HttpResponse commitCommands(
      AggregatedHttpRequest request, CommandPlanner planner, Supplier<HttpResponse> responder)
      throws InterruptedException {
    ApiException.requireQuorum(operator.awaitReadBarrier());
    try {
      if (!operator.log().isLeader()) {
        return forwardRequest(request);
      }
      long timeMillis = System.currentTimeMillis();
      operator
          .log()
          .appendEntry(
              SharedState.encodeOperatorCommands(planner.planCommands(timeMillis), timeMillis))
          .get(COMMIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new ApiException(
          HttpStatus.SERVICE_UNAVAILABLE,
          "the change may or may not have been committed, and is safe to repeat: "
              + Throwables.getRootCause(e));
    }
    return responder.get();
  }

  private HttpResponse forwardRequest(AggregatedHttpRequest request)
      throws ExecutionException, InterruptedException {
    MonitorConfig leader =
        operator
            .log()
            .findLeaderName()
            .flatMap(operator.config().get()::findMonitor)
            .filter(_ -> !request.headers().contains(FORWARDED_HEADER))
            .orElseThrow(
                () ->
                    new ApiException(
                        HttpStatus.SERVICE_UNAVAILABLE,
                        "the monitors are electing a leader; retry later"));
    Optional<TrustManager> trust =
        operator.transport().findCredentials().map(own -> own.createTrustManager(leader.name()));
    RequestHeaders headers =
        request.headers().toBuilder()
            .scheme(trust.isPresent() ? "https" : "http")
            .authority(leader.httpAddress().toString())
            .set(FORWARDED_HEADER, "true")
            .build();
    // The request carries the client's token, so only the leader's certificate is trusted.
    try (ClientFactory factory =
        ClientFactory.builder().tlsCustomizer(tls -> trust.ifPresent(tls::trustManager)).build()) {
      return WebClient.builder()
          .factory(factory)
          .responseTimeout(FORWARD_TIMEOUT)
          .build()
          .execute(headers, request.content())
          .aggregate()
          .get()
          .toHttpResponse();
    }
  }
}
