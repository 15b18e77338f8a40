package dev.catchup.core.verdict;

import static dev.catchup.core.verdict.MonitorFixture.OWNER;
import static dev.catchup.core.verdict.MonitorFixture.buildResult;
import static dev.catchup.core.verdict.MonitorFixture.createGap;
import static dev.catchup.core.verdict.MonitorFixture.createGroup;
import static dev.catchup.core.verdict.MonitorFixture.createReport;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.command.Batch;
import dev.catchup.core.command.Command;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.FindingOffer;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.Adoption;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader's work in a flood follows what changes, and delays no other view (scale-r7-3). */
class FloodPlanningTest {
  private static final int SHARD_COUNT = 400;
  private static final int GAP_COUNT = 10;
  private static final ViewShard LONE = new ViewShard("replica", 0);

  @Test
  void repeatsAnOfferOnlyOnceItMayBeLost() {
    MonitorFixture monitor = new MonitorFixture();
    monitor.commitResult(buildResult(1, 1, createGap(1, 41)));
    endResponse(monitor, 0);
    FindingOffer offer = monitor.takeOffer();

    for (int count = 0; count < 20; count++) {
      endResponse(monitor, 50);
      monitor.commitBatches();
      assertThat(monitor.takeOffer()).isNull();
    }
    endResponse(monitor, 1_000);

    assertThat(monitor.takeOffer()).isNotNull().isEqualTo(offer);
  }

  @Test
  void offersAtOnceToAnotherTableAndAfterAnotherLeadersOffer() {
    MonitorFixture monitor = new MonitorFixture();
    monitor.commitResult(buildResult(1, 1, createGap(1, 41)));
    monitor.takeOffer();

    monitor.commitResult(buildResult(2, 1));
    assertThat(monitor.takeOffer().findings()).hasSize(1);

    monitor.commitResult(buildResult(2, 2).withAdoption(new Adoption(77, 2, 0)));
    assertThat(monitor.takeOffer().findings()).hasSize(1);
  }

  @Test
  void comparesNoFindingWhileOnlyUnconfirmedGapsChange() {
    MonitorFixture monitor = new MonitorFixture();
    monitor.commitResult(buildResult(1, 1, createGap(1, 41), createGroup(0, 50, 50, false, 3_000)));

    endResponse(monitor, 0);
    monitor.commitBatches();

    monitor.recordResult(buildResult(1, 2, createGap(1, 41), createGroup(0, 50, 50, false, 4_000)));

    assertThat(monitor.state.hasPendingChanges()).isFalse();
    assertThat(monitor.getVerdict().unconfirmedGaps())
        .extracting(GapGroup::ageMillis)
        .containsExactly(4_000L);
  }

  @Test
  void comparesOnlyTheGroupsThatHaveChanged() {
    GapSummary earlier =
        buildResult(1, 1, createGap(1, 10), createGap(2, 20), createGap(3, 30)).build().gaps();

    assertThat(
            buildResult(1, 2, createGap(1, 10), createGap(4, 25), createGap(3, 30))
                .build()
                .gaps()
                .findChangedGroups(earlier))
        .containsOnly(2L, 4L);
    assertThat(
            buildResult(1, 2, createGap(3, 30))
                .withSuccessorIds(Map.of(1L, List.of(3L)))
                .build()
                .gaps()
                .findChangedGroups(earlier))
        .isNull();
  }

  /** Results overtake the batches, of which some are lost. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void reachesTheLastResultWhateverItHasSkipped(int seed) {
    Random random = new Random(seed);
    MonitorFixture monitor = new MonitorFixture();
    SortedMap<Long, GapGroup> groups = new TreeMap<>();
    for (int round = 1; round <= 500; round++) {
      long position = 10L * random.nextInt(90);
      GapGroup present = groups.remove(position);
      if (present == null || random.nextBoolean()) {
        long id = present == null ? round : present.id();
        groups.put(position, createGroup(id, position, position + random.nextInt(9), true, 0));
      }
      Optional<Batch> batch = monitor.planBatch();
      monitor.recordResult(buildResult(1, round, groups.values().toArray(GapGroup[]::new)));
      endResponse(monitor, 50);
      batch
          .filter(_ -> random.nextInt(4) > 0)
          .ifPresent(planned -> monitor.state.applyBatch(planned, monitor.nowNanos));

      if (random.nextInt(10) == 0) {
        monitor.commitBatches();
        assertThat(monitor.state.listOpenFindings())
            .extracting(Finding::group)
            .containsExactlyInAnyOrderElementsOf(groups.values());
      }
    }
  }

  @Test
  void commitsALoneFindingInTheFirstBatchOfAFlood() {
    MonitorFixture monitor = createFloodedMonitor();
    monitor.recordReport(OWNER, createReport(LONE, buildResult(1, 1, createGap(-1, 7)).build(), 0));

    assertThat(monitor.planBatch().orElseThrow().commands())
        .filteredOn(Command.PutFinding.class::isInstance)
        .extracting(command -> ((Command.PutFinding) command).finding().viewShard())
        .containsOnlyOnce(LONE);
  }

  @Test
  void closesFourTimesAsManyFindingsInABatchAsItOpens() {
    MonitorFixture monitor = createFloodedMonitor();
    assertThat(monitor.commitBatches()).isGreaterThanOrEqualTo(4);

    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      monitor.recordReport(
          OWNER, createReport(new ViewShard("search", shard), buildResult(1, 2).build(), 0));
    }

    assertThat(monitor.planBatch().orElseThrow().commands())
        .filteredOn(Command.CloseFinding.class::isInstance)
        .hasSizeGreaterThan(3_900);
  }

  @Test
  void listsTheFindingsOfOneViewWithoutVisitingThoseOfAnother() {
    MonitorFixture monitor = createFloodedMonitor();
    monitor.recordReport(OWNER, createReport(LONE, buildResult(1, 1, createGap(-1, 7)).build(), 0));
    monitor.commitBatches();
    List<ViewShard> tested = new ArrayList<>();

    assertThat(monitor.state.listOpenFindings(each -> tested.add(each) && each.equals(LONE)))
        .extracting(Finding::viewShard)
        .containsExactly(LONE);
    assertThat(tested).hasSize(SHARD_COUNT + 1);
  }

  /** Returns a leader that has yet to commit the findings of every shard of one view. */
  private static MonitorFixture createFloodedMonitor() {
    Map<ViewShard, String> owners = new HashMap<>(Map.of(LONE, OWNER));
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      owners.put(new ViewShard("search", shard), OWNER);
    }
    MonitorFixture monitor = new MonitorFixture(owners);
    monitor.commitBatches();
    owners.keySet().forEach(each -> monitor.applyCommand(new Command.FinishRebuild(each)));
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      long firstId = 1 + (long) shard * GAP_COUNT;
      GapGroup[] gaps =
          LongStream.range(0, GAP_COUNT)
              .mapToObj(index -> createGap(firstId + index, 10 + 10 * index))
              .toArray(GapGroup[]::new);
      monitor.recordReport(
          OWNER, createReport(new ViewShard("search", shard), buildResult(1, 1, gaps).build(), 0));
    }
    return monitor;
  }

  private static void endResponse(MonitorFixture monitor, long delayMillis) {
    monitor.advanceMillis(delayMillis);
    monitor.state.recordRenewals(OWNER, List.of(), monitor.nowNanos, monitor.nowNanos);
  }
}
