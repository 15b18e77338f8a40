package dev.catchup.monitor.http.format;

import dev.catchup.core.finding.Annotation;
import dev.catchup.core.finding.ClosedFinding;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.report.Cause;
import dev.catchup.core.report.GapGroup;
import dev.catchup.monitor.http.support.Json;
import dev.catchup.monitor.http.support.JsonFragment;
import dev.catchup.monitor.http.support.JsonFragment.Name;
import dev.catchup.monitor.operator.FindingEntry;
import dev.catchup.monitor.operator.KeyExporter;
import dev.catchup.protocol.JoinCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Writes the properties of findings, of gaps and of their keys. */
public final class FindingJson {
  /** A finding counts as growing for this long after its record count rose. */
  private static final long GROWTH_WINDOW_MILLIS = 60_000;

  private static final Name ID = new Name("id");
  private static final Name KIND = new Name("kind");
  private static final Name FROM_POSITION = new Name("from_position");
  private static final Name TO_POSITION = new Name("to_position");
  private static final Name RECORD_COUNT = new Name("record_count");
  private static final Name FIRST_KEY = new Name("first_key");
  private static final Name FOUND_POSITION = new Name("found_position");
  private static final Name HISTORY_ID = new Name("history_id");
  private static final Name FIRST_SEEN = new Name("first_seen");
  private static final Name AGE_SECONDS = new Name("age_seconds");
  private static final Name CAUSE = new Name("cause");
  private static final Name TABLE = new Name("table");
  private static final Name KEY = new Name("key");
  private static final Name CHANGE = new Name("change");
  private static final Name STATE = new Name("state");
  private static final Name RESOLUTION = new Name("resolution");
  private static final Name CLOSED_AT = new Name("closed_at");
  private static final Name GREW_AT = new Name("grew_at");
  private static final Name GROWING = new Name("growing");
  private static final Name CONFIRMED_BY_TIMEOUT = new Name("confirmed_by_timeout");
  private static final Name ACKNOWLEDGEMENT = new Name("acknowledgement");
  private static final Name NOTE = new Name("note");
  private static final Name NOTES = new Name("notes");
  private static final Name TIME = new Name("time");
  private static final Name AUTHOR = new Name("author");
  private static final Name TEXT = new Name("text");

  private FindingJson() {}

  public static String formatId(Finding finding) {
    return "f-" + finding.id();
  }

  public static void writeEntry(JsonGenerator json, FindingEntry entry) {
    ClosedFinding closure = entry.closure();
    Annotation annotation = entry.annotation();
    JsonFragment fragment = new JsonFragment();
    VerdictScalars.addShard(fragment, entry.finding().viewShard().shard());
    addFinding(fragment, entry.finding());
    fragment.addName(STATE).addString(closure == null ? "open" : "closed");
    fragment
        .addName(RESOLUTION)
        .addString(closure == null ? null : Json.formatEnum(closure.resolution()));
    fragment.addName(CLOSED_AT).addTime(closure == null ? -1 : closure.closedAtMillis());
    fragment.addName(GREW_AT).addTime(annotation.grewAtMillis());
    boolean isGrowing =
        closure == null
            && annotation.grewAtMillis() >= 0
            && System.currentTimeMillis() - annotation.grewAtMillis() < GROWTH_WINDOW_MILLIS;
    fragment.addName(GROWING).addLiteral(Boolean.toString(isGrowing));
    fragment
        .addName(CONFIRMED_BY_TIMEOUT)
        .addLiteral(Boolean.toString(entry.finding().keys().isConfirmedByTimeout()));
    addNotes(fragment, annotation.notes());
    json.writeStringProperty("view", entry.finding().viewShard().view());
    fragment.writeTo(json);
  }

  public static void writeKey(JsonGenerator json, KeyExporter.Row row) {
    VerdictJson.writeViewShard(json, row.viewShard());
    json.writeStringProperty("key", row.findKeyText().orElse(null));
    json.writeStringProperty("key_hex", row.findKeyHex().orElse(null));
    json.writeStringProperty("kind", Json.formatEnum(row.getKind()));
    Json.writePosition(json, "expected_position", row.gap().getExpectedPosition());
    Json.writePosition(json, "found_position", row.gap().getFoundPosition());
    json.writeStringProperty("finding_id", row.finding() == null ? null : formatId(row.finding()));
    writeCause(json, row.gap().hasCause() ? JoinCodec.decodeCause(row.gap().getCause()) : null);
  }

  /** Writes nothing without a {@code cause}, which only a joined view has. */
  public static void writeCause(JsonGenerator json, @Nullable Cause cause) {
    if (cause != null) {
      addCause(new JsonFragment(), cause).writeTo(json);
    }
  }

  static void addFinding(JsonFragment fragment, Finding finding) {
    fragment.addName(ID).addString(formatId(finding));
    addGroup(fragment, finding.group());
    fragment.addName(FOUND_POSITION).addPosition(finding.group().firstKey().foundPosition());
    fragment.addName(HISTORY_ID).addString(finding.historyId());
    fragment.addName(FIRST_SEEN).addTime(finding.firstSeenMillis());
  }

  static void addGap(JsonFragment fragment, GapGroup group) {
    addGroup(fragment, group);
    fragment.addName(AGE_SECONDS).addSeconds(group.ageMillis());
  }

  private static void addGroup(JsonFragment fragment, GapGroup group) {
    fragment.addName(KIND).addString(Json.formatEnum(group.kind()));
    fragment.addName(FROM_POSITION).addPosition(group.fromPosition());
    fragment.addName(TO_POSITION).addPosition(group.toPosition());
    fragment.addName(RECORD_COUNT).addCount(group.recordCount());
    Cause cause = group.findCause();
    if (cause != null) {
      addCause(fragment, cause);
    }
    fragment.addName(FIRST_KEY).addString(group.firstKey().name());
  }

  private static JsonFragment addCause(JsonFragment fragment, Cause cause) {
    fragment.addName(CAUSE).beginObject();
    fragment.addName(TABLE).addString(cause.table());
    fragment.addName(KEY).addString(cause.key());
    return fragment.addName(CHANGE).addString(Json.formatEnum(cause.change())).endObject();
  }

  private static void addNotes(JsonFragment fragment, List<Annotation.Note> notes) {
    fragment.addName(ACKNOWLEDGEMENT);
    if (notes.isEmpty()) {
      fragment.addNull();
    } else {
      fragment.beginObject().addName(NOTE).addString(notes.getLast().text());
      fragment.addName(TIME).addTime(notes.getLast().timeMillis()).endObject();
    }
    fragment.addName(NOTES).addObjects(notes, FindingJson::addNote);
  }

  private static void addNote(JsonFragment fragment, Annotation.Note note) {
    fragment.addName(TIME).addTime(note.timeMillis());
    fragment.addName(AUTHOR).addString(note.author().isEmpty() ? null : note.author());
    fragment.addName(TEXT).addString(note.text());
  }
}
