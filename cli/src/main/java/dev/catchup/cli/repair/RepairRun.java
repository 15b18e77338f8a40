package dev.catchup.cli.repair;

import dev.catchup.agent.repair.ApplierTimeoutException;
import dev.catchup.agent.repair.RepairSettings;
import dev.catchup.agent.verify.Tasks;
import dev.catchup.cli.client.FindingsClient;
import dev.catchup.config.RepairConfig;
import dev.catchup.config.store.RepairOption;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.repair.Webhook;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Plans or performs the repairs of one invocation, one view-shard after the other.
 *
 * @param findingId null if all open findings of each view-shard are selected
 */
record RepairRun(
    RepairConfig config, FindingsClient client, @Nullable String findingId, boolean isApplied) {
  /** Each note is a commit that waits for its witnesses, which took 0.2 s under load. */
  private static final int MAX_NOTE_COUNT = 20;

  private static final int NOTE_THREAD_COUNT = 10;

  /** These end by themselves, as after an earlier repair that bypassed the copy's feed. */
  private static final Set<String> TRANSIENT_REASONS =
      Set.of("rebuilding", "evidence_expired", "source_agent_behind");

  /** Precedes the first repair of a round, so that all view-shards share one period. */
  GrowthCheck startGrowthCheck(ShardRepair repair) {
    return new GrowthCheck(
        () -> GrowthCheck.countRecords(client.fetchVerdict(repair.createFilter())),
        GrowthCheck.PERIOD);
  }

  /** Returns whether the copy's applier or webhook has failed, as it will for its other tables. */
  boolean repairShard(ShardRepair repair, GrowthCheck growth, RepairSettings settings)
      throws InterruptedException {
    repair.getReport().setActivity("waiting for evidence");
    JsonNode verdict = waitForEvidence(repair, settings.applierTimeout());
    Optional<String> evidenceProblem = Recheck.findEvidenceProblem(verdict);
    if (evidenceProblem.isPresent()) {
      repair.addProblem(evidenceProblem.get());
      return false;
    }
    repair.getReport().setActivity("listing keys");
    List<DamagedKey> keys = new ArrayList<>();
    try (RepairMethod method = openMethod(repair, verdict)) {
      repair.setMethod(method.describeAction());
      if (method instanceof RowMethod rowMethod && !rowMethod.tables().hasKey()) {
        repair.markKeyless();
      }
      List<String> exportProblems =
          client.exportKeys(
              findingId == null ? repair.createFilter() : Map.of("id", findingId),
              line -> keys.add(DamagedKey.parseLine(line)));
      exportProblems.forEach(
          problem -> repair.addProblem("the list of keys is incomplete: " + problem));
      keys.forEach(repair::addKey);
      if (keys.removeIf(key -> key.kind().equals("unmatched"))) {
        repair.addProblem(
            "keys of the kind 'unmatched' are left alone, since a wrong configuration may explain them");
      }
      if (isApplied && !keys.isEmpty()) {
        if (method instanceof RowMethod) {
          repair.getReport().setActivity("checking that the findings do not grow");
          growth.requireNoGrowth();
          if (!exportProblems.isEmpty()) {
            growth.requireNoRise(GrowthCheck.INCOMPLETE_LIST_PERIOD);
          }
        }
        addNotes(repair, method);
        return applyMethod(method, keys, settings, repair);
      }
    } catch (IOException e) {
      repair.addProblem(String.valueOf(e.getMessage()));
    }
    return false;
  }

  /** Returns the last verdict. */
  private JsonNode waitForEvidence(ShardRepair repair, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    JsonNode verdict = client.fetchVerdict(repair.createFilter());
    while (TRANSIENT_REASONS.contains(verdict.path("reason").stringValue(""))
        && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(Recheck.POLL_INTERVAL);
      verdict = client.fetchVerdict(repair.createFilter());
    }
    return verdict;
  }

  private static boolean applyMethod(
      RepairMethod method, List<DamagedKey> keys, RepairSettings settings, ShardRepair repair)
      throws IOException, InterruptedException {
    try {
      method.repairKeys(keys, settings, repair.getReport());
      return false;
    } catch (IOException e) {
      if (repair.getReport().groupSkippedKeys().isEmpty()) {
        throw e;
      }
      return e instanceof ApplierTimeoutException || e instanceof Webhook.UnavailableException;
    }
  }

  private RepairMethod openMethod(ShardRepair repair, JsonNode verdict) throws IOException {
    ShardId shard = repair.getShard();
    RepairOption option =
        config
            .findOption(repair.getView(), shard)
            .orElseThrow(
                () ->
                    new IOException(
                        "its copy has no 'repair' in the configuration; add 'repair: {url: ...}' or 'repair: {webhook_url: ...}'"));
    return option.isWebhook()
        ? new WebhookMethod(
            option.configureWebhook(), config.cluster().name(), repair.getView(), shard)
        : RowMethod.openMethod(option, config.getSource(shard), shard, verdict.path("source"));
  }

  /** Precedes the writes, since a closed finding takes no note. */
  private void addNotes(ShardRepair repair, RepairMethod method) throws InterruptedException {
    repair.getReport().setActivity("adding notes");
    String note = "catchup repair has started to " + method.describeAction();
    Tasks.runAll(
        repair.listFindingIds().stream().limit(MAX_NOTE_COUNT).toList(),
        NOTE_THREAD_COUNT,
        id -> client.addNote(id, note));
  }
}
