package dev.catchup.monitor.http.operation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.linecorp.armeria.common.AggregatedHttpRequest;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpResponseWriter;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.monitor.http.format.ExportFormat;
import dev.catchup.monitor.http.read.FindingsEndpoint;
import dev.catchup.monitor.http.support.ApiException;
import dev.catchup.monitor.http.support.BlockingService;
import dev.catchup.monitor.http.support.Json;
import dev.catchup.monitor.http.support.Query;
import dev.catchup.monitor.operator.KeyExporter;
import dev.catchup.monitor.operator.KeySplitter;
import dev.catchup.monitor.operator.OperatorContext;
import dev.catchup.protocol.v1.KeyColumns;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** {@code GET /api/v1/findings/export}: streams keys at the pace of the client. */
record ExportEndpoint(OperatorContext operator) implements BlockingService.Handler {
  /** Covers a scan of a copy's shard for key names. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration CLIENT_TIMEOUT = Duration.ofMinutes(5);
  private static final int CHUNK_ROW_COUNT = 1_000;

  @Override
  public void handleRequest(
      ServiceRequestContext context,
      AggregatedHttpRequest request,
      CompletableFuture<HttpResponse> response)
      throws InterruptedException {
    Query query = new Query(context, "id", "view", "table", "shard", "format", "overdue");
    ExportFormat format = query.findEnum("format", ExportFormat.class).orElse(ExportFormat.JSONL);
    List<String> problems = new ArrayList<>();
    boolean hasTables = operator.config().get().source().tables().isPresent();
    boolean isOverdue = query.isEnabled("overdue");
    if (isOverdue && query.findText("id").isPresent()) {
      throw new ApiException(
          HttpStatus.BAD_REQUEST, "parameters 'id' and 'overdue' exclude each other");
    }
    List<Finding> findings = selectFindings(query, problems);
    HttpResponseWriter stream = HttpResponse.streaming();
    stream.write(
        ResponseHeaders.builder(HttpStatus.OK)
            .set(HttpHeaderNames.CONTENT_TYPE, format.getContentType())
            .set(
                HttpHeaderNames.CONTENT_DISPOSITION,
                "attachment; filename=keys." + Json.formatEnum(format))
            .build());
    response.complete(stream);
    try {
      writeChunk(
          stream, output -> output.writeBytes(format.formatHeader(hasTables).getBytes(UTF_8)));
      KeySplitter splitter = new KeySplitter(operator);
      KeyExporter exporter =
          new KeyExporter(
              operator,
              CALL_TIMEOUT,
              rows -> {
                Map<KeyExporter.Row, KeyColumns> columnsByRow =
                    format == ExportFormat.JSONL ? splitter.splitKeys(rows) : Map.of();
                for (List<KeyExporter.Row> chunk : Lists.partition(rows, CHUNK_ROW_COUNT)) {
                  writeChunk(
                      stream,
                      output ->
                          chunk.forEach(
                              row ->
                                  format.writeRow(output, row, columnsByRow.get(row), hasTables)));
                }
              });
      if (isOverdue) {
        exporter.exportOverdueKeys(query.createViewShardFilter());
      } else {
        exporter.exportKeys(findings, Long.MAX_VALUE);
      }
      problems.addAll(exporter.getProblems());
      splitter.findProblem().ifPresent(problems::add);
      writeChunk(stream, output -> format.writeSummary(output, exporter.getKeyCount(), problems));
      stream.close();
    } catch (InterruptedException | RuntimeException e) {
      stream.abort(e); // The client must not see the regular end of a response.
      throw e;
    }
  }

  /** Adds to {@code problems} why the selection may be incomplete. */
  private List<Finding> selectFindings(Query query, List<String> problems) {
    Predicate<ViewShard> filter = query.createViewShardFilter();
    String id = query.findText("id").orElse(null);
    if (id != null) {
      return List.of(
          Optional.of(FindingEndpoints.getOpenEntry(operator, id).finding())
              .filter(finding -> filter.test(finding.viewShard()))
              .orElseThrow(query::createNoMatchError));
    }
    ApiException.requireQuorum(operator.awaitReadBarrier());
    Predicate<ViewShard> verdictFilter =
        query.createVerdictFilter(operator.config().get().source());
    operator
        .state()
        .read(state -> FindingsEndpoint.findIncompleteness(state, verdictFilter))
        .ifPresent(problem -> problems.add(problem.detail()));
    if (problems.isEmpty() && !operator.state().read(state -> state.hasViewShard(filter))) {
      throw query.createNoMatchError();
    }
    return operator.state().read(state -> state.listOpenFindings(filter));
  }

  private static void writeChunk(HttpResponseWriter stream, Consumer<ByteArrayOutputStream> encoder)
      throws InterruptedException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    encoder.accept(output);
    try {
      if (!stream.tryWrite(HttpData.wrap(output.toByteArray()))) {
        throw new InterruptedException("the client has closed the connection");
      }
      stream.whenConsumed().get(CLIENT_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new InterruptedException("the client has stopped reading: " + e);
    }
  }
}
