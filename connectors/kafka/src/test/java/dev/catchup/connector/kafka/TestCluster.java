package dev.catchup.connector.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;

/** Kafka brokers in child processes on loopback. Broker 0 is also the only controller. */
public final class TestCluster implements AutoCloseable {
  private final Path directory;
  private final List<Integer> ports = new ArrayList<>();
  private final Process[] processes;

  public TestCluster(Path directory, int brokerCount) throws Exception {
    this.directory = directory;
    processes = new Process[brokerCount];
    int controllerPort = findFreePort();
    String clusterId = Uuid.randomUuid().toString();
    for (int id = 0; id < brokerCount; id++) {
      ports.add(findFreePort());
      String configFile = writeConfig(id, controllerPort);
      Process format =
          startJava(id, "kafka.tools.StorageTool", "format", "-t", clusterId, "-c", configFile);
      assertThat(format.waitFor()).as("exit code of the storage tool").isZero();
      startBroker(id);
    }
  }

  public String getBootstrapServers() {
    return ports.stream().map(port -> "127.0.0.1:" + port).collect(Collectors.joining(","));
  }

  void startBroker(int id) throws IOException {
    processes[id] = startJava(id, "kafka.Kafka", getConfigFile(id).toString());
  }

  void killBroker(int id) {
    processes[id].destroyForcibly().onExit().join();
  }

  void signalBroker(int id, String signal) throws Exception {
    String command = "kill -" + signal + " " + processes[id].pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  @Override
  public void close() {
    for (int id = 0; id < processes.length; id++) {
      killBroker(id);
    }
  }

  private Path getConfigFile(int id) {
    return directory.resolve(id + ".properties");
  }

  private String writeConfig(int id, int controllerPort) throws IOException {
    String config =
        """
        node.id=%d
        process.roles=%s
        listeners=PLAINTEXT://127.0.0.1:%d%s
        controller.quorum.voters=0@127.0.0.1:%d
        log.dirs=%s
        controller.listener.names=CONTROLLER
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT
        broker.session.timeout.ms=6000
        broker.heartbeat.interval.ms=500
        log.cleaner.backoff.ms=100
        auto.create.topics.enable=false
        log.cleaner.dedupe.buffer.size=8388608
        log.index.size.max.bytes=131072
        transaction.state.log.num.partitions=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        """
            .formatted(
                id,
                id == 0 ? "broker,controller" : "broker",
                ports.get(id),
                id == 0 ? ",CONTROLLER://127.0.0.1:" + controllerPort : "",
                controllerPort,
                directory.resolve("data-" + id));
    return Files.writeString(getConfigFile(id), config).toString();
  }

  private Process startJava(int id, String... arguments) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command =
        new ArrayList<>(List.of(java, "-Xmx1g", "-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve(id + ".log").toFile())
        .start();
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
