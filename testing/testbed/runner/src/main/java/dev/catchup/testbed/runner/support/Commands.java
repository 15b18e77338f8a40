package dev.catchup.testbed.runner.support;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Runs short system commands. */
public final class Commands {
  private Commands() {}

  /** Returns the command's output; an exit code other than 0 is an {@link IOException}. */
  public static String runCommand(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    process.getOutputStream().close();
    try (InputStream stream = process.getInputStream()) {
      String output = new String(stream.readAllBytes(), StandardCharsets.UTF_8);
      if (process.waitFor() != 0) {
        throw new IOException(
            List.of(command) + " exited with code " + process.exitValue() + ": " + output.strip());
      }
      return output;
    }
  }
}
