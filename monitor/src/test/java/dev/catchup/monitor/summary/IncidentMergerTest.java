package dev.catchup.monitor.summary;

import static dev.catchup.monitor.state.IncidentHistory.NO_END;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.catchup.monitor.state.IncidentHistory;
import dev.catchup.protocol.v1.IncidentHistoryProto;
import dev.catchup.protocol.v1.IncidentProto;
import dev.catchup.protocol.v1.IncidentUpdateProto;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Samples are merged into a history, as a leader does it. */
class IncidentMergerTest {
  private static final long MINUTE = Duration.ofMinutes(1).toMillis();
  private static final long START = Instant.parse("2027-01-07T00:00:00Z").toEpochMilli();

  private final IncidentHistory history = new IncidentHistory();

  @Test
  void keepsThePeakOfAnOutageThatShrinks() {
    recordSample(START, createOutage(START, "a"));
    recordSample(START + MINUTE, createOutage(START, "a", "b", "c"));
    recordSample(START + 2 * MINUTE, createOutage(START + MINUTE, "c"));
    recordSample(START + 3 * MINUTE);

    assertThat(listIncidents())
        .extracting(
            IncidentProto::getOnsetMillis,
            IncidentProto::getEndMillis,
            IncidentProto::getHostsList,
            IncidentProto::getViewShardCount)
        .containsExactly(tuple(START, START + 3 * MINUTE, List.of("a", "b", "c"), 3));
  }

  @Test
  void endsARecentLossBesideAnOldOneOfTheSameView() {
    long later = START + 60 * MINUTE;
    recordSample(later, createLoss(START, "search"), createLoss(later, "search"));
    recordSample(later + MINUTE, createLoss(START, "search"));

    assertThat(listIncidents())
        .extracting(IncidentProto::getOnsetMillis, IncidentProto::getEndMillis)
        .containsExactly(tuple(START, NO_END), tuple(later, later + MINUTE));
  }

  @Test
  void recordsAProblemThatComesAndGoesOnce() {
    for (long time = START; time < START + 60 * MINUTE; time += MINUTE) {
      recordSample(time, createOutage(time, "a"));
      recordSample(time + 5_000);
    }
    assertThat(listIncidents()).hasSize(1);

    recordSample(START + 65 * MINUTE, createOutage(START + 65 * MINUTE, "a"));
    assertThat(listIncidents()).hasSize(2);
  }

  /** The bug web-r7-2. */
  @Test
  void recordsSuccessiveOutagesOfOtherCopiesSeparately() {
    recordSample(START, createOutage(START, "a"));
    recordSample(START + 15_000);
    recordSample(START + 40_000, createOutage(START + 40_000, "b"));
    recordSample(START + 55_000);
    IncidentProto otherView =
        createOutage(START + 80_000, "a").toBuilder().setViews(0, "listing").build();
    recordSample(START + 80_000, otherView);
    recordSample(START + 95_000);

    assertThat(listIncidents())
        .extracting(incident -> incident.getEndMillis() - incident.getOnsetMillis())
        .containsExactly(15_000L, 15_000L, 15_000L);
  }

  @Test
  void mergesTwoIncidentsThatALaterOneConnects() {
    recordSample(START, createLoss(START, "search"), createLoss(START, "listing"));
    recordSample(START + 5_000, createLoss(START, "search"));
    assertThat(listIncidents()).hasSize(2);

    recordSample(START + MINUTE, createLoss(START, "listing", "search"));
    assertThat(listIncidents())
        .extracting(IncidentProto::getViewsList, IncidentProto::getEndMillis)
        .containsExactly(tuple(List.of("listing", "search"), NO_END));
  }

  @Test
  void writesOnlyHeartbeatsWhileNothingChanges() {
    recordSample(START, createOutage(START, "a"));

    assertThat(recordSample(START + 5_000, createOutage(START - 200, "a"))).isEmpty();
    assertThat(recordSample(START + 30_000, createOutage(START + 200, "a")))
        .extracting(IncidentUpdateProto::getIncidentsCount)
        .containsExactly(0);
  }

  @Test
  void keepsEndedIncidentsWhileTheLeadersClockIsAYearAhead() {
    long steppedMillis = START + Duration.ofDays(365).toMillis();
    recordSample(START, createOutage(START, "a"), createLoss(START, "search"));
    recordSample(START + MINUTE, createLoss(START, "search"));

    recordSample(steppedMillis, createLoss(START, "search"));
    recordSample(steppedMillis + MINUTE, createLoss(START, "search"));

    assertThat(listIncidents()).hasSize(2);
    assertThat(history.createSnapshot().getStartMillis()).isEqualTo(START);
  }

  @Test
  void boundsEachEntryAndTheHistory() {
    String[] hosts =
        IntStream.range(0, 5_000).mapToObj(index -> "h".repeat(60) + index).toArray(String[]::new);
    IncidentProto[] outages =
        LongStream.range(0, 40)
            .mapToObj(index -> createOutage(START + 3 * index * MINUTE, hosts))
            .toArray(IncidentProto[]::new);

    assertThat(recordSample(START + 120 * MINUTE, outages))
        .allMatch(update -> update.getSerializedSize() < 2 << 20);
    assertThat(listIncidents()).hasSize(40);
    recordSample(START + 121 * MINUTE);

    assertThat(history.createSnapshot().getSerializedSize()).isBetween(7 << 20, 8 << 20);
    assertThat(history.createSnapshot().getStartMillis()).isGreaterThan(START + 121 * MINUTE);
  }

  @Test
  void dropsAnOngoingIncidentThatTheLeaderHasSkipped() {
    recordSample(START, createOutage(START, "a"));

    IncidentMerger.planUpdates(
            new IncidentSample(
                IncidentHistoryProto.getDefaultInstance(),
                START + MINUTE,
                List.of(createOutage(START, "a"))))
        .forEach(history::applyUpdate);

    assertThat(listIncidents()).hasSize(1);
  }

  /** Also checks that a query lists what the leader records. */
  private List<IncidentUpdateProto> recordSample(long timeMillis, IncidentProto... incidents) {
    IncidentSample sample =
        new IncidentSample(history.createSnapshot(), timeMillis, List.of(incidents));
    List<IncidentUpdateProto> updates = IncidentMerger.planUpdates(sample);
    updates.forEach(history::applyUpdate);
    assertThat(IncidentMerger.listIncidents(sample).stream().map(IncidentProto::getEndMillis))
        .containsAll(listIncidents().stream().map(IncidentProto::getEndMillis).toList());
    return updates;
  }

  private List<IncidentProto> listIncidents() {
    return history.createSnapshot().getIncidentsList();
  }

  private static IncidentProto createOutage(long onsetMillis, String... hosts) {
    return createLoss(onsetMillis, "search").toBuilder()
        .setStatus("UNKNOWN")
        .setReason("COPY_UNREACHABLE")
        .addAllHosts(List.of(hosts))
        .setViewShardCount(hosts.length)
        .build();
  }

  private static IncidentProto createLoss(long onsetMillis, String... views) {
    return IncidentProto.newBuilder()
        .setStatus("MISSING")
        .setOnsetMillis(onsetMillis)
        .setLastOnsetMillis(onsetMillis)
        .addAllViews(List.of(views))
        .build();
  }
}
