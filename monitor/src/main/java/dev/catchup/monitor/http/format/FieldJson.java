package dev.catchup.monitor.http.format;

import com.google.common.collect.Iterables;
import dev.catchup.core.explain.FieldComparison;
import dev.catchup.monitor.http.support.Json;
import dev.catchup.monitor.operator.FieldReport;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Writes the property {@code fields} of an explanation or of a finding's key. */
public final class FieldJson {
  private static final int MAX_NAME_COUNT = 1_000;

  private FieldJson() {}

  public static void writeFields(JsonGenerator json, @Nullable FieldReport report) {
    if (report == null) {
      json.writeNullProperty("fields");
      return;
    }
    FieldComparison comparison = report.comparison();
    Map<String, FieldComparison.Difference> differences =
        comparison == null ? Map.of() : comparison.differencesByName();
    json.writeObjectPropertyStart("fields");
    json.writeStringProperty("message", report.describeFields());
    Json.writeObjects(
        json,
        "differing",
        Iterables.limit(differences.entrySet(), MAX_NAME_COUNT),
        field -> {
          json.writeStringProperty("name", field.getKey());
          json.writeStringProperty("difference", Json.formatEnum(field.getValue()));
        });
    Json.writeStrings(json, "declared", report.declaredNames());
    Json.writeStrings(
        json,
        "not_compared",
        comparison == null
            ? List.of()
            : Iterables.limit(comparison.uncomparedNames(), MAX_NAME_COUNT));
    Json.writeCount(
        json, "expected_row_count", comparison == null ? -1 : comparison.expectedRowCount());
    Json.writeCount(
        json, "stored_row_count", comparison == null ? -1 : comparison.storedRowCount());
    json.writeStringProperty("problem", report.problem());
    json.writeEndObject();
  }
}
