package dev.catchup.testbed.checker;

import dev.catchup.testbed.checker.recording.WallClockOrigin;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Outage;
import dev.catchup.testbed.common.events.RunEvent;
import dev.catchup.testbed.common.scenario.Names;
import dev.catchup.testbed.common.scenario.ScenarioException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reads the outages that were injected from outside the testbed. A line is {@code ROLE:INDEX KIND}
 * and four Unix times in seconds: the earliest and latest start, and the earliest and latest end.
 */
final class ExternalFaultLog {
  private static final int FIELD_COUNT = 7;

  private ExternalFaultLog() {}

  static List<RunEvent> readFile(Path file, WallClockOrigin origin) {
    List<String> lines;
    try {
      lines = Files.readAllLines(file);
    } catch (IOException e) {
      throw new ScenarioException(file + ": cannot read the external faults: " + e);
    }
    List<RunEvent> events = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).replaceFirst("#.*", "").strip();
      try {
        if (!line.isEmpty()) {
          events.add(parseLine(line, origin));
        }
      } catch (IllegalArgumentException e) {
        throw new ScenarioException(file + ":" + (index + 1) + ": " + e.getMessage());
      }
    }
    return events;
  }

  private static RunEvent parseLine(String line, WallClockOrigin origin) {
    String[] fields = line.split("[\\s:]+", -1);
    if (fields.length != FIELD_COUNT) {
      throw new IllegalArgumentException("expected ROLE:INDEX, a kind and four Unix times");
    }
    long[] times =
        Arrays.stream(fields, 3, FIELD_COUNT)
            .mapToLong(
                text -> origin.convertToMonotonic(Math.round(Double.parseDouble(text) * 1e3)))
            .toArray();
    if (!Arrays.equals(times, Arrays.stream(times).sorted().toArray())) {
      throw new IllegalArgumentException("the four times must be in ascending order");
    }
    return new RunEvent.ExternalOutage(
        times[0],
        times[1],
        times[2],
        times[3],
        new Node(
            Names.parseConstant(Node.Role.class, fields[0]), Integer.parseUnsignedInt(fields[1])),
        Names.parseConstant(Outage.Kind.class, fields[2]));
  }
}
