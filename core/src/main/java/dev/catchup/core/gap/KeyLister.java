package dev.catchup.core.gap;

import static java.util.Objects.requireNonNull;

import dev.catchup.core.finding.FindingKeys;
import dev.catchup.core.finding.GroupDetails;
import dev.catchup.core.finding.KeyOrigin;
import dev.catchup.core.finding.OwnedKey;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Lists the keys of each group for its finding. An unchanged group keeps its details. */
final class KeyLister {
  /** Per view-shard, besides the groups of one key. The largest groups become ranges. */
  private static final int MAX_KEY_COUNT = 4096;

  private final SharedLimit.Share share;
  private final KeyNameCache names;
  private Map<Long, GroupDetails> details = Map.of();

  KeyLister(SharedLimit limit, KeyNameCache names) {
    share = limit.new Share();
    this.names = names;
  }

  void releaseLimit() {
    share.setUsedCount(0);
  }

  /** Returns the details of {@code listed}, which are all groups with keys after {@code scan}. */
  Map<Long, GroupDetails> describeGroups(
      List<GapGroup> listed,
      GroupTable groups,
      TableScan scan,
      TrackedKeyStore rows,
      KeyOrigin origin) {
    Map<Long, GroupDetails> described = new HashMap<>();
    Map<Long, FindingKeys> changed = new HashMap<>();
    long allowance = Math.min(share.getAllowance(), MAX_KEY_COUNT);
    long usedCount = 0;
    for (GapGroup summary :
        listed.stream()
            .sorted(Comparator.comparingLong(group -> scan.getRowCount(group.id())))
            .toList()) {
      TrackedGroup group = groups.getGroup(summary.id());
      long rowCount = scan.getRowCount(group.id);
      if (group.configurationId == 0) {
        group.configurationId = origin.configurationId();
      }
      FindingKeys keys = describeKeys(group, scan.getDigest(group.id), origin);
      GroupDetails previous = details.get(group.id);
      if (rowCount > 1 && usedCount + rowCount > allowance) {
        keys = keys.dropList(summary);
      } else {
        usedCount += rowCount > 1 ? rowCount : 0;
        if (previous != null && previous.keys().digest() == keys.digest()) {
          keys = keys.withListed(previous.keys().listed());
        } else {
          keys = keys.withListed(new ArrayList<>());
          changed.put(group.id, keys);
        }
      }
      GroupDetails present = new GroupDetails(keys, group.metadata);
      described.put(group.id, present.equals(previous) ? previous : present);
    }
    if (!changed.isEmpty()) {
      rows.forEachRow(
          row ->
              Optional.ofNullable(changed.get(row.getGroupId()))
                  .ifPresent(keys -> keys.listed().add(describeKey(row))));
    }
    share.setUsedCount(usedCount);
    details = Map.copyOf(described);
    return details;
  }

  private static FindingKeys describeKeys(TrackedGroup group, long digest, KeyOrigin origin) {
    return new FindingKeys(
        origin.withConfigurationId(group.configurationId),
        List.of(),
        group.unlisted == null ? Positions.NONE : group.unlisted.getPosition(),
        group.getHolderId(),
        digest,
        group.wasWidened,
        group.isConfirmedByTimeout,
        group.hasUnverifiedKey);
  }

  private OwnedKey describeKey(TrackedKey row) {
    Gap gap = requireNonNull(row.gap());
    String name = names.findName(row.state().getKey());
    return new OwnedKey(
        new GapKey(
            row.state().getKey(),
            name == null || name.length() > OwnedKey.MAX_NAME_LENGTH ? null : name,
            gap.kind(),
            gap.position(),
            gap.heldPosition() < 0 ? Positions.NONE : gap.heldPosition(),
            gap.findCause()),
        gap.fingerprint());
  }
}
