package dev.catchup.testbed.checker.recording;

import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.checker.RunSpec;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Decodes the bodies of the monitors' HTTP API. Thread-safe. */
final class ReplyParser {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private final RunSpec spec;
  private final WallClockOrigin origin;
  private final List<String> viewNames;

  /** Most findings of a reply are known, and the recording would otherwise keep each many times. */
  private final Map<Finding, Finding> knownFindings = new ConcurrentHashMap<>();

  // No records: Jackson adapts a method handle for each call of a record's constructor.

  static final class SourceJson {
    public @Nullable Long position;
    public @Nullable String time;
  }

  static final class VerdictJson {
    public @Nullable String view;
    public @Nullable Integer shard;
    public @Nullable Status status;
    public @Nullable String reason;
    public @Nullable String host;
    public @Nullable Double ageSeconds;
    public @Nullable SourceJson source;
    public @Nullable Long watermark;
    public @Nullable Long verifiedPosition;
    public @Nullable Double lagSeconds;
    public @Nullable String storageCheckedAt;
    public @Nullable List<FindingJson> findings;
  }

  static final class FindingJson {
    public @Nullable String view;
    public @Nullable Integer shard;
    public @Nullable String id;
    public @Nullable String kind;
    public @Nullable Long fromPosition;
    public @Nullable Long toPosition;
    public @Nullable Long recordCount;
    public @Nullable String firstKey;

    Finding toFinding() {
      return new Finding(
          requireNonNull(id, "id"),
          requireNonNull(kind, "kind"),
          requireNonNull(fromPosition, "from_position"),
          requireNonNull(toPosition, "to_position"),
          requireNonNull(recordCount, "record_count"),
          firstKey);
    }
  }

  ReplyParser(RunSpec spec, WallClockOrigin origin) {
    this.spec = spec;
    this.origin = origin;
    viewNames = spec.views().stream().map(RunSpec.View::name).toList();
  }

  /** Returns one element per view-shard of the run; null if the reply omitted it. */
  List<@Nullable Verdict> parseStatus(InputStream body) {
    List<@Nullable Verdict> verdicts =
        new ArrayList<>(Collections.<@Nullable Verdict>nCopies(spec.countViewShards(), null));
    Map<String, Long> times = new HashMap<>();
    forEachElement(
        body,
        "verdicts",
        VerdictJson.class,
        json -> verdicts.set(findViewShard(json.view, json.shard), convertVerdict(json, times)));
    return verdicts;
  }

  Verdict parseVerdict(InputStream body) {
    return convertVerdict(MAPPER.readValue(body, VerdictJson.class), new HashMap<>());
  }

  Map<Integer, List<Finding>> parseFindings(InputStream body) {
    Map<Integer, List<Finding>> findings = new HashMap<>();
    forEachElement(
        body,
        "findings",
        FindingJson.class,
        json ->
            findings
                .computeIfAbsent(findViewShard(json.view, json.shard), _ -> new ArrayList<>())
                .add(convertFinding(json)));
    return findings;
  }

  /** Reads the array {@code name} one element at a time, so that the collector copies none. */
  private static <T> void forEachElement(
      InputStream body, String name, Class<T> type, Consumer<T> consumer) {
    ObjectReader reader =
        MAPPER.readerFor(type).without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    boolean hasArray = false;
    try (JsonParser parser = MAPPER.createParser(body)) {
      parser.nextToken();
      for (String property = parser.nextName(); property != null; property = parser.nextName()) {
        if (parser.nextToken() == JsonToken.START_ARRAY && property.equals(name)) {
          hasArray = true;
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            T element = reader.readValue(parser);
            consumer.accept(element);
          }
        } else {
          parser.skipChildren();
        }
      }
      if (!hasArray || parser.nextToken() != null) {
        throw new IllegalArgumentException("reply is not one object with the array " + name);
      }
    }
  }

  private Finding convertFinding(FindingJson json) {
    return knownFindings.computeIfAbsent(json.toFinding(), finding -> finding);
  }

  private int findViewShard(@Nullable String view, @Nullable Integer number) {
    int viewIndex = viewNames.indexOf(requireNonNull(view, "view"));
    int shard = requireNonNull(number, "shard");
    if (viewIndex < 0 || shard < 0 || shard >= spec.shardCount()) {
      throw new IllegalArgumentException(
          "reply names a view-shard outside the run: view=" + view + ", shard=" + shard);
    }
    return viewIndex * spec.shardCount() + shard;
  }

  /** {@code times} has the instants that are converted already; those of a listing repeat. */
  private Verdict convertVerdict(VerdictJson json, Map<String, Long> times) {
    SourceJson source = json.source == null ? new SourceJson() : json.source;
    return new Verdict(
        new Verdict.Outcome(
            requireNonNull(json.status, "status"),
            json.reason,
            json.host,
            requireNonNull(json.findings, "findings").stream().map(this::convertFinding).toList()),
        convertSeconds(json.ageSeconds),
        convertPosition(source.position),
        convertInstant(source.time, times),
        convertPosition(json.watermark),
        convertPosition(json.verifiedPosition),
        convertSeconds(json.lagSeconds),
        convertInstant(json.storageCheckedAt, times));
  }

  private static long convertSeconds(@Nullable Double seconds) {
    return seconds == null ? Verdict.NONE : Math.round(seconds * 1e9);
  }

  private static long convertPosition(@Nullable Long position) {
    return position == null ? Verdict.NONE : position;
  }

  private long convertInstant(@Nullable String instant, Map<String, Long> times) {
    return instant == null
        ? Verdict.NONE
        : times.computeIfAbsent(
            instant, text -> origin.convertToMonotonic(Instant.parse(text).toEpochMilli()));
  }
}
