package dev.catchup.testbed.checker.truth;

import dev.catchup.testbed.checker.RunSpec;
import dev.catchup.testbed.common.events.Outage;
import dev.catchup.testbed.common.events.RunEvent;
import dev.catchup.testbed.common.events.RunEvent.OutageEnded;
import dev.catchup.testbed.common.events.RunEvent.OutageStarted;
import dev.catchup.testbed.common.events.RunEvent.OwnerAssigned;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The runner's events, indexed for the checks. Immutable. */
public final class FaultLog {
  private final Map<Class<?>, List<RunEvent>> eventsByType;
  private final Map<ViewShard, List<OwnerAssigned>> owners;
  private final Availability availability;
  private final long loadStartTime;
  private final long maxSkewNanos;

  private record ViewShard(String view, int shard) {}

  public FaultLog(RunSpec spec, List<RunEvent> events) {
    eventsByType =
        events.stream()
            .sorted(Comparator.comparingLong(RunEvent::time))
            .collect(Collectors.groupingBy(Object::getClass));
    owners =
        getEvents(OwnerAssigned.class).stream()
            .collect(Collectors.groupingBy(event -> new ViewShard(event.view(), event.shard())));
    availability =
        new Availability(
            spec,
            listOutages(
                event -> new Outage(event.node(), event.kind(), event.time(), event.endTime())),
            listOutages(
                event ->
                    new Outage(
                        event.node(),
                        event.kind(),
                        event.certainStartTime(),
                        event.certainEndTime())),
            getEvents(RunEvent.LeaderChanged.class).stream().map(RunEvent::time).toList());
    loadStartTime =
        getEvents(RunEvent.LoadStarted.class).stream()
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("events lack LoadStarted"))
            .time();
    maxSkewNanos =
        getEvents(RunEvent.ClockSkewed.class).stream()
            .mapToLong(event -> TimeUnit.MILLISECONDS.toNanos(Math.abs(event.offsetMillis())))
            .max()
            .orElse(0);
  }

  /** Returns the events of one type, oldest first. */
  public <T extends RunEvent> List<T> getEvents(Class<T> type) {
    return eventsByType.getOrDefault(type, List.of()).stream().map(type::cast).toList();
  }

  /** Returns the successive owners of a view-shard; at least one. */
  public List<OwnerAssigned> getOwners(String view, int shard) {
    List<OwnerAssigned> result = owners.get(new ViewShard(view, shard));
    if (result == null) {
      throw new IllegalArgumentException(
          "events lack OwnerAssigned: view=" + view + ", shard=" + shard);
    }
    return result;
  }

  public Availability getAvailability() {
    return availability;
  }

  public long getLoadStartTime() {
    return loadStartTime;
  }

  /** Returns the largest error of any node's wall clock during the run. */
  public long getMaxSkewNanos() {
    return maxSkewNanos;
  }

  private List<Outage> listOutages(Function<RunEvent.ExternalOutage, Outage> converter) {
    return Stream.concat(
            pairOutages().stream(),
            getEvents(RunEvent.ExternalOutage.class).stream().map(converter))
        .toList();
  }

  private List<Outage> pairOutages() {
    List<OutageEnded> unpairedEnds = new ArrayList<>(getEvents(OutageEnded.class));
    List<Outage> outages = new ArrayList<>();
    for (OutageStarted start : getEvents(OutageStarted.class)) {
      List<OutageEnded> ends =
          unpairedEnds.stream()
              .filter(end -> end.node().equals(start.node()) && end.kind() == start.kind())
              .filter(end -> end.time() >= start.time())
              .toList();
      long endTime = ends.isEmpty() ? Limits.NEVER : ends.getFirst().time();
      ends.stream().findFirst().ifPresent(unpairedEnds::remove);
      outages.add(new Outage(start.node(), start.kind(), start.time(), endTime));
    }
    return outages;
  }
}
