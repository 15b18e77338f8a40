package dev.catchup.testbed.runner;

import dev.catchup.testbed.common.events.MonotonicClock;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Outage;
import dev.catchup.testbed.common.events.RunEvent;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.cluster.ClusterOptions;
import dev.catchup.testbed.runner.cluster.ClusterStartup;
import dev.catchup.testbed.runner.cluster.Machine;
import dev.catchup.testbed.runner.cluster.ResourceCheck;
import dev.catchup.testbed.runner.fault.FaultSchedule;
import dev.catchup.testbed.runner.fault.FaultScheduler;
import dev.catchup.testbed.runner.load.LoadGenerator;
import dev.catchup.testbed.runner.load.SourceLoad;
import dev.catchup.testbed.runner.multihost.RemoteLoad;
import dev.catchup.testbed.runner.multihost.RemoteMachines;
import dev.catchup.testbed.runner.process.LocalLauncher;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A cluster with its load generator and its faults; the part that runs and demos have in common.
 */
public final class Testbed implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Testbed.class);

  private final Cluster cluster;
  private final FaultSchedule schedule;
  private final SourceLoad load;
  private @Nullable FaultScheduler faults;

  public Testbed(Scenario scenario, ClusterOptions options)
      throws IOException, InterruptedException {
    // Broker CPU time follows the request rate, not the record rate.
    Duration linger =
        Machine.detectMachine().isSmall() ? Duration.ofMillis(250) : LoadGenerator.DEFAULT_LINGER;
    ResourceCheck.requireResources(scenario, options);
    cluster = new Cluster(scenario, options, new LocalLauncher());
    schedule = new FaultSchedule(scenario);
    Optional<RemoteMachines> machines = cluster.findRemoteMachines();
    load =
        machines.isPresent() && scenario.topology().loadGeneratorCount() > 0
            ? new RemoteLoad(machines.get(), scenario.topology())
            : new LoadGenerator(
                scenario,
                IntStream.range(0, scenario.topology().shardCount()).boxed().toList(),
                schedule.findChangedRates(),
                cluster.getLayout().getBootstrapServers(),
                linger);
  }

  /** Starts the stores, and returns when every copy holds the initial records. */
  public void startStores() throws IOException, InterruptedException {
    ClusterStartup startup = new ClusterStartup(cluster);
    startup.startSource();
    LOGGER.info(
        "Writing {} initial records", cluster.getScenario().workload().initialRecordCount());
    load.writeInitialRecords();
    startup.startCopies();
  }

  /** Attaches the auditor to the stores, and returns when it has verified every copy. */
  public void startAuditor() throws IOException, InterruptedException {
    new ClusterStartup(cluster).startAuditor();
  }

  /** Starts the timed load and the fault schedule; {@code events} receives the fault log. */
  public FaultScheduler startWorkload(
      LoadGenerator.CommitListener commitListener, Consumer<RunEvent> events) {
    events.accept(new RunEvent.LoadStarted(MonotonicClock.getNanos()));
    load.startLoad(commitListener);
    FaultScheduler scheduler =
        new FaultScheduler(schedule, cluster, load, events.andThen(this::reportSourceOutage));
    faults = scheduler;
    scheduler.startSchedule();
    return scheduler;
  }

  private void reportSourceOutage(RunEvent event) {
    if (event instanceof RunEvent.OutageStarted(_, Node node, var kind)
        && isWholeSourceDown(node, kind)) {
      load.setSourceDown(true);
    } else if (event instanceof RunEvent.OutageEnded(_, Node node, var kind)
        && isWholeSourceDown(node, kind)) {
      load.setSourceDown(false);
    }
  }

  private boolean isWholeSourceDown(Node node, Outage.Kind kind) {
    return node.role() == Node.Role.SOURCE
        && kind.stopsProcess()
        && cluster.getScenario().topology().sourceNodeCount() == 1;
  }

  /** Throws if a node crashed, a write failed or a fault could not be injected. */
  public void requireNoFailure() throws IOException, InterruptedException {
    cluster.requireNoCrash();
    load.requireNoFailure();
    if (faults != null) {
      faults.requireNoFailure();
    }
  }

  public Cluster getCluster() {
    return cluster;
  }

  public SourceLoad getLoad() {
    return load;
  }

  @Override
  public void close() throws IOException {
    try (cluster;
        load) {
      if (faults != null) {
        faults.close();
      }
    }
  }
}
