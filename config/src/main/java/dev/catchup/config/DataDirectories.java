package dev.catchup.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Creates the data directories of nodes. They hold keys, which other local users must not read. */
public final class DataDirectories {
  private DataDirectories() {}

  /** Creates {@code directory} with mode 700. An existing one keeps its mode. */
  public static void createDirectory(Path directory) throws IOException {
    try {
      // Nodes that run as different users may share the parent.
      Files.createDirectories(directory.resolve("..").toAbsolutePath().normalize());
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } catch (IOException e) {
      throw new IOException("cannot create data_directory " + directory + ": " + e, e);
    }
  }
}
