package dev.catchup.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers each new valid version of a configuration file, and logs and ignores an invalid one.
 * Polls, because file notifications miss a replaced symbolic link and network file systems.
 */
public final class ConfigWatcher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConfigWatcher.class);
  private static final int DIGEST_BYTE_COUNT = 4;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** How many polls, 10 s, a file that is written in place must be stable to remove view-shards. */
  static final int REMOVAL_POLL_COUNT = 40;

  private final Path file;
  private final Predicate<String> isLocalAgent;
  private final ClusterConfig initialConfig;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("config-watcher").daemon().factory());
  private Map<String, Object> loadedAttributes;
  private Map<String, Object> polledAttributes;
  private ClusterConfig appliedConfig;
  private ConfigStatus status;
  private Consumer<ConfigStatus> statusConsumer = _ -> {};
  private int remainingPollCount;
  private boolean isRemovalDelayed;

  /**
   * Loads the first version, with the arguments of {@link ConfigLoader#load(Path, Predicate)}.
   *
   * @throws ConfigException if the file is unreadable or invalid
   */
  public ConfigWatcher(Path file, Predicate<String> isLocalAgent) {
    this.file = file;
    this.isLocalAgent = isLocalAgent;
    // Read before the content, so that a change during the load causes a reload.
    loadedAttributes = readAttributes(file);
    polledAttributes = loadedAttributes;
    initialConfig = ConfigLoader.load(file, isLocalAgent);
    appliedConfig = initialConfig;
    status = readStatus(file);
  }

  public ClusterConfig getInitialConfig() {
    return initialConfig;
  }

  /** Passes {@code consumer} the present status and each later one. Call before polling starts. */
  public void reportStatusTo(Consumer<ConfigStatus> consumer) {
    statusConsumer = consumer;
    consumer.accept(status);
  }

  /** Calls {@code consumer} on one background thread, for each version after the first. */
  public void startPolling(Consumer<ClusterConfig> consumer) {
    long intervalMillis = POLL_INTERVAL.toMillis();
    var _ =
        executor.scheduleWithFixedDelay(
            () -> pollFile(consumer), intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  /** Waits for a call of the consumer that is in progress. */
  @Override
  public void close() {
    executor.close();
  }

  /** Loads a changed file once two polls agree, because a half-written file can be valid. */
  void pollFile(Consumer<ClusterConfig> consumer) {
    Map<String, Object> attributes = readAttributes(file);
    if (!attributes.equals(polledAttributes)) {
      polledAttributes = attributes;
      remainingPollCount = 1;
      isRemovalDelayed = false;
    } else if (!attributes.equals(loadedAttributes) && --remainingPollCount == 0) {
      reloadFile(attributes, consumer);
    }
  }

  private void reloadFile(Map<String, Object> attributes, Consumer<ClusterConfig> consumer) {
    Map<String, Object> previousAttributes = loadedAttributes;
    loadedAttributes = attributes;
    try {
      ClusterConfig config = ConfigLoader.load(file, isLocalAgent);
      ConfigStatus newStatus = readStatus(file);
      if (!config.findCertificateDirectory().equals(initialConfig.findCertificateDirectory())) {
        throw new ConfigException(
            file,
            "adding or removing security, or changing its certificate_directory, needs a restart");
      }
      boolean isWrittenInPlace =
          Objects.equals(attributes.get("fileKey"), previousAttributes.get("fileKey"));
      // A removal archives findings, and the writer of the file may only have stalled.
      if (isWrittenInPlace && !isRemovalDelayed && removesViewShards(config)) {
        LOGGER.info("Delaying the reload of {}, which removes view-shards", file);
        loadedAttributes = previousAttributes;
        remainingPollCount = REMOVAL_POLL_COUNT;
        isRemovalDelayed = true;
      } else if (attributes.equals(readAttributes(file))) {
        consumer.accept(config);
        appliedConfig = config;
        setStatus(newStatus);
        LOGGER.info("Reloaded {}", file);
      }
    } catch (ConfigException e) {
      LOGGER.error("Keeping the previous configuration: {}", e.getMessage());
      setStatus(new ConfigStatus(status.digest(), status.loadedAtMillis(), e.getMessage()));
    } catch (RuntimeException e) {
      LOGGER.error("Cannot apply the configuration in {}", file, e);
      setStatus(
          new ConfigStatus(
              status.digest(),
              status.loadedAtMillis(),
              "cannot apply " + file + "; see the node's log"));
    }
  }

  private void setStatus(ConfigStatus newStatus) {
    status = newStatus;
    statusConsumer.accept(newStatus);
  }

  private static ConfigStatus readStatus(Path file) {
    try {
      byte[] digest = TextDigests.createSha256().digest(Files.readAllBytes(file));
      return new ConfigStatus(
          HexFormat.of().formatHex(digest, 0, DIGEST_BYTE_COUNT), System.currentTimeMillis(), null);
    } catch (IOException e) {
      throw new ConfigException(file, "cannot read the file: " + e.getMessage());
    }
  }

  private boolean removesViewShards(ClusterConfig config) {
    return !appliedConfig.views().stream()
        .allMatch(
            view ->
                config
                    .findView(view.name())
                    .filter(next -> next.shards().containsAll(view.shards()))
                    .isPresent());
  }

  private static Map<String, Object> readAttributes(Path file) {
    try {
      return Files.readAttributes(file, "lastModifiedTime,size,fileKey");
    } catch (IOException e) {
      // Differs from every readable version, so the next load reports the cause.
      return Map.of();
    }
  }
}
