package dev.catchup.testbed.runner.clock;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** Packages {@link ClockAgent} as a jar for the -javaagent option. */
public final class ClockAgentJar {
  private ClockAgentJar() {}

  public static void writeJar(Path jarFile) throws IOException {
    Manifest manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.putValue("Premain-Class", ClockAgent.class.getName());
    attributes.putValue("Can-Retransform-Classes", "true");
    // Rewritten JDK classes call the agent, so the bootstrap class loader must find it.
    attributes.putValue("Boot-Class-Path", jarFile.getFileName().toString());
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(jarFile), manifest)) {
      for (Class<?> type : List.of(ClockAgent.class, ClockCallRewriter.class)) {
        String entryName = type.getName().replace('.', '/') + ".class";
        jar.putNextEntry(new JarEntry(entryName));
        try (InputStream classFile = requireNonNull(type.getResourceAsStream("/" + entryName))) {
          classFile.transferTo(jar);
        }
      }
    }
  }
}
