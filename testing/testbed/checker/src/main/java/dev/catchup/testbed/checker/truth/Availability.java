package dev.catchup.testbed.checker.truth;

import dev.catchup.testbed.checker.RunSpec;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.events.Outage;
import dev.catchup.testbed.common.events.Outage.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * When a copy could not be audited. The checker does not know a shard's leader or its two source
 * agents, so it separates the times when auditing was certainly impossible, which oblige the
 * auditor to say UNKNOWN, from those when it may have been, which stop P2's clock. Thread-safe.
 */
public final class Availability {
  private static final int SOURCE_AGENTS_PER_SHARD = 2;

  private final List<Outage> outages;
  private final List<Outage> certainOutages;
  private final List<Intervals> certainMonitorOutages;
  private final List<Intervals> monitorOutages;
  private final Intervals sharedCertainOutages;
  private final Intervals sharedPossibleOutages;
  private final Intervals recoveryPeriods;
  private final Intervals startupPeriods;
  private final Map<List<Node>, CopyOutages> outagesByCopy = new ConcurrentHashMap<>();

  /** When a copy's verdict certainly could not be renewed, and when it possibly could not. */
  public record CopyOutages(Intervals certain, Intervals possible) {}

  /**
   * {@code certainOutages} is {@code outages} without the times at which a node may have been up.
   */
  Availability(
      RunSpec spec,
      List<Outage> outages,
      List<Outage> certainOutages,
      List<Long> leaderChangeTimes) {
    this.outages = outages;
    this.certainOutages = certainOutages;
    int monitorCount = spec.monitorUrls().size();
    monitorOutages =
        findOutagesByNode(outages, Role.MONITOR, monitorCount, Kind.CUT_OFF_FROM_SOURCES);
    certainMonitorOutages =
        findOutagesByNode(certainOutages, Role.MONITOR, monitorCount, Kind.CUT_OFF_FROM_SOURCES);
    List<Intervals> agents = findSourceAgentOutages(outages, spec);
    List<Intervals> brokers =
        findOutagesByNode(outages, Role.SOURCE, spec.brokerCount(), Kind.CUT_OFF_FROM_MONITORS);
    int quorumLossCount = monitorCount - monitorCount / 2;
    sharedCertainOutages =
        Intervals.uniteAll(
            Stream.of(
                Intervals.findOverlap(certainMonitorOutages, quorumLossCount),
                Intervals.findOverlap(findSourceAgentOutages(certainOutages, spec), agents.size()),
                Intervals.findOverlap(
                    findBrokerOutagesForClients(spec.brokerCount()), brokers.size())));
    sharedPossibleOutages =
        Intervals.uniteAll(
            Stream.of(
                Intervals.findOverlap(monitorOutages, quorumLossCount),
                Intervals.findOverlap(
                    uniteByZone(agents, spec), Math.min(SOURCE_AGENTS_PER_SHARD, agents.size())),
                Intervals.findOverlap(brokers, brokers.size() - brokers.size() / 2)
                    .extend(Limits.BROKER_FAILOVER_PERIOD),
                findLeaderlessPeriods(leaderChangeTimes)));
    startupPeriods =
        Intervals.uniteAll(
            outages.stream()
                .filter(outage -> outage.kind() == Kind.DOWN)
                .map(
                    outage ->
                        Intervals.of(outage.endTime(), outage.endTime() + Limits.STARTUP_PERIOD)));
    recoveryPeriods =
        Intervals.uniteAll(
            outages.stream()
                .flatMap(outage -> Stream.of(outage.startTime(), outage.endTime()))
                .map(time -> Intervals.of(time, time + Limits.RECOVERY_PERIOD)));
  }

  public CopyOutages getCopyOutages(Node store, Node agent) {
    return outagesByCopy.computeIfAbsent(
        List.of(store, agent),
        nodes -> {
          Intervals own = uniteOutages(outages, outage -> nodes.contains(outage.node()));
          // The agent of a partitioned broker still reads its files, and may be reachable.
          Intervals certain =
              uniteOutages(
                  certainOutages,
                  outage ->
                      nodes.contains(outage.node())
                          && (store.role() != Role.SOURCE || outage.kind().stopsProcess()));
          return new CopyOutages(
              certain.unite(sharedCertainOutages), own.unite(sharedPossibleOutages));
        });
  }

  /** Returns when the monitor was certainly down or cut off from its peers. */
  public Intervals getCertainMonitorOutages(int monitor) {
    return certainMonitorOutages.get(monitor);
  }

  /** Returns when the monitor was possibly down or cut off from its peers. */
  public Intervals getMonitorOutages(int monitor) {
    return monitorOutages.get(monitor);
  }

  /** Returns when a killed or paused node may still have been starting. */
  public Intervals getStartupPeriods() {
    return startupPeriods;
  }

  /** Returns the 30 s after each failure and each return of any node. */
  public Intervals getRecoveryPeriods() {
    return recoveryPeriods;
  }

  private static List<Intervals> findSourceAgentOutages(List<Outage> outages, RunSpec spec) {
    return findOutagesByNode(
        outages, Role.SOURCE_AGENT, spec.sourceAgentCount(), Kind.CUT_OFF_FROM_MONITORS);
  }

  /** The agents of a shard are in different zones, unless there is only one. */
  private static List<Intervals> uniteByZone(List<Intervals> agents, RunSpec spec) {
    List<Integer> zones = spec.sourceAgentZones();
    if (zones == null || Set.copyOf(zones).size() < SOURCE_AGENTS_PER_SHARD) {
      return agents;
    }
    Map<Integer, Intervals> outagesByZone = new HashMap<>();
    for (int index = 0; index < agents.size(); index++) {
      outagesByZone.merge(zones.get(index), agents.get(index), Intervals::unite);
    }
    return List.copyOf(outagesByZone.values());
  }

  private static List<Intervals> findOutagesByNode(
      List<Outage> outages, Role role, int nodeCount, Kind... harmlessKinds) {
    return IntStream.range(0, nodeCount)
        .mapToObj(
            index ->
                uniteOutages(
                    outages,
                    outage ->
                        outage.node().equals(new Node(role, index))
                            && !List.of(harmlessKinds).contains(outage.kind())))
        .toList();
  }

  private List<Intervals> findBrokerOutagesForClients(int brokerCount) {
    return findOutagesByNode(
        certainOutages,
        Role.SOURCE,
        brokerCount,
        Kind.CUT_OFF_FROM_MONITORS,
        Kind.CUT_OFF_FROM_SOURCES);
  }

  private Intervals findLeaderlessPeriods(List<Long> leaderChangeTimes) {
    return Intervals.uniteAll(
        Stream.concat(
            leaderChangeTimes.stream()
                .map(time -> Intervals.of(time, time + Limits.LEADER_CHANGE_PERIOD)),
            outages.stream()
                .filter(outage -> outage.node().role() == Role.SOURCE)
                .filter(outage -> outage.kind() != Kind.CUT_OFF_FROM_MONITORS)
                .map(Outage::startTime)
                .map(time -> Intervals.of(time, time + Limits.BROKER_FAILOVER_PERIOD))));
  }

  private static Intervals uniteOutages(List<Outage> outages, Predicate<Outage> filter) {
    return Intervals.uniteAll(
        outages.stream()
            .filter(filter)
            .map(outage -> Intervals.of(outage.startTime(), outage.endTime())));
  }
}
