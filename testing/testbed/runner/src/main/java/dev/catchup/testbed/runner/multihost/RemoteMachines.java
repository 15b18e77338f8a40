package dev.catchup.testbed.runner.multihost;

import dev.catchup.testbed.checker.CheckResult;
import dev.catchup.testbed.checker.CheckTask;
import dev.catchup.testbed.checker.Checker;
import dev.catchup.testbed.checker.rules.PartialResult;
import dev.catchup.testbed.common.SecurityDirectory;
import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.common.events.MonotonicClock;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.RunEvent;
import dev.catchup.testbed.common.scenario.Topology;
import dev.catchup.testbed.runner.process.NodeProcess;
import dev.catchup.testbed.runner.process.NodeStarter;
import dev.catchup.testbed.runner.support.Concurrency;
import dev.catchup.testbed.runner.usage.RoleUsage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All machines but the coordinator. Closing it ends the testbed on each. */
public final class RemoteMachines implements NodeStarter, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RemoteMachines.class);

  private final HostList hosts;
  private final List<RemoteMachine> machines;
  private final ExecutorService pollers = Executors.newVirtualThreadPerTaskExecutor();

  public RemoteMachines(HostList hosts, SecurityDirectory securityDirectory) {
    this.hosts = hosts;
    machines =
        IntStream.range(1, hosts.hosts().size())
            .mapToObj(
                index ->
                    new RemoteMachine(
                        new MachineClient(hosts.getControlEndpoint(index).getHttpUrl()),
                        securityDirectory))
            .toList();
    machines.forEach(machine -> pollers.execute(machine::pollState));
  }

  @Override
  public NodeProcess startProgram(Node node) throws IOException, InterruptedException {
    return getMachine(node).startNode(node);
  }

  /** Adds what each role has used on the other machines to {@code usageByRole}. */
  public void addUsage(Map<String, RoleUsage> usageByRole) {
    machines.stream()
        .flatMap(machine -> machine.listUsage().stream())
        .forEach(
            usage ->
                usage.forEach(
                    (role, roleUsage) -> usageByRole.merge(role, roleUsage, RoleUsage::addUsage)));
  }

  /** Copies all store journals into {@code directory}, on this machine's monotonic clock. */
  public void fetchJournals(Path directory) throws IOException, InterruptedException {
    List<String> views = Stream.of(View.values()).map(View::getName).toList();
    Concurrency.runForEach(
        machines,
        machine ->
            machine.getClient().fetchJournals(views, directory, machine.getMonotonicOffset()));
  }

  /** Has the machine of each load generator check its shards; {@code checker} must be closed. */
  public CheckResult checkShards(Checker checker, Path recordingDirectory)
      throws IOException, InterruptedException {
    Topology topology = hosts.topology();
    byte[] recording = ZipArchives.archiveFiles(recordingDirectory, _ -> true);
    Map<Integer, ClockOffset.Bounds> offsets = new HashMap<>();
    for (int index = 0; index < topology.copyHostCount(); index++) {
      offsets.put(index, getMachine(new Node(Node.Role.COPY_HOST, index)).getMonotonicOffset());
    }
    Queue<PartialResult> results = new ConcurrentLinkedQueue<>();
    Concurrency.runForEach(
        IntStream.range(0, topology.loadGeneratorCount()).boxed().toList(),
        index -> {
          RemoteMachine machine = getMachine(new Node(Node.Role.SOURCE, index));
          CheckTask task =
              checker.createTask(
                  topology.listGeneratorShards(index), machine.getWallClockOffset().minNanos());
          results.addAll(
              machine
                  .getClient()
                  .checkShards(recording, new MachineApi.CheckRequest(task, offsets)));
        });
    return checker.summarizeResults(List.copyOf(results));
  }

  public void logClockError() {
    long widthNanos =
        machines.stream()
            .mapToLong(machine -> machine.getMonotonicOffset().getWidthNanos())
            .max()
            .orElseThrow();
    LOGGER.info(
        "The clock offset of every machine is known to within {} ms",
        Math.ceilDiv(widthNanos, 1_000_000));
  }

  /** Returns the events that tell the checker how far each node's wall clock may be off. */
  public List<RunEvent> listClockSkews() {
    return IntStream.range(1, hosts.hosts().size())
        .<RunEvent>mapToObj(
            index ->
                new RunEvent.ClockSkewed(
                    MonotonicClock.getNanos(),
                    hosts.listNodes(index).getFirst(),
                    getMachine(index).getWallClockError().toMillis()))
        .toList();
  }

  RemoteMachine getMachine(Node node) {
    return getMachine(hosts.getHostIndex(node));
  }

  private RemoteMachine getMachine(int hostIndex) {
    return machines.get(hostIndex - 1);
  }

  @Override
  public void close() throws IOException {
    pollers.shutdownNow();
    try {
      Concurrency.runForEach(machines, RemoteMachine::stopMachine);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
