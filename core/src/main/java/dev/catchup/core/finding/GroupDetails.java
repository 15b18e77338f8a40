package dev.catchup.core.finding;

import org.jspecify.annotations.Nullable;

/**
 * The rarely changing part of a group. A report has it only if the monitor may lack it.
 *
 * @param metadata null until the leader has sent that of the group's finding
 */
public record GroupDetails(FindingKeys keys, @Nullable FindingMetadata metadata) {
  public GroupDetails withKeys(FindingKeys newKeys) {
    return new GroupDetails(newKeys, metadata);
  }

  public GroupDetails withMetadata(FindingMetadata newMetadata) {
    return new GroupDetails(keys, newMetadata);
  }
}
