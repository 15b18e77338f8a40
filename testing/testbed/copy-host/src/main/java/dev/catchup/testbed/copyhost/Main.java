package dev.catchup.testbed.copyhost;

import dev.catchup.testbed.common.copyhost.CopyHostSettings;
import dev.catchup.testbed.copyhost.source.KafkaFetcher;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The copy host process. It runs until it is killed; its stores recover from any kill. */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 1) {
      System.err.println("Usage: copy-host SETTINGS_FILE");
      System.exit(2);
    }
    System.setProperty("logback.configurationFile", "copy-host-logback.xml");
    System.setProperty("sun.net.httpserver.nodelay", "true");
    Logger logger = LoggerFactory.getLogger(Main.class);
    // A host that lost an applier thread must not go on reporting that it is healthy.
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, error) -> {
          logger.error("Exiting because thread {} failed", thread.getName(), error);
          Runtime.getRuntime().halt(1);
        });
    CopyHostSettings settings = CopyHostSettings.readFile(Path.of(arguments[0]));
    CopyHost host =
        CopyHost.start(
            settings,
            mode -> new KafkaFetcher(settings.bootstrapServers(), settings.topic(), mode));
    logger.info("Copy host {} listens on port {}", settings.hostIndex(), host.getHttpPort());
  }
}
