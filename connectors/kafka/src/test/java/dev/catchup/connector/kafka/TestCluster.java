package dev.catchup.connector.kafka;

import static dev.catchup.testbed.ports.LoopbackPorts.findFreePort;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.contract.StoreProxy;
import dev.catchup.connector.kafka.log.SegmentFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;

/**
 * Kafka brokers in child processes on loopback. Broker 0 is also the only controller. Each has a
 * second listener for SASL over TLS. The log cleaner of broker 2 runs only at its start. The
 * controller fences a broker after 6 s.
 */
public final class TestCluster implements AutoCloseable {
  private static final String PASSWORD = "test-password";

  private static TestCluster sharedCluster;

  private final int securePort = findFreePort();
  private final int proxiedPort = findFreePort();
  private final StoreProxy proxy = new StoreProxy(proxiedPort);
  private final int controllerPort = findFreePort();
  private final StoreProxy controllerProxy = new StoreProxy(controllerPort);

  /** The controller advertises it, and broker 2 has it as its voter's address. */
  private final StoreProxy advertisedControllerProxy = new StoreProxy(controllerPort);

  private final Path directory;
  private final List<Integer> ports = new ArrayList<>();
  private final Process[] processes;
  private final Admin admin;

  public TestCluster(Path directory, int brokerCount) throws Exception {
    this(directory, brokerCount, "");
  }

  /** Appends {@code otherSettings} to each broker's properties. */
  public TestCluster(Path directory, int brokerCount, String otherSettings) throws Exception {
    this.directory = directory;
    processes = new Process[brokerCount];
    generateKeyStore();
    String clusterId = Uuid.randomUuid().toString();
    for (int id = 0; id < brokerCount; id++) {
      ports.add(findFreePort());
      String configFile = writeConfig(id, otherSettings);
      String[] arguments = {"format", "-t", clusterId, "-c", configFile};
      assertThat(StorageTool.execute(arguments, System.out))
          .as("exit code of the storage tool")
          .isZero();
      startBroker(id);
    }
    // The client repeats a request that times out, and a repeated change of a topic fails.
    admin =
        Admin.create(
            Map.of(
                "bootstrap.servers", getBootstrapServers(),
                "request.timeout.ms", 120_000,
                "default.api.timeout.ms", 120_000));
  }

  /**
   * Returns the three brokers that the test classes of this JVM use in turn, once all of them
   * answer. A test that stops one must start it again, and must not run concurrently with another.
   */
  public static synchronized TestCluster getSharedCluster() throws Exception {
    if (sharedCluster == null) {
      Path directory = Files.createTempDirectory("kafka-cluster");
      TestCluster cluster = new TestCluster(directory, 3);
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  () -> {
                    cluster.close();
                    Utils.closeQuietly(() -> Utils.delete(directory.toFile()), "directory");
                  }));
      sharedCluster = cluster;
    }
    Admin admin = sharedCluster.admin;
    // The controller refuses this topic while a broker is fenced, which that broker may not know.
    List<NewTopic> probe =
        List.of(new NewTopic("probe", Map.of(0, List.of(0), 1, List.of(1), 2, List.of(2))));
    await()
        .atMost(Duration.ofMinutes(2))
        .pollDelay(Duration.ZERO)
        .ignoreExceptions()
        .until(
            () -> {
              admin.describeLogDirs(List.of(0, 1, 2)).allDescriptions().get();
              admin.createTopics(probe, new CreateTopicsOptions().validateOnly(true)).all().get();
              return admin.describeCluster().nodes().get().size() == 3;
            });
    return sharedCluster;
  }

  public Admin getAdmin() {
    return admin;
  }

  public TopicAdmin getTopics() {
    return new TopicAdmin(
        admin,
        IntStream.range(0, ports.size())
            .mapToObj(id -> new Node(id, "127.0.0.1", ports.get(id)))
            .toList());
  }

  public String getBootstrapServers() {
    return ports.stream().map(port -> "127.0.0.1:" + port).collect(Collectors.joining(","));
  }

  /** Returns the proxy in front of a listener that only broker 0 has. */
  public StoreProxy getProxy() {
    return proxy;
  }

  /** Returns the proxy through which broker 1 reaches the controller. */
  public StoreProxy getControllerProxy() {
    return controllerProxy;
  }

  /** Stalls only the metadata fetches of broker 1 or 2, which use either controller address. */
  public Closeable stallMetadata(int brokerId) {
    return stallControllerRequests(request -> request.contains("raft-client-" + brokerId));
  }

  /** {@code condition} gets the bytes that broker 1 or 2 sends to the controller, as text. */
  public Closeable stallControllerRequests(Predicate<String> condition) {
    Predicate<ByteBuffer> isStalled =
        request -> condition.test(StandardCharsets.ISO_8859_1.decode(request).toString());
    var voterFault = controllerProxy.stallRequests(isStalled);
    var advertisedFault = advertisedControllerProxy.stallRequests(isStalled);
    return () -> {
      voterFault.close();
      advertisedFault.close();
    };
  }

  public String getSecureServer() {
    return "127.0.0.1:" + securePort;
  }

  public Map<String, String> createSecureProperties() {
    return Map.of(
        "security.protocol",
        "SASL_SSL",
        "sasl.mechanism",
        "PLAIN",
        "sasl.jaas.config",
        formatLogin("username=\"auditor\" password"),
        "ssl.truststore.location",
        getKeyStore().toString(),
        "ssl.truststore.password",
        PASSWORD);
  }

  public Path getLogDirectory(int id) {
    return directory.resolve("data-" + id);
  }

  public Path getFirstSegment(int id, String topic, int partition) {
    return new SegmentFiles(getLogDirectory(id).resolve(topic + "-" + partition)).getFile(0);
  }

  public KafkaProducer<String, String> createProducer(Map<String, String> overrides) {
    Map<String, Object> properties = new HashMap<>(overrides);
    properties.put("bootstrap.servers", getBootstrapServers());
    properties.put("request.timeout.ms", 3000);
    return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
  }

  public void startBroker(int id) throws IOException {
    processes[id] = startJava(id, "kafka.Kafka", getConfigFile(id).toString());
  }

  public void killBroker(int id) {
    if (processes[id].isAlive()) {
      processes[id].destroyForcibly().onExit().join();
    }
  }

  public void signalBroker(int id, String signal) throws Exception {
    String command = "kill -" + signal + " " + processes[id].pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    for (int id = 0; id < processes.length; id++) {
      killBroker(id);
    }
    Utils.closeQuietly(proxy, "proxy");
    Utils.closeQuietly(controllerProxy, "controller proxy");
    Utils.closeQuietly(advertisedControllerProxy, "advertised controller proxy");
  }

  private Path getKeyStore() {
    return directory.resolve("broker.p12");
  }

  private void generateKeyStore() throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    List<String> command = new ArrayList<>(List.of(keytool, "-keystore", getKeyStore().toString()));
    command.addAll(List.of("-storepass", PASSWORD, "-genkeypair", "-keyalg", "EC"));
    command.addAll(List.of("-dname", "CN=broker", "-ext", "SAN=ip:127.0.0.1"));
    assertThat(new ProcessBuilder(command).start().waitFor()).as("exit code of keytool").isZero();
  }

  private static String formatLogin(String passwordOption) {
    return "org.apache.kafka.common.security.plain.PlainLoginModule required %s=\"%s\";"
        .formatted(passwordOption, PASSWORD);
  }

  private Path getConfigFile(int id) {
    return directory.resolve(id + ".properties");
  }

  private String writeConfig(int id, String otherSettings) throws IOException {
    String config =
        """
        node.id=%d
        process.roles=%s
        listeners=%s%s
        advertised.listeners=%3$s%s
        controller.quorum.voters=0@127.0.0.1:%d
        log.dirs=%s
        controller.listener.names=CONTROLLER
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SECURE:SASL_SSL,PROXIED:PLAINTEXT
        sasl.enabled.mechanisms=PLAIN
        listener.name.secure.plain.sasl.jaas.config=%s
        ssl.keystore.location=%s
        ssl.keystore.password=%s
        offsets.topic.num.partitions=1
        offsets.topic.replication.factor=1
        broker.session.timeout.ms=6000
        broker.heartbeat.interval.ms=500
        log.cleaner.backoff.ms=%d
        log.initial.task.delay.ms=500
        log.retention.check.interval.ms=500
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
                "PLAINTEXT://127.0.0.1:%d,SECURE://127.0.0.1:%d"
                    .formatted(ports.get(id), id == 0 ? securePort : findFreePort()),
                id == 0
                    ? ",CONTROLLER://127.0.0.1:%d,PROXIED://127.0.0.1:%d"
                        .formatted(controllerPort, proxiedPort)
                    : "",
                id == 0
                    ? ",PROXIED://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d"
                        .formatted(proxy.getPort(), advertisedControllerProxy.getPort())
                    : "",
                List.of(
                        controllerPort,
                        controllerProxy.getPort(),
                        advertisedControllerProxy.getPort())
                    .get(id),
                getLogDirectory(id),
                formatLogin("user_auditor"),
                getKeyStore(),
                PASSWORD,
                id == 2 ? Integer.MAX_VALUE : 100);
    return Files.writeString(getConfigFile(id), config + otherSettings).toString();
  }

  private Process startJava(int id, String... arguments) throws IOException {
    return startJava(
        directory.resolve(id + ".log"), System.getProperty("java.class.path"), arguments);
  }

  /** Runs a main class in a child process. */
  public static Process startJava(Path logFile, String classPath, String... arguments)
      throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command =
        new ArrayList<>(
            List.of(
                java, "-Xmx1g", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", classPath));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(logFile.toFile())
        .start();
  }
}
