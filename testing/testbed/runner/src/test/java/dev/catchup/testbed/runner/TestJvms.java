package dev.catchup.testbed.runner;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Builds the command lines of the JVMs that tests start. */
public final class TestJvms {
  private TestJvms() {}

  /** Returns the arguments that run {@code mainClass} on the test class path. */
  public static List<String> createArguments(Class<?> mainClass, String... arguments) {
    return Stream.concat(
            Stream.of("-cp", System.getProperty("java.class.path"), mainClass.getName()),
            Stream.of(arguments))
        .toList();
  }

  public static ProcessBuilder createBuilder(List<String> javaArguments) {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    return new ProcessBuilder(Stream.concat(Stream.of(java), javaArguments.stream()).toList())
        .redirectErrorStream(true);
  }
}
