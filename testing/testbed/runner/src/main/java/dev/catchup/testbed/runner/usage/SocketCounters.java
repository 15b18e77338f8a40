package dev.catchup.testbed.runner.usage;

import dev.catchup.testbed.runner.support.Commands;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the byte counters of TCP sockets with ss; interface counters cannot tell processes apart.
 */
final class SocketCounters {
  private static final Pattern OWNER = Pattern.compile("pid=(\\d+),.* ino:(\\d+)");
  private static final Pattern SENT_BYTES = Pattern.compile(" bytes_sent:(\\d+)");
  private static final Pattern RECEIVED_BYTES = Pattern.compile(" bytes_received:(\\d+)");

  /** The payload bytes of one socket since it was opened. */
  record Counter(long pid, long inode, long sentBytes, long receivedBytes) {}

  private SocketCounters() {}

  static List<Counter> readCounters() throws IOException, InterruptedException {
    List<Counter> counters = new ArrayList<>();
    for (String line :
        Commands.runCommand(
                "ss", "--tcp", "--info", "--processes", "--extended", "--numeric", "--oneline")
            .lines()
            .toList()) {
      Matcher owner = OWNER.matcher(line);
      if (owner.find()) {
        counters.add(
            new Counter(
                Long.parseLong(owner.group(1)),
                Long.parseLong(owner.group(2)),
                parseCount(SENT_BYTES, line),
                parseCount(RECEIVED_BYTES, line)));
      }
    }
    return counters;
  }

  /** ss omits a counter that is 0. */
  private static long parseCount(Pattern pattern, String line) {
    Matcher matcher = pattern.matcher(line);
    return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
  }
}
