package dev.catchup.testbed.runner.multihost;

import dev.catchup.testbed.runner.support.TestbedException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.IOBiConsumer;

/** Carries a directory's files to another machine. */
final class ZipArchives {
  private ZipArchives() {}

  static byte[] archiveFiles(Path directory, Predicate<File> isIncluded) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var archive = new ZipOutputStream(bytes)) {
      archive.setLevel(Deflater.BEST_SPEED);
      for (File file : FileUtils.listFiles(directory.toFile(), null, true)) {
        if (isIncluded.test(file)) {
          archive.putNextEntry(new ZipEntry(directory.relativize(file.toPath()).toString()));
          Files.copy(file.toPath(), archive);
        }
      }
    }
    return bytes.toByteArray();
  }

  /** {@code copier} writes each file from its archived contents. */
  static void extractFiles(
      InputStream input, Path directory, IOBiConsumer<InputStream, OutputStream> copier)
      throws IOException {
    try (var archive = new ZipInputStream(input)) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        Path file = directory.resolve(entry.getName()).normalize();
        if (!file.startsWith(directory.normalize())) {
          throw new TestbedException("An archive has the invalid path " + entry.getName());
        }
        Files.createDirectories(file.getParent());
        try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file))) {
          copier.accept(new BufferedInputStream(archive), output);
        }
      }
    }
  }
}
