package dev.catchup.testbed.runner.latency.plugin;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.catchup.testbed.runner.support.AtomicFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/** The files through which the testbed switches the readers of the source agents. */
public record SwitchDirectory(Path path) {
  /** The system property that names the directory in an agent. */
  public static final String PROPERTY = "catchup.testbed.switch_directory";

  private static final JsonMapper JSON = new JsonMapper();

  /** What a reader does to the store. */
  public enum Mode {
    /** Nothing. */
    OFF,
    /** What its agent asks. */
    ON,
    /** What its agent asks, without a pause, which shortens a catch-up that is not measured. */
    UNPACED,
    /** What an agent without a checkpoint does. */
    START;

    /** Returns whether the agent's own reader is polled. */
    public boolean isFollowing() {
      return this == ON || this == UNPACED;
    }
  }

  /** {@code nanos} is the {@link System#nanoTime} of the command, which all processes share. */
  public record Command(Mode mode, long nanos) {}

  /**
   * The state of one reader after a poll.
   *
   * @param command the one that it follows
   * @param nanos the end of the poll
   * @param shardCount includes the suspended shards
   * @param isAtHead whether it has read each shard's backlog since {@code command}
   * @param entryCount the entries that it has read since {@code command}
   * @param headCount the same for the heads of all its shards
   */
  public record Status(
      Command command,
      long nanos,
      int shardCount,
      boolean isAtHead,
      long entryCount,
      long headCount) {}

  static SwitchDirectory readProperty() {
    return new SwitchDirectory(Path.of(System.getProperty(PROPERTY)));
  }

  public Path getMirrorFile() {
    return path.resolve("mirror");
  }

  public long countLookups() {
    return path.resolve("lookups").toFile().length();
  }

  public void writeCommand(Command command) throws IOException {
    AtomicFiles.replaceFile(path.resolve("command"), JSON.writeValueAsString(command));
  }

  public List<Status> listStatuses() throws IOException {
    List<Status> statuses = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(path, "*.status")) {
      for (Path file : files) {
        statuses.add(JSON.readValue(Files.readString(file), Status.class));
      }
    }
    return statuses;
  }

  void recordLookup() throws IOException {
    Files.write(path.resolve("lookups"), new byte[1], CREATE, APPEND);
  }

  Command readCommand() throws IOException {
    return JSON.readValue(Files.readString(path.resolve("command")), Command.class);
  }

  void writeStatus(String readerId, Status status) throws IOException {
    AtomicFiles.replaceFile(path.resolve(readerId + ".status"), JSON.writeValueAsString(status));
  }

  void deleteStatus(String readerId) throws IOException {
    Files.deleteIfExists(path.resolve(readerId + ".status"));
  }
}
