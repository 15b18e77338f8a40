package dev.catchup.cli.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import dev.catchup.agent.repair.RepairSettings;
import dev.catchup.agent.verify.Tasks;
import dev.catchup.cli.client.FindingsClient;
import dev.catchup.cli.server.LibraryLogging;
import dev.catchup.cli.terminal.CommandException;
import dev.catchup.cli.terminal.ExitCodes;
import dev.catchup.cli.terminal.JsonPrinter;
import dev.catchup.cli.terminal.TerminalText;
import dev.catchup.cli.verify.ProgressBar;
import dev.catchup.config.ConfigLoader;
import dev.catchup.config.store.RepairOption;
import dev.catchup.spi.ShardId;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Repairs the records of open findings. No other command writes to a store. */
@Command(
    name = "repair",
    description = "Prints a plan to repair findings; with --apply, repairs and rechecks them.",
    customSynopsis = "catchup repair [OPTIONS] (ID | --view VIEW) [--apply]",
    footer = {
      "%nExit code: 0 after a plan. With --apply, 0 if repaired, and 2 if still missing.",
      "Otherwise, and on an error, 3."
    })
public final class RepairCommand implements Callable<Integer> {
  /** One repair of the findings that are open at its start. */
  private record Round(
      List<ShardRepair> repairs, Recheck.@Nullable Result selection, int exitCode) {}

  private static final Duration MAX_RETRY_TIMEOUT = Duration.ofSeconds(10);

  /** Replaces {@code --timeout} for a copy that has already exceeded it. */
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(1);

  private static final int RECHECK_THREAD_COUNT = 8;

  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin FindingsClient client = new FindingsClient();

  @Parameters(paramLabel = "ID", arity = "0..1", description = "One finding, such as f-41.")
  @Nullable String id;

  @Option(names = "--view", paramLabel = "VIEW", description = "All open findings of this view.")
  @Nullable String view;

  @Option(names = "--table", paramLabel = "TABLE", description = "With --view: only this table.")
  @Nullable String table;

  @Option(names = "--shard", paramLabel = "N", description = "With --view: only this shard.")
  @Nullable Integer shard;

  @Option(names = "--apply", description = "Change the copy. Without it, nothing is changed.")
  boolean isApplied;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      defaultValue = "${env:CATCHUP_CONFIG:-cluster.yaml}",
      description = "The cluster's file. Default: CATCHUP_CONFIG, or cluster.yaml.")
  Path file = Path.of("");

  @Option(names = "--rate", paramLabel = "N", description = "Keys per second. Default: 5000.")
  int keysPerSecond = 5000;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Of each wait: for the applier, the webhook and the recheck. Default: 1m.")
  Duration timeout = Duration.ofMinutes(1);

  @Override
  public Integer call() throws InterruptedException {
    if (id == null ? view == null : view != null || table != null || shard != null) {
      throw new CommandException(
          "give either a finding's ID, or --view with an optional --table and --shard");
    }
    if (keysPerSecond < 1 || !timeout.isPositive()) {
      throw new CommandException("--rate and --timeout must be positive");
    }
    LibraryLogging.installBridge();
    RepairRun run = new RepairRun(ConfigLoader.loadRepairs(file), client, id, isApplied);
    PrintWriter writer = spec.commandLine().getOut();
    Round round = runRound(run, writer);
    List<ShardRepair> repairs = new ArrayList<>(round.repairs());
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    // A finding counts only the equal rows that no write had touched when it was confirmed.
    while (id == null
        && round.exitCode() != ExitCodes.SUCCESS
        && round.repairs().stream().anyMatch(ShardRepair::hasChangedEqualRows)
        && System.nanoTime() - deadlineNanos < 0) {
      round = runRound(run, writer);
      repairs.addAll(round.repairs());
    }
    printSummary(repairs, round.selection(), writer);
    return round.exitCode();
  }

  private Round runRound(RepairRun run, PrintWriter writer) throws InterruptedException {
    List<ShardRepair> repairs = listRepairs();
    repairShards(run, repairs, writer);
    if (isApplied) {
      recheckShards(repairs);
    }
    // As in status, damage outranks an unknown.
    Set<Integer> exitCodes =
        repairs.stream().map(ShardRepair::getExitCode).collect(Collectors.toSet());
    int exitCode =
        Stream.of(ExitCodes.MISSING, ExitCodes.ERROR)
            .filter(exitCodes::contains)
            .findFirst()
            .orElse(ExitCodes.SUCCESS);
    Recheck.Result selection = null;
    if (isApplied && id == null && exitCode == ExitCodes.SUCCESS) {
      try (ProgressBar _ = createProgressBar(() -> 1, () -> "verifying")) {
        selection = new Recheck(client, null, timeout).verifySelection(createFilter());
      }
      exitCode = selection.outcome().getExitCode();
    }
    return new Round(repairs, selection, exitCode);
  }

  private List<ShardRepair> listRepairs() {
    Map<ShardId, ShardRepair> repairsByShard = new TreeMap<>();
    for (JsonNode finding : listFindings()) {
      repairsByShard
          .computeIfAbsent(
              new ShardId(
                  finding.path("table").stringValue(ShardId.UNNAMED_TABLE),
                  finding.path("shard").asInt()),
              shardId -> new ShardRepair(finding.path("view").asString(), shardId))
          .addFinding(finding);
    }
    return List.copyOf(repairsByShard.values());
  }

  private List<JsonNode> listFindings() {
    if (id != null) {
      JsonNode finding = client.fetchFinding(id);
      String resolution = finding.path("resolution").stringValue("");
      if (!resolution.isEmpty() && !resolution.equals("repaired")) {
        throw new CommandException(
            "finding %s is closed (%s). %s"
                .formatted(id, resolution, finding.path("resolution_detail").stringValue(""))
                .strip());
      }
      return resolution.isEmpty() ? List.of(finding) : List.of();
    }
    JsonNode response = client.listOpenFindings(createFilter());
    if (response.hasNonNull("problem")) {
      throw new CommandException(
          response.path("problem").asString() + "; select a finding by its ID, or use --table");
    }
    return response.path("findings").valueStream().toList();
  }

  private Map<String, String> createFilter() {
    Map<String, String> filter = new LinkedHashMap<>(Map.of("view", requireNonNull(view)));
    Optional.ofNullable(table).ifPresent(name -> filter.put("table", name));
    Optional.ofNullable(shard).ifPresent(number -> filter.put("shard", number.toString()));
    return filter;
  }

  private void repairShards(RepairRun run, List<ShardRepair> repairs, PrintWriter writer)
      throws InterruptedException {
    double recordCount = Math.max(1, repairs.stream().mapToLong(ShardRepair::getRecordCount).sum());
    DoubleSupplier fraction =
        () ->
            Math.min(
                1,
                repairs.stream().mapToLong(repair -> repair.getReport().getFinishedKeyCount()).sum()
                    / recordCount);
    Duration retryTimeout = Comparators.min(timeout, MAX_RETRY_TIMEOUT);
    Set<Optional<RepairOption>> failedCopies = new HashSet<>();
    Map<ShardRepair, GrowthCheck> growthChecks = Maps.toMap(repairs, run::startGrowthCheck);
    for (ShardRepair repair : repairs) {
      Optional<RepairOption> copy = run.config().findOption(repair.getView(), repair.getShard());
      Duration applierTimeout =
          failedCopies.contains(copy) ? Comparators.min(timeout, SHORT_TIMEOUT) : timeout;
      try (ProgressBar _ =
          createProgressBar(
              fraction, () -> repair.getReport().getActivity() + ": " + repair.formatName())) {
        if (run.repairShard(
            repair,
            requireNonNull(growthChecks.get(repair)),
            new RepairSettings(keysPerSecond, applierTimeout, retryTimeout))) {
          failedCopies.add(copy);
        }
      }
      if (!client.isJson()) {
        repair.printWork(writer, isApplied);
      }
    }
  }

  private void recheckShards(List<ShardRepair> repairs) throws InterruptedException {
    Recheck recheck = new Recheck(client, id, timeout);
    List<ShardRepair> attempted = repairs.stream().filter(ShardRepair::isAttempted).toList();
    try (ProgressBar _ = createProgressBar(() -> 1, () -> "rechecking")) {
      Tasks.runAll(
          attempted,
          RECHECK_THREAD_COUNT,
          repair -> repair.setResult(recheck.recheckShard(repair)));
    }
  }

  /** {@code selection} is null unless all selected view-shards were checked. */
  private void printSummary(
      List<ShardRepair> repairs, Recheck.@Nullable Result selection, PrintWriter writer) {
    if (client.isJson()) {
      ObjectNode json = JsonMapper.shared().createObjectNode().put("applied", isApplied);
      ArrayNode results = json.putArray("results");
      repairs.forEach(repair -> repair.writeJson(results.addObject()));
      json.put(
              "verified",
              selection == null ? null : selection.outcome() == Recheck.Outcome.REPAIRED)
          .put("message", selection == null ? null : selection.message());
      JsonPrinter.printJson(writer, json);
      return;
    }
    if (repairs.isEmpty()) {
      writer.println(id == null ? "No open findings." : "The finding has closed as repaired.");
    } else if (isApplied) {
      repairs.forEach(repair -> repair.printResult(writer));
    } else {
      writer.println("This is a plan, and nothing was changed. To repair, add --apply.");
    }
    if (selection != null) {
      TerminalText.printLine(writer, "The selection: " + selection.message());
    }
  }

  private ProgressBar createProgressBar(DoubleSupplier fraction, Supplier<String> activity) {
    return new ProgressBar(fraction, activity, spec.commandLine().getErr());
  }
}
