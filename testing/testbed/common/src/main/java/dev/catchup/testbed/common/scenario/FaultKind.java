package dev.catchup.testbed.common.scenario;

import java.util.List;
import java.util.stream.Stream;

/**
 * The fault kinds, with their required and optional fields; docs/development/testbed.md gives the
 * effects.
 */
public enum FaultKind {
  SKIP_ENTRY("view shard", "count pick"),
  SKIP_DELETE("view shard", "count pick"),
  SKIP_KEY("view shard", "count pick"),
  CRASH_AFTER_CURSOR("view shard", "count pick duration"),
  DELETE_RECORD("view shard", "count pick"),
  CORRUPT_RECORD("view shard", "count pick"),
  INSERT_UNEXPECTED_RECORD("view shard", "count pick"),
  DUPLICATE_RECORD("view shard", "count pick"),
  FLIP_STORED_BIT("shard", "view target count pick"),
  RESTORE_OLD_SNAPSHOT("view shard age", ""),
  REWIND_WATERMARK("view shard", "count pick"),
  ADVANCE_WATERMARK("view shard", "count pick"),
  DELAY_APPLY("view shard delay", "duration"),
  STALL_WORKER("view shard duration", "count pick"),
  REPAIR("", "view shard count pick target"),
  SET_RATE("writes_per_second", "shard count duration"),
  SOURCE_FAILOVER("", "shard view count pick"),
  MOVE_SHARD("view shard target", ""),
  KILL("target", "duration"),
  PAUSE("target", "duration cpu_fraction"),
  PARTITION("target", "duration from"),
  WIPE_DISK("target", "duration"),
  RESTORE_OLD_DISK("target age", "duration"),
  SKEW_CLOCK("target offset", "duration");

  private final String requiredFields;
  private final String optionalFields;

  FaultKind(String requiredFields, String optionalFields) {
    this.requiredFields = requiredFields;
    this.optionalFields = optionalFields;
  }

  List<String> getRequiredFields() {
    return splitFields(requiredFields);
  }

  List<String> getAllowedFields() {
    return splitFields("at kind repeat " + requiredFields + " " + optionalFields);
  }

  private static List<String> splitFields(String fields) {
    return Stream.of(fields.split(" ", -1)).filter(field -> !field.isEmpty()).toList();
  }
}
