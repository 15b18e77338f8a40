package dev.catchup.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.GapStatus;
import dev.catchup.protocol.v1.AuditResultProto;
import dev.catchup.spi.KeyId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GroupListCodecTest {
  private static final ViewShard VIEW_SHARD = new ViewShard("search", 0);

  private final GroupListCodec encoder = new GroupListCodec();
  private final GroupListCodec decoder = new GroupListCodec();

  @Test
  void restoresEveryListAfterRandomChanges() {
    Random random = new Random(1);
    Map<ViewShard, List<GapGroup>> lists = new HashMap<>();
    for (int step = 0; step < 5_000; step++) {
      ViewShard viewShard = new ViewShard("search", random.nextInt(3));
      List<GapGroup> groups = new ArrayList<>(lists.getOrDefault(viewShard, List.of()));
      groups.removeIf(_ -> random.nextInt(10) == 0);
      groups.replaceAll(
          group ->
              switch (random.nextInt(12)) {
                case 0, 1, 2 -> group.withAge(random.nextInt(50_000));
                case 3 -> group.withId(random.nextLong(), 1).withStatus(GapStatus.CONFIRMED);
                case 4 -> group.withKeyName(null);
                default -> group;
              });
      for (int count = random.nextInt(3); count > 0; count--) {
        groups.add(createGap(random.nextInt(20), random.nextInt(100)));
      }
      groups.sort(Comparator.comparingLong(GapGroup::fromPosition));
      switch (random.nextInt(30)) {
        case 0 -> Collections.shuffle(groups, random);
        case 1 -> groups.clear();
        default -> {}
      }
      lists.put(viewShard, groups);

      transferGroups(viewShard, groups);
    }
  }

  @Test
  void takesAFewBytesForAGapThatHasOnlyAged() {
    List<GapGroup> groups = createGaps(24);
    int firstByteCount = transferGroups(VIEW_SHARD, groups).getSerializedSize();

    List<GapGroup> later = new ArrayList<>(groups);
    later.replaceAll(group -> group.withAge(1_000));
    later.set(3, later.get(3).withId(5, 1).withStatus(GapStatus.CONFIRMED));
    AuditResultProto proto = transferGroups(VIEW_SHARD, later);

    assertThat(proto.getGroupsCount()).isEqualTo(1);
    assertThat(proto.getSerializedSize()).isLessThan(firstByteCount / 8);
  }

  @Test
  void forgetsTheSameListsAtBothEnds() {
    List<GapGroup> groups = createGaps(1_024);
    int shardCount = GroupListCodec.MAX_GROUP_COUNT / groups.size() + 1;
    for (int shard = 0; shard < shardCount; shard++) {
      transferGroups(new ViewShard("search", shard), groups);
    }

    assertThat(transferGroups(new ViewShard("search", 1), groups).getGroupsCount()).isZero();
    assertThat(transferGroups(VIEW_SHARD, groups).getGroupsCount()).isEqualTo(groups.size());
  }

  @Test
  void refusesAReferenceToAnotherStream() {
    transferGroups(VIEW_SHARD, createGaps(1));
    AuditResultProto proto = transferGroups(VIEW_SHARD, createGaps(1));

    assertThatThrownBy(() -> new GroupListCodec().decodeGroups(VIEW_SHARD, proto))
        .hasMessage("a result refers to group 1 of an earlier result, which had 0");
  }

  private AuditResultProto transferGroups(ViewShard viewShard, List<GapGroup> groups) {
    AuditResultProto.Builder proto = AuditResultProto.newBuilder();
    encoder.encodeGroups(viewShard, groups, proto);
    assertThat(decoder.decodeGroups(viewShard, proto.build())).isEqualTo(groups);
    return proto.build();
  }

  private static List<GapGroup> createGaps(int count) {
    return LongStream.range(0, count).mapToObj(index -> createGap(index, index + 1)).toList();
  }

  private static GapGroup createGap(long position, long key) {
    return GapGroup.createForKey(
        GapGroup.NO_ID,
        GapStatus.UNCONFIRMED,
        new GapKey(new KeyId(key, key), "key-" + key, GapKind.ABSENT, position, -1),
        position - 1,
        0);
  }
}
