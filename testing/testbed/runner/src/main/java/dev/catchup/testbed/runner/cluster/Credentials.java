package dev.catchup.testbed.runner.cluster;

import dev.catchup.testbed.common.SecurityDirectory;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.scenario.Names;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** The files that one agent or monitor needs on another machine. They are made for a single run. */
public record Credentials(String token, String caCertificate, String certificate, String key) {
  public static Credentials readFiles(SecurityDirectory directory, Node node) throws IOException {
    String name = Names.formatNode(node);
    return new Credentials(
        Files.readString(directory.getTokenFile()),
        Files.readString(directory.getCaFile()),
        Files.readString(directory.getCertificateFile(name)),
        Files.readString(directory.getKeyFile(name)));
  }

  void writeFiles(SecurityDirectory directory, Node node) throws IOException {
    String name = Names.formatNode(node);
    writePrivateFile(directory.getTokenFile(), token);
    writePrivateFile(directory.getCaFile(), caCertificate);
    writePrivateFile(directory.getCertificateFile(name), certificate);
    writePrivateFile(directory.getKeyFile(name), key);
  }

  static void writePrivateFile(Path file, String text) throws IOException {
    Files.createDirectories(file.getParent());
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, text);
  }
}
