package dev.catchup.cli;

import java.io.PrintWriter;
import java.io.StringWriter;

/** What one invocation of the command printed and returned. */
record CommandResult(int exitCode, String output, String errorOutput) {
  static CommandResult runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitCode =
        Main.createCommandLine(arguments)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errorOutput))
            .execute(arguments);
    return new CommandResult(exitCode, output.toString(), errorOutput.toString());
  }
}
