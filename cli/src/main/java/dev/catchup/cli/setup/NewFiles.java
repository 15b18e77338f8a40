package dev.catchup.cli.setup;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes files that must not exist yet. */
final class NewFiles {
  private NewFiles() {}

  /** The file has mode 600 from its creation on. */
  static void writePrivateFile(Path file, String content) throws IOException {
    writeFile(file, content, "rw-------");
  }

  static void writePublicFile(Path file, String content) throws IOException {
    writeFile(file, content, "rw-r--r--");
  }

  private static void writeFile(Path file, String content, String permissions) throws IOException {
    Files.createDirectories(file.toAbsolutePath().getParent());
    try {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
    } catch (FileAlreadyExistsException e) {
      throw InitCommand.createExistsError(file);
    }
    Files.writeString(file, content);
  }
}
