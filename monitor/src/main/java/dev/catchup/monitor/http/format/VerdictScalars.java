package dev.catchup.monitor.http.format;

import dev.catchup.core.inventory.Assignment;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.ScrubScope;
import dev.catchup.core.verdict.Measurement;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.monitor.http.support.Json;
import dev.catchup.monitor.http.support.JsonFragment;
import dev.catchup.monitor.http.support.JsonFragment.Name;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Writes the properties of a verdict that are no lists or rare objects, and so most of a listing.
 */
final class VerdictScalars {
  private static final Name TABLE = new Name("table");
  private static final Name SHARD = new Name("shard");
  private static final Name HOST = new Name("host");
  private static final Name STATUS = new Name("status");
  private static final Name REASON = new Name("reason");
  private static final Name REASON_DETAIL = new Name("reason_detail");
  private static final Name REASON_AGE_SECONDS = new Name("reason_age_seconds");
  private static final Name THROTTLE = new Name("throttle");
  private static final Name EVIDENCE_CURRENT = new Name("evidence_current");
  private static final Name SOURCE = new Name("source");
  private static final Name HISTORY_ID = new Name("history_id");
  private static final Name POSITION = new Name("position");
  private static final Name TIME = new Name("time");
  private static final Name AGENT = new Name("agent");
  private static final Name AGE_SECONDS = new Name("age_seconds");
  private static final Name WATERMARK = new Name("watermark");
  private static final Name VERIFIED_POSITION = new Name("verified_position");
  private static final Name LAG_SECONDS = new Name("lag_seconds");
  private static final Name LAG_ENTRIES = new Name("lag_entries");
  private static final Name APPLIER_LAG_SECONDS = new Name("applier_lag_seconds");
  private static final Name SCOPE_FROM_POSITION = new Name("scope_from_position");
  private static final Name STORAGE_CHECKED_AT = new Name("storage_checked_at");
  private static final Name STORAGE_CHECKED_AGE_SECONDS = new Name("storage_checked_age_seconds");

  private static final Measurement NO_MEASUREMENT =
      new Measurement(
          -1,
          "",
          "",
          Positions.NONE,
          -1,
          Positions.NONE,
          Positions.NONE,
          Progress.Lag.UNKNOWN,
          -1,
          -1,
          -1,
          0,
          ScrubScope.UNSTATED);

  private VerdictScalars() {}

  static void writeScalars(JsonGenerator json, Verdict verdict) {
    Problem problem = verdict.problem();
    JsonFragment fragment = new JsonFragment();
    addShard(fragment, verdict.viewShard().shard());
    fragment
        .addName(HOST)
        .addString(verdict.owner().equals(Assignment.NO_OWNER) ? null : verdict.owner());
    fragment.addName(STATUS).addString(verdict.status().name());
    fragment.addName(REASON).addString(problem == null ? null : Json.formatEnum(problem.reason()));
    if (problem != null) {
      fragment.addName(REASON_DETAIL).addString(problem.detail());
      fragment.addName(REASON_AGE_SECONDS).addSeconds(verdict.problemAgeMillis());
    }
    if (verdict.throttle() == null) {
      fragment.addName(THROTTLE).addNull();
    }
    fragment.addName(EVIDENCE_CURRENT).addLiteral(Boolean.toString(verdict.hasCurrentEvidence()));
    addSource(fragment, verdict.measurement());
    addFigures(fragment, Objects.requireNonNullElse(verdict.measurement(), NO_MEASUREMENT));
    json.writeStringProperty("view", verdict.viewShard().view());
    fragment.writeTo(json);
  }

  static void addShard(JsonFragment fragment, ShardId shard) {
    fragment.addName(TABLE).addString(shard.hasNamedTable() ? shard.table() : null);
    fragment.addName(SHARD).addCount(shard.number());
  }

  private static void addSource(JsonFragment fragment, @Nullable Measurement measurement) {
    fragment.addName(SOURCE);
    if (measurement == null) {
      fragment.addNull();
      return;
    }
    fragment.beginObject().addName(HISTORY_ID).addString(measurement.historyId());
    fragment.addName(POSITION).addPosition(measurement.head());
    fragment.addName(TIME).addTime(measurement.headTimeMillis());
    fragment.addName(AGENT).addString(measurement.sourceAgent()).endObject();
  }

  private static void addFigures(JsonFragment fragment, Measurement measurement) {
    fragment.addName(AGE_SECONDS).addSeconds(measurement.ageMillis());
    fragment.addName(WATERMARK).addPosition(measurement.watermark());
    fragment.addName(VERIFIED_POSITION).addPosition(measurement.verifiedPosition());
    fragment.addName(LAG_SECONDS).addSeconds(measurement.lagMillis());
    fragment.addName(LAG_ENTRIES).addCount(measurement.lagEntryCount());
    fragment.addName(APPLIER_LAG_SECONDS).addSeconds(measurement.lag().applierMillis());
    if (measurement.firstPosition() > 0) {
      fragment.addName(SCOPE_FROM_POSITION).addPosition(measurement.firstPosition());
    }
    fragment.addName(STORAGE_CHECKED_AT).addTime(measurement.storageCheckedTimeMillis());
    fragment.addName(STORAGE_CHECKED_AGE_SECONDS).addSeconds(measurement.storageCheckedAgeMillis());
  }
}
