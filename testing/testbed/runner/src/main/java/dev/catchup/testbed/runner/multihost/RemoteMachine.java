package dev.catchup.testbed.runner.multihost;

import dev.catchup.testbed.common.SecurityDirectory;
import dev.catchup.testbed.common.events.MonotonicClock;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.scenario.Names;
import dev.catchup.testbed.runner.cluster.Credentials;
import dev.catchup.testbed.runner.multihost.MachineApi.Action;
import dev.catchup.testbed.runner.process.NodeProcess;
import dev.catchup.testbed.runner.support.Concurrency;
import dev.catchup.testbed.runner.support.TestbedException;
import dev.catchup.testbed.runner.usage.RoleUsage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/** The coordinator's view of one other machine, which {@link #pollState} keeps current. */
final class RemoteMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(RemoteMachine.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration UNREACHABLE_TIMEOUT = Duration.ofMinutes(5);

  private final MachineClient client;
  private final SecurityDirectory securityDirectory;
  private final Set<Node> startedNodes = ConcurrentHashMap.newKeySet();

  /** The last state of each process of the machine's server, by its ID. */
  private final Map<String, MachineApi.State> lastStates = new ConcurrentHashMap<>();

  private final ClockOffset wallClockOffset = new ClockOffset();
  private volatile ClockOffset monotonicOffset = new ClockOffset();
  private volatile MachineApi.@Nullable State state;

  RemoteMachine(MachineClient client, SecurityDirectory securityDirectory) {
    this.securityDirectory = securityDirectory;
    this.client = client;
  }

  /** Polls until interrupted. */
  void pollState() {
    try {
      while (true) {
        try {
          updateState();
        } catch (IOException | TestbedException e) {
          LOGGER.debug("{} gave no state", client.baseUrl(), e);
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void updateState() throws IOException, InterruptedException {
    long sendMillis = System.currentTimeMillis();
    long sendNanos = MonotonicClock.getNanos();
    byte[] json = client.fetchStateJson();
    long replyNanos = MonotonicClock.getNanos();
    long replyMillis = System.currentTimeMillis() + 1;
    MachineApi.State newState = JsonMapper.shared().readValue(json, MachineApi.State.class);
    if (state != null && !lastStates.containsKey(newState.processId())) {
      LOGGER.info("{} has restarted; starting its nodes again", client.baseUrl());
      for (Node node : startedNodes) {
        client.controlNode(createRequest(node, Action.START));
      }
      // A reboot resets the monotonic clock.
      monotonicOffset = new ClockOffset();
    }
    monotonicOffset.addSample(sendNanos, newState.monotonicNanos(), replyNanos);
    wallClockOffset.addSample(
        TimeUnit.MILLISECONDS.toNanos(sendMillis),
        TimeUnit.MILLISECONDS.toNanos(newState.epochMillis()),
        TimeUnit.MILLISECONDS.toNanos(replyMillis));
    lastStates.put(newState.processId(), newState);
    state = newState;
  }

  NodeProcess startNode(Node node) throws IOException, InterruptedException {
    startedNodes.add(node);
    sendAction(node, Action.START);
    return new RemoteProcess(node);
  }

  private void sendAction(Node node, Action action) throws IOException, InterruptedException {
    sendRequest(createRequest(node, action));
  }

  private void sendRequest(MachineApi.NodeRequest request)
      throws IOException, InterruptedException {
    Concurrency.waitUntil(
        client.baseUrl() + " is reachable",
        UNREACHABLE_TIMEOUT,
        () -> {
          try {
            client.controlNode(request);
            return true;
          } catch (IOException e) {
            LOGGER.debug("{} is unreachable", client.baseUrl(), e);
            return false;
          }
        });
  }

  private MachineApi.NodeRequest createRequest(Node node, Action action) throws IOException {
    boolean isStore = node.role() == Node.Role.SOURCE || node.role() == Node.Role.COPY_HOST;
    return new MachineApi.NodeRequest(
        node,
        action,
        action == Action.START && !isStore ? Credentials.readFiles(securityDirectory, node) : null,
        null);
  }

  List<Map<String, RoleUsage>> listUsage() {
    return lastStates.values().stream().map(MachineApi.State::usageByRole).toList();
  }

  ClockOffset.Bounds getMonotonicOffset() {
    return monotonicOffset.getBounds();
  }

  /** Returns the largest possible difference between the two machines' wall clocks. */
  Duration getWallClockError() {
    ClockOffset.Bounds bounds = wallClockOffset.getBounds();
    return Duration.ofNanos(Math.max(Math.abs(bounds.minNanos()), Math.abs(bounds.maxNanos())));
  }

  ClockOffset.Bounds getWallClockOffset() {
    return wallClockOffset.getBounds();
  }

  MachineClient getClient() {
    return client;
  }

  void stopMachine() throws InterruptedException {
    try {
      client.stopMachine();
    } catch (IOException e) {
      LOGGER.warn("Cannot stop the testbed on {}: {}", client.baseUrl(), e.toString());
    }
  }

  private final class RemoteProcess implements NodeProcess {
    private final Node node;

    RemoteProcess(Node node) {
      this.node = node;
    }

    @Override
    public Optional<Long> findPid() {
      return Optional.empty();
    }

    /** A node on an unreachable machine counts as alive, because the outage may be intended. */
    @Override
    public boolean isAlive() {
      return findExit().isEmpty();
    }

    @Override
    public String describeExit() {
      return "on " + client.baseUrl().getHost() + " " + findExit().orElse("exited");
    }

    private Optional<String> findExit() {
      return Optional.ofNullable(state)
          .map(lastState -> lastState.exitsByNodeName().get(Names.formatNode(node)));
    }

    @Override
    public void killProcess() throws IOException, InterruptedException {
      startedNodes.remove(node);
      sendAction(node, Action.KILL);
    }

    @Override
    public void setPaused(boolean isPaused) throws IOException, InterruptedException {
      sendAction(node, isPaused ? Action.PAUSE : Action.RESUME);
    }

    @Override
    public void limitCpu(@Nullable Double fraction) throws IOException, InterruptedException {
      sendRequest(new MachineApi.NodeRequest(node, Action.LIMIT_CPU, null, fraction));
    }

    @Override
    public void requestThreadDump() throws IOException, InterruptedException {
      sendAction(node, Action.DUMP_THREADS);
    }
  }
}
