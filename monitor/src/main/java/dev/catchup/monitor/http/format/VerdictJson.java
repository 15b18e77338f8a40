package dev.catchup.monitor.http.format;

import dev.catchup.core.inventory.Throttle;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.report.ScrubScope;
import dev.catchup.core.verdict.LateEntries;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.monitor.http.support.Json;
import dev.catchup.monitor.http.support.JsonFragment;
import dev.catchup.monitor.http.support.JsonFragment.Name;
import dev.catchup.spi.ScrubCoverage;
import dev.catchup.spi.ShardId;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.SerializableString;
import tools.jackson.core.io.SerializedString;

/** Writes the properties of verdicts. */
public final class VerdictJson {

  private static final SerializableString EMPTY_LISTS =
      new SerializedString(
          ",\"findings\":[],\"unconfirmed_gaps\":[],\"overdue_records\":[],\"undecidable_keys\":[]");

  private static final Name FINDINGS = new Name("findings");
  private static final Name UNCONFIRMED_GAPS = new Name("unconfirmed_gaps");
  private static final Name OVERDUE_RECORDS = new Name("overdue_records");
  private static final Name UNDECIDABLE_KEYS = new Name("undecidable_keys");

  private VerdictJson() {}

  public static void writeVerdict(JsonGenerator json, Verdict verdict) {
    VerdictScalars.writeScalars(json, verdict);
    if (verdict.throttle() != null) {
      json.writeObjectPropertyStart("throttle");
      writeThrottle(json, verdict.throttle());
      json.writeEndObject();
    }
    if (verdict.measurement() != null) {
      writeScrubScope(json, verdict.measurement().scrubScope());
    }
    if (verdict.findings().isEmpty() && verdict.otherGroups().isEmpty()) {
      json.writeRaw(EMPTY_LISTS);
      return;
    }
    new JsonFragment()
        .addName(FINDINGS)
        .addObjects(verdict.findings(), FindingJson::addFinding)
        .addName(UNCONFIRMED_GAPS)
        .addObjects(verdict.unconfirmedGaps(), FindingJson::addGap)
        .writeTo(json);
    writeLateEntries(json, verdict.lateEntries());
    new JsonFragment()
        .addName(OVERDUE_RECORDS)
        .addObjects(verdict.listGroups(GapStatus.OVERDUE), FindingJson::addGap)
        .addName(UNDECIDABLE_KEYS)
        .addObjects(verdict.listGroups(GapStatus.UNDECIDABLE), FindingJson::addGap)
        .writeTo(json);
  }

  /** Writes a verdict as the property {@code verdict}. */
  public static void writeNestedVerdict(JsonGenerator json, Verdict verdict) {
    json.writeObjectPropertyStart("verdict");
    writeVerdict(json, verdict);
    json.writeEndObject();
  }

  public static void writeThrottle(JsonGenerator json, Throttle throttle) {
    json.writeStringProperty(
        "view", throttle.view().equals(Throttle.ALL_VIEWS) ? null : throttle.view());
    json.writeStringProperty("mode", throttle.isPause() ? "paused" : "slowed");
    Json.writeSeconds(
        json, "round_interval_seconds", throttle.isPause() ? -1 : throttle.roundIntervalMillis());
    json.writeStringProperty("note", throttle.note());
    Json.writeTime(json, "set_at", throttle.setAtMillis());
    Json.writeTime(
        json,
        "expires_at",
        throttle.expiresAtMillis() == Throttle.NO_EXPIRY ? -1 : throttle.expiresAtMillis());
  }

  public static void writeTable(JsonGenerator json, @Nullable ShardId shard) {
    json.writeStringProperty(
        "table", shard != null && shard.hasNamedTable() ? shard.table() : null);
  }

  public static void writeViewShard(JsonGenerator json, ViewShard viewShard) {
    json.writeStringProperty("view", viewShard.view());
    writeTable(json, viewShard.shard());
    json.writeNumberProperty("shard", viewShard.shard().number());
  }

  private static void writeLateEntries(JsonGenerator json, @Nullable LateEntries entries) {
    if (entries != null) {
      json.writeObjectPropertyStart("late_entries");
      Json.writeCount(json, "count", entries.count());
      Json.writeSeconds(json, "max_seconds", entries.count() == 0 ? -1 : entries.maxMillis());
      Json.writeSeconds(json, "period_seconds", entries.periodMillis());
      json.writeEndObject();
    }
  }

  private static void writeScrubScope(JsonGenerator json, ScrubScope scope) {
    ScrubCoverage coverage = scope.coverage();
    writeCheck(json, "pages_checked", coverage.pages());
    writeCheck(json, "indexes_checked", coverage.indexes());
    if (!coverage.detail().isEmpty()) {
      json.writeStringProperty("unchecked_detail", coverage.detail());
    }
    if (scope.sourcePeriodMillis() > 0) {
      Json.writeSeconds(json, "source_scrub_period_seconds", scope.sourcePeriodMillis());
      long timeMillis = scope.sourceTimeMillis();
      Json.writeTime(json, "source_scrubbed_at", timeMillis > 0 ? timeMillis : -1);
    }
  }

  private static void writeCheck(JsonGenerator json, String name, ScrubCoverage.Check check) {
    if (check != ScrubCoverage.Check.UNSTATED) {
      json.writeBooleanProperty(name, check == ScrubCoverage.Check.CHECKED);
    }
  }
}
