package dev.catchup.cli.client;

import static dev.catchup.cli.terminal.TerminalText.formatCount;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Describes a verdict of the HTTP API in sentences. The caller escapes control characters. */
final class VerdictText {
  static final String TABLE_HEADING = "TABLE";

  private static final int MAX_LISTED_RANGE_COUNT = 5;

  private static final double MIN_GROWING_TREND = 0.05;

  private VerdictText() {}

  static Status getStatus(JsonNode verdict) {
    return Status.valueOf(verdict.path("status").asString());
  }

  /**
   * Returns false if any part of {@code response} gives a reason of a monitor outside the quorum.
   */
  static boolean hasQuorum(JsonNode response) {
    return response.findValues("reason").stream()
        .map(reason -> reason.stringValue(""))
        .noneMatch(reason -> reason.equals("no_quorum") || reason.equals("disk_full"));
  }

  /** Removes the column of the tables if no row after the header names one. */
  static List<List<String>> omitUnnamedTables(List<List<String>> rows) {
    return omitEmptyColumn(rows, TABLE_HEADING);
  }

  static List<List<String>> omitEmptyColumn(List<List<String>> rows, String heading) {
    int index = rows.getFirst().indexOf(heading);
    if (rows.stream().skip(1).anyMatch(row -> !row.get(index).equals("-"))) {
      return rows;
    }
    return rows.stream()
        .map(
            row ->
                IntStream.range(0, row.size())
                    .filter(other -> other != index)
                    .mapToObj(row::get)
                    .toList())
        .toList();
  }

  static String describeViewShard(JsonNode viewShard) {
    return viewShard.path("view").asString()
        + formatIfPresent(viewShard, "table", table -> " table " + table.asString())
        + " shard "
        + viewShard.path("shard").asInt();
  }

  static String describeStatus(JsonNode verdict) {
    Status status = getStatus(verdict);
    String subject =
        describeViewShard(verdict)
            + formatIfPresent(verdict, "host", host -> " on " + host.asString());
    String predicate =
        switch (status) {
          case CAUGHT_UP -> "is caught up";
          case LAGGING ->
              "is "
                  + formatSeconds(verdict.path("lag_seconds"))
                  + " behind"
                  + describeTrend(verdict);
          case MISSING -> "has wrong or absent records below its watermark";
          case UNKNOWN -> "cannot be verified: " + describeReason(verdict);
        };
    return status + ": " + subject + " " + predicate + ".";
  }

  /** Returns one sentence for each finding and gap, and one for the positions. */
  static List<String> describeEvidence(JsonNode verdict) {
    List<String> lines = new ArrayList<>();
    addRanges(
        lines,
        verdict.path("findings"),
        "finding",
        finding -> "Finding " + finding.path("id").asString());
    addRanges(lines, verdict.path("unconfirmed_gaps"), "unconfirmed gap", _ -> "Unconfirmed gap");
    if (verdict.hasNonNull("late_entries")) {
      lines.add(describeLateEntries(verdict.path("late_entries")));
    }
    addRanges(lines, verdict.path("overdue_records"), "overdue range", _ -> "Overdue");
    addRanges(lines, verdict.path("undecidable_keys"), "undecidable range", _ -> "Undecidable");
    lines.add(describePositions(verdict));
    if (verdict.hasNonNull("scope_from_position")) {
      lines.add(
          "The source log is trimmed: only the keys written from position %s on are audited."
              .formatted(verdict.path("scope_from_position").asString()));
    }
    if (verdict.hasNonNull("pages_checked")) {
      lines.add(describeScrubCoverage(verdict));
    }
    if (verdict.hasNonNull("source_scrub_period_seconds")) {
      lines.add(
          "The source is re-read every %s, for changes that bypass its log."
              .formatted(formatSeconds(verdict.path("source_scrub_period_seconds"))));
    }
    if (verdict.hasNonNull("source_scrubbed_at")) {
      lines.add(
          "Its last complete re-read began at %s."
              .formatted(verdict.path("source_scrubbed_at").asString()));
    }
    if (verdict.hasNonNull("throttle")) {
      lines.add(describeThrottle(verdict.path("throttle")));
    }
    return lines;
  }

  private static String describeLateEntries(JsonNode entries) {
    String outcome =
        entries.path("count").asLong() == 0
            ? "no entry of this view arrived late"
            : "the slowest of this view's %s late entries took %s"
                .formatted(
                    entries.path("count").asString(), formatSeconds(entries.path("max_seconds")));
    return "In the last %s, %s.".formatted(formatSeconds(entries.path("period_seconds")), outcome);
  }

  static String describeThrottle(JsonNode throttle) {
    return "Auditing of "
        + (throttle.hasNonNull("view") ? "view " + throttle.path("view").asString() : "all views")
        + " is "
        + throttle.path("mode").asString()
        + formatIfPresent(
            throttle,
            "round_interval_seconds",
            interval -> " to one round in " + formatSeconds(interval))
        + " since "
        + throttle.path("set_at").asString()
        + formatIfPresent(throttle, "expires_at", time -> ", until " + time.asString())
        + formatIfPresent(throttle, "note", note -> " (" + note.asString() + ")")
        + ".";
  }

  /** Returns the position, or the first and the last one, of a finding or a gap. */
  static String formatPositions(JsonNode range) {
    String first = range.path("from_position").asString();
    String last = range.path("to_position").asString();
    return first.equals(last) ? first : first + " to " + last;
  }

  private static String describeScrubCoverage(JsonNode verdict) {
    return "Pages are %s; indexes are %s%s."
        .formatted(
            verdict.path("pages_checked").asBoolean(false) ? "checked" : "not checked",
            verdict.path("indexes_checked").asBoolean(false) ? "checked" : "not checked",
            formatIfPresent(verdict, "unchecked_detail", detail -> " (" + detail.asString() + ")"));
  }

  private static String describeTrend(JsonNode verdict) {
    if (verdict.hasNonNull("catch_up_seconds")) {
      return ", and should catch up in about " + formatSeconds(verdict.path("catch_up_seconds"));
    }
    return verdict.path("lag_trend").asDouble(0) > MIN_GROWING_TREND
        ? ", and falling further behind"
        : "";
  }

  private static String describeReason(JsonNode verdict) {
    return verdict.path("reason").asString("no reason given")
        + formatIfPresent(verdict, "reason_age_seconds", age -> " for " + formatSeconds(age))
        + formatIfPresent(verdict, "reason_detail", detail -> " (" + detail.asString() + ")");
  }

  private static void addRanges(
      List<String> lines, JsonNode ranges, String noun, Function<JsonNode, String> labeler) {
    ranges
        .valueStream()
        .limit(MAX_LISTED_RANGE_COUNT)
        .forEach(range -> lines.add(labeler.apply(range) + ": " + describeRange(range) + "."));
    if (ranges.size() > MAX_LISTED_RANGE_COUNT) {
      lines.add(formatCount(ranges.size() - MAX_LISTED_RANGE_COUNT, "more " + noun) + ".");
    }
  }

  static String describeRange(JsonNode range) {
    long recordCount = range.path("record_count").asLong();
    boolean isSinglePosition = range.path("from_position").equals(range.path("to_position"));
    String keyLabel = recordCount == 1 ? "key" : "first key";
    String subject =
        range.hasNonNull("cause")
            ? describeCause(recordCount, range.path("cause"))
            : formatCount(recordCount, range.path("kind").asString() + " record");
    return subject
        + (isSinglePosition ? " at position " : " at positions ")
        + formatPositions(range)
        + formatIfPresent(range, "first_key", key -> ", " + keyLabel + " '" + key.asString() + "'");
  }

  /** Returns the table and the key of the base row that the records of a joined view lack. */
  static String formatCause(JsonNode cause) {
    return cause.path("table").asString() + " row '" + cause.path("key").asString() + "'";
  }

  private static String describeCause(long recordCount, JsonNode cause) {
    String template =
        switch (cause.path("change").asString()) {
          case "insert" -> "%s lack%s %s, inserted";
          case "delete" -> "%s still reflect%s %s, deleted";
          case "increment" -> "%s count%s too few rows, such as %s, added";
          case "decrement" -> "%s count%s too many rows, such as %s, removed";
          default -> "%s reflect%s an old version of %s, updated";
        };
    return template.formatted(
        formatCount(recordCount, "record"), recordCount == 1 ? "s" : "", formatCause(cause));
  }

  private static String describePositions(JsonNode verdict) {
    if (!verdict.hasNonNull("source")) {
      return "No audit has completed.";
    }
    String verifiedPosition =
        verdict.hasNonNull("verified_position")
            ? "Verified to position " + verdict.path("verified_position").asLong()
            : "No position is verified";
    return verifiedPosition
        + formatIfPresent(verdict, "watermark", watermark -> "; watermark " + watermark.asLong())
        + "; the source was at "
        + verdict.path("source").path("position").asLong()
        + formatIfPresent(verdict, "age_seconds", age -> ", " + formatSeconds(age) + " ago")
        + ".";
  }

  static String formatIfPresent(
      JsonNode parent, String member, Function<JsonNode, String> formatter) {
    JsonNode value = parent.path(member);
    return value.asString("").isEmpty() ? "" : formatter.apply(value);
  }

  private static String formatSeconds(JsonNode seconds) {
    return String.format(Locale.ROOT, "%.1f s", seconds.asDouble());
  }
}
