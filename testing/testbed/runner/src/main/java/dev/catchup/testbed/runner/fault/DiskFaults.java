package dev.catchup.testbed.runner.fault;

import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.events.MonotonicClock;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.RunEvent;
import dev.catchup.testbed.common.scenario.Names;
import dev.catchup.testbed.runner.cluster.ClusterLayout;
import dev.catchup.testbed.runner.support.Commands;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.FileUtils;

/** Replaces the directory of a node with an empty or an old one. */
final class DiskFaults {
  private final FaultContext context;
  private final NodeFaults nodeFaults;
  private final ClusterLayout layout;

  /** The time of each complete snapshot, by its directory. */
  private final Map<Path, Long> snapshotTimes = new ConcurrentHashMap<>();

  DiskFaults(FaultContext context, NodeFaults nodeFaults) {
    this.context = context;
    this.nodeFaults = nodeFaults;
    layout = context.cluster().getLayout();
  }

  void wipeDisks(Firing firing) throws IOException, InterruptedException {
    nodeFaults.killTargets(
        firing,
        node -> {
          FileUtils.cleanDirectory(layout.getDataDirectory(node).toFile());
          context.events().accept(new RunEvent.DiskReplaced(MonotonicClock.getNanos(), node, null));
        });
  }

  /** Takes the snapshots for {@code firing} {@code age} before it, or now if that time is past. */
  void scheduleSnapshot(Firing firing) {
    context
        .tasks()
        .scheduleTask(
            firing,
            firing.time().minus(requireNonNull(firing.fault().age())),
            () -> {
              for (Node node : nodeFaults.listPossibleTargets(firing)) {
                takeSnapshot(node, getSnapshotDirectory(firing, node));
              }
            });
  }

  private void takeSnapshot(Node node, Path snapshotDirectory)
      throws IOException, InterruptedException {
    Files.createDirectories(snapshotDirectory.getParent());
    // The pause makes the copy crash-consistent; cp keeps modification times and sparse files.
    nodeFaults.pauseNode(node);
    long time = MonotonicClock.getNanos();
    Commands.runCommand(
        "cp", "-a", layout.getDataDirectory(node).toString(), snapshotDirectory.toString());
    nodeFaults.resumeNode(node);
    snapshotTimes.put(snapshotDirectory, time);
  }

  void restoreDisks(Firing firing) throws IOException, InterruptedException {
    List<Path> snapshotDirectories =
        nodeFaults.listPossibleTargets(firing).stream()
            .map(node -> getSnapshotDirectory(firing, node))
            .toList();
    if (!context
        .tasks()
        .waitWhileRunning(() -> snapshotTimes.keySet().containsAll(snapshotDirectories))) {
      throw new TestbedException("the snapshot was not complete at the end of the run");
    }
    nodeFaults.killTargets(
        firing,
        node -> {
          Path snapshotDirectory = getSnapshotDirectory(firing, node);
          FileUtils.deleteDirectory(layout.getDataDirectory(node).toFile());
          Files.move(snapshotDirectory, layout.getDataDirectory(node));
          context
              .events()
              .accept(
                  new RunEvent.DiskReplaced(
                      MonotonicClock.getNanos(), node, snapshotTimes.get(snapshotDirectory)));
        });
  }

  private Path getSnapshotDirectory(Firing firing, Node node) {
    return layout
        .getWorkDirectory()
        .resolve("snapshots")
        .resolve(Names.formatNode(node) + "-fault-" + firing.id());
  }
}
