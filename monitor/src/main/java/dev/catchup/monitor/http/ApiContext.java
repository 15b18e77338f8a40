package dev.catchup.monitor.http;

import com.linecorp.armeria.common.HttpResponse;
import dev.catchup.config.ClusterConfig;
import dev.catchup.monitor.raft.ReplicatedLog;
import dev.catchup.monitor.state.SharedState;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What the endpoints of one monitor share.
 *
 * @param config supplies the present configuration
 * @param listExecutor builds large responses, which would stall an event loop
 */
record ApiContext(
    String monitorName,
    Supplier<ClusterConfig> config,
    SharedState state,
    ReplicatedLog log,
    Executor listExecutor) {

  /**
   * Runs {@code handler} on {@code executor} with the result of {@link
   * ReplicatedLog#awaitReadBarrier}.
   */
  HttpResponse respondAfterBarrier(
      Executor executor, Function<OptionalLong, HttpResponse> handler) {
    return HttpResponse.of(
        log.awaitReadBarrier().thenApplyAsync(since -> callHandler(handler, since), executor));
  }

  private HttpResponse callHandler(
      Function<OptionalLong, HttpResponse> handler, OptionalLong noQuorumSinceNanos) {
    try {
      return handler.apply(noQuorumSinceNanos);
    } catch (ApiException e) {
      throw e.withOutageCause(log.getOutageCause());
    }
  }
}
