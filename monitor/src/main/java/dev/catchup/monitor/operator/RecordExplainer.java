package dev.catchup.monitor.operator;

import com.google.protobuf.ByteString;
import dev.catchup.core.explain.RecordState;
import dev.catchup.core.explain.SourceRecord;
import dev.catchup.core.explain.SourceState;
import dev.catchup.core.explain.ViewAnswer;
import dev.catchup.core.report.Reason;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.protocol.v1.LocateRequest;
import dev.catchup.protocol.v1.NormalizeKeyRequest;
import dev.catchup.protocol.v1.NormalizeKeyResponse;
import dev.catchup.protocol.v1.SourceRecordServiceGrpc;
import dev.catchup.spi.InvalidKeyException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The steps of an explanation that read the stores: it retries a key in the form that the source
 * gives it, and adds the fields to each answer.
 */
public final class RecordExplainer {
  /** The answer about a request; {@code target} has the key as the source spells it. */
  public record Result(LocateRequest target, List<Explanation> explanations) {}

  private static final Duration NORMALIZATION_TIMEOUT = Duration.ofSeconds(2);

  /** Bounds the reads for a position that many keys share. */
  private static final int MAX_READ_RECORD_COUNT = 5;

  /** With any other reason, the audit says nothing about content, or a store cannot be read. */
  private static final Set<Reason> CONTENT_REASONS =
      EnumSet.of(
          Reason.CONFIGURATION_MISMATCH,
          Reason.RECORD_OVERDUE,
          Reason.HISTORY_UNAVAILABLE,
          Reason.UNDECODABLE_RECORD,
          Reason.UNVERIFIED);

  private final OperatorContext context;
  private final Explainer explainer;
  private final FieldComparer comparer;

  public RecordExplainer(OperatorContext context, List<String> views) {
    this.context = context;
    explainer = new Explainer(context, views, context.awaitReadBarrier());
    comparer = new FieldComparer(context);
  }

  /**
   * Returns one explanation for each record that {@code target} names, and at least one.
   *
   * @param isTypedKey whether the key is text that may be spelled otherwise in the source
   * @throws InvalidKeyException if no record of the source can have the key
   */
  public Result explainRecords(LocateRequest target, boolean isTypedKey, boolean readsFields)
      throws InterruptedException {
    SourceSearch search = SourceSearch.searchSource(context, target);
    List<Explanation> explanations = explainer.explainRecords(target, search);
    if (isTypedKey && explanations.stream().noneMatch(Explanation::isKnownToAnyStore)) {
      Optional<ByteString> key = normalizeKey(target.getKey(), search);
      if (key.isPresent() && !key.get().equals(target.getKey())) {
        return explainRecords(target.toBuilder().setKey(key.get()).build(), false, readsFields);
      }
    }
    return new Result(target, readsFields ? addFields(explanations, search) : explanations);
  }

  /** Returns empty if no source agent can tell. */
  private Optional<ByteString> normalizeKey(ByteString typedKey, SourceSearch search)
      throws InterruptedException {
    Optional<String> agent = search.findRespondingAgent();
    if (agent.isEmpty()) {
      return Optional.empty();
    }
    NormalizeKeyRequest request =
        NormalizeKeyRequest.newBuilder().setTypedKeyBytes(typedKey).build();
    NormalizeKeyResponse response;
    try {
      response =
          AgentClient.awaitResponse(
              context
                  .agents()
                  .callAgent(
                      agent.get(),
                      SourceRecordServiceGrpc::newStub,
                      NORMALIZATION_TIMEOUT,
                      (stub, observer) -> stub.normalizeKey(request, observer)));
    } catch (AgentClient.CallException e) {
      return Optional.empty();
    }
    if (response.hasRejection()) {
      throw new InvalidKeyException(response.getRejection());
    }
    return Optional.of(response.getKey());
  }

  private List<Explanation> addFields(List<Explanation> explanations, SourceSearch search) {
    List<List<CompletableFuture<Explanation.View>>> pendingViews =
        explanations.stream()
            .limit(MAX_READ_RECORD_COUNT)
            .map(each -> each.views().stream().map(view -> startRead(each, view, search)).toList())
            .toList();
    List<Explanation> result = new ArrayList<>(explanations);
    for (int index = 0; index < pendingViews.size(); index++) {
      List<Explanation.View> views =
          pendingViews.get(index).stream().map(CompletableFuture::join).toList();
      result.set(index, explanations.get(index).withViews(views));
    }
    return result;
  }

  private CompletableFuture<Explanation.View> startRead(
      Explanation explanation, Explanation.View view, SourceSearch search) {
    SourceRecord record = explanation.record();
    Verdict verdict = view.verdict();
    if (record == null || verdict == null || record.state() != SourceState.LIVE) {
      return CompletableFuture.completedFuture(view);
    }
    ByteString key =
        Optional.ofNullable(record.key())
            .flatMap(recordKey -> Optional.ofNullable(recordKey.getBytes()))
            .map(ByteString::copyFrom)
            .orElse(null);
    String sourceAgent = search.findSearchingAgent(record.shard()).orElse(null);
    if (key != null && sourceAgent != null) {
      if (mayDiffer(view.answer())) {
        return comparer.startComparison(verdict, sourceAgent, key).thenApply(view::withFields);
      }
      if (view.answer().state() == RecordState.PRESENT
          && !comparer.listDeclaredNames(view.name()).isEmpty()) {
        return comparer
            .startListing(verdict.viewShard(), sourceAgent, key)
            .thenApply(view::withFields);
      }
    }
    return CompletableFuture.completedFuture(view);
  }

  private static boolean mayDiffer(ViewAnswer answer) {
    return answer.gapKey() != null
        ? FieldComparer.isComparable(answer.gapKey().kind())
        : answer.problem() != null && CONTENT_REASONS.contains(answer.problem().reason());
  }
}
