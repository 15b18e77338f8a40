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
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Decodes the bodies of the monitors' HTTP API. Thread-safe. */
final class ReplyParser {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private final RunSpec spec;
  private final WallClockOrigin origin;
  private final List<String> viewNames;

  record StatusJson(List<VerdictJson> verdicts) {}

  record SourceJson(@Nullable Long position, @Nullable String time) {}

  record VerdictJson(
      String view,
      int shard,
      Status status,
      @Nullable String reason,
      @Nullable String host,
      @Nullable Double ageSeconds,
      @Nullable SourceJson source,
      @Nullable Long watermark,
      @Nullable Long verifiedPosition,
      @Nullable Double lagSeconds,
      @Nullable String storageCheckedAt,
      List<FindingJson> findings) {}

  record FindingsJson(List<FindingJson> findings) {}

  /** Not a record: Jackson adapts a method handle for each call of a record's constructor. */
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
    for (VerdictJson json : MAPPER.readValue(body, StatusJson.class).verdicts()) {
      verdicts.set(findViewShard(json.view(), json.shard()), convertVerdict(json));
    }
    return verdicts;
  }

  Verdict parseVerdict(InputStream body) {
    return convertVerdict(MAPPER.readValue(body, VerdictJson.class));
  }

  Map<Integer, List<Finding>> parseFindings(InputStream body) {
    Map<Integer, List<Finding>> findings = new HashMap<>();
    for (FindingJson json : MAPPER.readValue(body, FindingsJson.class).findings()) {
      int viewShard =
          findViewShard(requireNonNull(json.view, "view"), requireNonNull(json.shard, "shard"));
      findings.computeIfAbsent(viewShard, _ -> new ArrayList<>()).add(json.toFinding());
    }
    return findings;
  }

  private int findViewShard(String view, int shard) {
    int viewIndex = viewNames.indexOf(view);
    if (viewIndex < 0 || shard < 0 || shard >= spec.shardCount()) {
      throw new IllegalArgumentException(
          "reply names a view-shard outside the run: view=" + view + ", shard=" + shard);
    }
    return viewIndex * spec.shardCount() + shard;
  }

  private Verdict convertVerdict(VerdictJson json) {
    SourceJson source = json.source() == null ? new SourceJson(null, null) : json.source();
    return new Verdict(
        new Verdict.Outcome(
            json.status(),
            json.reason(),
            json.host(),
            json.findings().stream().map(FindingJson::toFinding).toList()),
        convertSeconds(json.ageSeconds()),
        convertPosition(source.position()),
        convertInstant(source.time()),
        convertPosition(json.watermark()),
        convertPosition(json.verifiedPosition()),
        convertSeconds(json.lagSeconds()),
        convertInstant(json.storageCheckedAt()));
  }

  private static long convertSeconds(@Nullable Double seconds) {
    return seconds == null ? Verdict.NONE : Math.round(seconds * 1e9);
  }

  private static long convertPosition(@Nullable Long position) {
    return position == null ? Verdict.NONE : position;
  }

  private long convertInstant(@Nullable String instant) {
    return instant == null
        ? Verdict.NONE
        : origin.convertToMonotonic(Instant.parse(instant).toEpochMilli());
  }
}
