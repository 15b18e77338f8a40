package dev.catchup.monitor.state;

import com.google.common.collect.Sets;
import dev.catchup.protocol.v1.IncidentHistoryProto;
import dev.catchup.protocol.v1.IncidentProto;
import dev.catchup.protocol.v1.IncidentUpdateProto;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * The replicated summaries of incidents, from which no verdict is derived. Thread-safe. See
 * journal/incident-history.md.
 */
public final class IncidentHistory {
  /** The value of {@code end_millis} while an incident lasts. */
  public static final long NO_END = 0;

  /**
   * Of the encoded ended incidents. Beyond it, the earliest to end are dropped. They have no limit
   * of age, with which a wrong clock would delete them all.
   */
  static final long MAX_BYTE_COUNT = 8 << 20;

  /** Samples are taken 5 s apart or more, and a replay applies them at once. */
  private static final Duration MIN_LIVE_INTERVAL = Duration.ofSeconds(2);

  private final SortedMap<Long, IncidentProto> incidentsById = new TreeMap<>();
  private final Set<Long> ongoingIds = new HashSet<>();
  private final NavigableSet<IncidentProto> endedIncidents =
      new TreeSet<>(
          Comparator.comparingLong(IncidentProto::getEndMillis)
              .thenComparingLong(IncidentProto::getId));
  private long endedByteCount;
  private long sampleTimeMillis;
  private long startMillis;
  private long revision;

  /** When this monitor applied the last sample; not replicated. */
  private OptionalLong appliedNanos = OptionalLong.empty();

  /** Whether it has applied that sample as it was taken, and not in a replay. */
  private boolean isLive;

  private final LongSupplier nanoClock;

  public IncidentHistory() {
    this(System::nanoTime);
  }

  IncidentHistory(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Returns whether a sample was taken within {@code period}, whatever the wall clocks say. */
  public synchronized boolean hasSampleWithin(Duration period) {
    return isLive && nanoClock.getAsLong() - appliedNanos.orElseThrow() <= period.toNanos();
  }

  /** Returns a number that rises by one with each update or restore; not replicated. */
  public synchronized long getRevision() {
    return revision;
  }

  /** Lists the incidents in the order of their IDs. */
  public synchronized IncidentHistoryProto createSnapshot() {
    return IncidentHistoryProto.newBuilder()
        .addAllIncidents(incidentsById.values())
        .setSampleTimeMillis(sampleTimeMillis)
        .setStartMillis(startMillis)
        .build();
  }

  public synchronized void applyUpdate(IncidentUpdateProto update) {
    revision++;
    update.getIncidentsList().forEach(this::putIncident);
    if (update.getSampleTimeMillis() > 0) {
      update.getMergedIdsList().forEach(this::removeIncident);
      // A leader that ran an earlier release has skipped updates, and would never end these.
      Sets.difference(ongoingIds, Set.copyOf(update.getOngoingIdsList()))
          .immutableCopy()
          .forEach(this::removeIncident);
      if (sampleTimeMillis == 0) {
        startMillis = Math.max(startMillis, update.getSampleTimeMillis());
      }
      sampleTimeMillis = update.getSampleTimeMillis();
      long nowNanos = nanoClock.getAsLong();
      isLive =
          appliedNanos.isPresent()
              && nowNanos - appliedNanos.getAsLong() >= MIN_LIVE_INTERVAL.toNanos();
      appliedNanos = OptionalLong.of(nowNanos);
    }
    while (endedByteCount > MAX_BYTE_COUNT) {
      startMillis = Math.max(startMillis, endedIncidents.first().getEndMillis() + 1);
      removeIncident(endedIncidents.first().getId());
    }
  }

  synchronized void restoreSnapshot(IncidentHistoryProto snapshot) {
    revision++;
    List.copyOf(incidentsById.keySet()).forEach(this::removeIncident);
    snapshot.getIncidentsList().forEach(this::putIncident);
    sampleTimeMillis = snapshot.getSampleTimeMillis();
    startMillis = snapshot.getStartMillis();
    appliedNanos = OptionalLong.empty();
    isLive = false;
  }

  private void putIncident(IncidentProto incident) {
    removeIncident(incident.getId());
    incidentsById.put(incident.getId(), incident);
    if (incident.getEndMillis() == NO_END) {
      ongoingIds.add(incident.getId());
    } else {
      endedIncidents.add(incident);
      endedByteCount += incident.getSerializedSize();
    }
  }

  private void removeIncident(long id) {
    IncidentProto incident = incidentsById.remove(id);
    if (incident != null && !ongoingIds.remove(id)) {
      endedIncidents.remove(incident);
      endedByteCount -= incident.getSerializedSize();
    }
  }
}
