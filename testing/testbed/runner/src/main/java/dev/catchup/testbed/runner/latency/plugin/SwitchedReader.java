package dev.catchup.testbed.runner.latency.plugin;

import static java.util.Objects.requireNonNull;

import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.LogRetention;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.Source;
import dev.catchup.spi.source.SourceBatch;
import dev.catchup.spi.source.SourceReader;
import dev.catchup.testbed.runner.latency.plugin.SwitchDirectory.Command;
import dev.catchup.testbed.runner.latency.plugin.SwitchDirectory.Mode;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Passes an agent's calls to its reader only while {@link Mode#isFollowing}. In {@link Mode#START}
 * it polls a new reader without resume points instead, and discards the entries. The agent's JVM
 * stays warm, and its state stays true. Confined to one thread.
 */
final class SwitchedReader implements InvocationHandler {
  static final Duration OFF_INTERVAL = Duration.ofMillis(20);

  /** Bounds the delay of a command. It exceeds the time between any connector's reads. */
  private static final Duration MAX_WAIT = Duration.ofMillis(250);

  private record StartingReader(SourceReader reader, ObservedBatch observer, SourceBatch batch) {}

  private final String id = UUID.randomUUID().toString();
  private final Source source;
  private final String name;
  private final SourceReader reader;
  private final SwitchDirectory directory;
  private final MirrorLog mirror;
  private final ObservedBatch observer;
  private final Set<Object> suspendedShards = new HashSet<>();
  private final Map<ShardId, ResumePoint> deferredPoints = new HashMap<>();
  private Command command;
  private Set<ShardId> shards = Set.of();
  private SourceBatch batch;
  private @Nullable StartingReader starting;

  SwitchedReader(Source source, String name, SourceReader reader, SwitchDirectory directory)
      throws IOException {
    this.source = source;
    this.name = name;
    this.reader = reader;
    this.directory = directory;
    command = directory.readCommand();
    mirror = new MirrorLog(directory.getMirrorFile());
    observer = new ObservedBatch(mirror);
    batch = new SourceBatch(shards, observer);
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments)
      throws Throwable {
    List<Object> values = arguments == null ? List.of() : List.of(arguments);
    switch (method.getName()) {
      case "poll" ->
          pollReader(
              (SourceBatch) values.get(0), (Duration) values.get(1), (Duration) values.get(2));
      case "acknowledge" -> {
        deferredPoints.put((ShardId) values.get(0), (ResumePoint) values.get(1));
        acknowledgePoints();
      }
      case "close" -> {
        directory.deleteStatus(id);
        closeStartingReader();
        reader.close();
      }
      default -> {
        Object result = Proxies.callMethod(reader, method, arguments);
        if (method.getName().equals("suspendShards")) {
          suspendedShards.addAll((Set<?>) requireNonNull(result));
        } else if (method.getName().equals("resumeShards")) {
          suspendedShards.removeAll(((Map<?, ?>) values.getFirst()).keySet());
        }
        return result;
      }
    }
    return null;
  }

  private void pollReader(SourceBatch agentBatch, Duration maxWait, Duration readTimeout)
      throws IOException, InterruptedException {
    attachBatch(agentBatch);
    Set<ShardId> readShards = new HashSet<>(shards);
    readShards.removeAll(suspendedShards);
    adoptCommand(readShards);
    Duration wait = Collections.min(List.of(maxWait, MAX_WAIT));
    if (command.mode().isFollowing()) {
      acknowledgePoints();
      if (readShards.isEmpty()) {
        wait = Collections.min(List.of(wait, OFF_INTERVAL));
      } else if (command.mode() == Mode.UNPACED) {
        wait = Duration.ZERO;
      }
      try {
        batch.pollReader(reader, wait, readTimeout);
      } finally {
        mirror.writeFrame();
      }
    } else {
      observer.repeatHeads(readShards);
      if (starting == null) {
        Thread.sleep(OFF_INTERVAL);
      } else {
        starting.batch().pollReader(starting.reader(), wait, readTimeout);
      }
    }
    writeStatus(readShards);
  }

  private void attachBatch(SourceBatch agentBatch) {
    observer.setAgentBatch(agentBatch);
    Set<ShardId> agentShards =
        agentBatch.getShards().stream().map(SourceBatch.Shard::getId).collect(Collectors.toSet());
    if (!agentShards.equals(shards)) {
      shards = agentShards;
      batch = new SourceBatch(shards, observer);
    }
  }

  private void adoptCommand(Set<ShardId> readShards) throws IOException {
    Command newCommand = directory.readCommand();
    if (newCommand.equals(command)) {
      return;
    }
    command = newCommand;
    observer.resetCounts();
    closeStartingReader();
    if (command.mode() == Mode.START) {
      ObservedBatch discarding = new ObservedBatch(null);
      starting =
          new StartingReader(
              source.openReader(name + "-start", shards, Map.of()),
              discarding,
              new SourceBatch(shards, discarding));
    }
    writeStatus(readShards);
  }

  private void acknowledgePoints() throws IOException {
    if (command.mode().isFollowing() && reader instanceof LogRetention.Reader retaining) {
      for (Map.Entry<ShardId, ResumePoint> point : deferredPoints.entrySet()) {
        retaining.acknowledge(point.getKey(), point.getValue());
      }
      deferredPoints.clear();
    }
  }

  private void writeStatus(Set<ShardId> readShards) throws IOException {
    directory.writeStatus(
        id,
        new SwitchDirectory.Status(
            command,
            System.nanoTime(),
            shards.size(),
            readShards.stream().allMatch(shard -> observer.isAtHead(shard, command.nanos())),
            (starting == null ? observer : starting.observer()).getEntryCount(),
            observer.getHeadCount()));
  }

  private void closeStartingReader() throws IOException {
    if (starting != null) {
      starting.reader().close();
      starting = null;
    }
  }
}
