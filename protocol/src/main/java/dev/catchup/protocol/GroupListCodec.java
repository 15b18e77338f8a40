package dev.catchup.protocol;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.GapGroup;
import dev.catchup.protocol.v1.AuditResultProto;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Converts the groups of the results on one stream, so that a group that has at most aged since the
 * last result takes about three bytes. Each end of the stream has one instance, and must pass it
 * the same results in the same order. Not thread-safe.
 */
public final class GroupListCodec {
  /** Both ends forget the oldest lists beyond this, such as those of dropped tables. */
  static final int MAX_GROUP_COUNT = 1 << 18;

  private static final int NEW_GROUP = 0;

  private final SequencedMap<ViewShard, List<GapGroup>> lastGroups = new LinkedHashMap<>();
  private int groupCount;

  void encodeGroups(ViewShard viewShard, List<GapGroup> groups, AuditResultProto.Builder proto) {
    List<GapGroup> previous = lastGroups.getOrDefault(viewShard, List.of());
    int index = 0;
    for (GapGroup group : groups) {
      // Both lists are ordered by position. Any other order only costs bytes.
      while (index < previous.size() && previous.get(index).fromPosition() < group.fromPosition()) {
        index++;
      }
      GapGroup known = index < previous.size() ? previous.get(index) : null;
      if (known != null && known.withAge(group.ageMillis()).equals(group)) {
        proto
            .addGroupReferences(++index)
            .addAgeChangesMillis(group.ageMillis() - known.ageMillis());
      } else {
        proto.addGroupReferences(NEW_GROUP).addGroups(ReportCodec.encodeGapGroup(group));
        if (known != null && known.firstKey().id().equals(group.firstKey().id())) {
          index++; // Further groups may have the same position.
        }
      }
    }
    if (proto.getAgeChangesMillisCount() == 0) {
      proto.clearGroupReferences();
    }
    recordGroups(viewShard, groups);
  }

  /** An unchanged group is the same object as before, so a flood leaves little garbage to copy. */
  List<GapGroup> decodeGroups(ViewShard viewShard, AuditResultProto proto) {
    // Unlike the result of a stream, an empty copy is shared.
    List<GapGroup> groups =
        List.copyOf(
            proto.getGroupReferencesCount() == 0
                ? Lists.transform(proto.getGroupsList(), ReportCodec::decodeGapGroup)
                : resolveReferences(lastGroups.getOrDefault(viewShard, List.of()), proto));
    recordGroups(viewShard, groups);
    return groups;
  }

  private static List<GapGroup> resolveReferences(List<GapGroup> previous, AuditResultProto proto) {
    List<GapGroup> groups = new ArrayList<>(proto.getGroupReferencesCount());
    int newCount = 0;
    for (int index = 0; index < proto.getGroupReferencesCount(); index++) {
      int reference = proto.getGroupReferences(index);
      if (reference == NEW_GROUP) {
        groups.add(ReportCodec.decodeGapGroup(proto.getGroups(newCount++)));
        continue;
      }
      Preconditions.checkArgument(
          reference > 0 && reference <= previous.size(),
          "a result refers to group %s of an earlier result, which had %s",
          reference,
          previous.size());
      GapGroup known = previous.get(reference - 1);
      groups.add(known.withAge(known.ageMillis() + proto.getAgeChangesMillis(index - newCount)));
    }
    return groups;
  }

  private void recordGroups(ViewShard viewShard, List<GapGroup> groups) {
    List<GapGroup> previous =
        groups.isEmpty() ? lastGroups.remove(viewShard) : lastGroups.putLast(viewShard, groups);
    groupCount += groups.size() - (previous == null ? 0 : previous.size());
    while (groupCount > MAX_GROUP_COUNT) {
      groupCount -= lastGroups.pollFirstEntry().getValue().size();
    }
  }
}
