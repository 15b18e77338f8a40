package dev.catchup.testbed.checker.truth;

import dev.catchup.testbed.checker.RunSpec;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.events.Outage;
import dev.catchup.testbed.common.events.Outage.Kind;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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
  private final List<Intervals> monitorOutages;
  private final Intervals sharedCertainOutages;
  private final Intervals sharedPossibleOutages;
  private final Intervals recoveryPeriods;
  private final Map<List<Node>, CopyOutages> outagesByCopy = new ConcurrentHashMap<>();

  /** When a copy's verdict certainly could not be renewed, and when it possibly could not. */
  public record CopyOutages(Intervals certain, Intervals possible) {}

  Availability(RunSpec spec, List<Outage> outages, List<Long> leaderChangeTimes) {
    this.outages = outages;
    int monitorCount = spec.monitorUrls().size();
    monitorOutages = findOutagesByNode(Role.MONITOR, monitorCount, Kind.CUT_OFF_FROM_SOURCES);
    List<Intervals> agents =
        findOutagesByNode(Role.SOURCE_AGENT, spec.sourceAgentCount(), Kind.CUT_OFF_FROM_MONITORS);
    List<Intervals> brokers =
        findOutagesByNode(Role.SOURCE, spec.brokerCount(), Kind.CUT_OFF_FROM_MONITORS);
    Intervals noQuorum = Intervals.findOverlap(monitorOutages, monitorCount - monitorCount / 2);
    sharedCertainOutages =
        Intervals.uniteAll(
            Stream.of(
                noQuorum,
                Intervals.findOverlap(agents, agents.size()),
                Intervals.findOverlap(
                    findBrokerOutagesForClients(spec.brokerCount()), brokers.size())));
    sharedPossibleOutages =
        Intervals.uniteAll(
            Stream.of(
                noQuorum,
                Intervals.findOverlap(agents, Math.min(SOURCE_AGENTS_PER_SHARD, agents.size())),
                Intervals.findOverlap(brokers, brokers.size() - brokers.size() / 2)
                    .extend(Limits.BROKER_FAILOVER_PERIOD),
                findLeaderlessPeriods(leaderChangeTimes)));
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
          Intervals own =
              Intervals.uniteAll(
                  outages.stream()
                      .filter(outage -> nodes.contains(outage.node()))
                      .map(Availability::convertOutage));
          // The agent of a partitioned broker still reads its files, and may be reachable.
          Intervals certain =
              store.role() == Role.SOURCE
                  ? Intervals.uniteAll(
                      outages.stream()
                          .filter(
                              outage -> nodes.contains(outage.node()) && outage.kind() == Kind.DOWN)
                          .map(Availability::convertOutage))
                  : own;
          return new CopyOutages(
              certain.unite(sharedCertainOutages), own.unite(sharedPossibleOutages));
        });
  }

  /** Returns when the monitor was down or cut off from its peers. */
  public Intervals getMonitorOutages(int monitor) {
    return monitorOutages.get(monitor);
  }

  /** Returns the 30 s after each failure and each return of any node. */
  public Intervals getRecoveryPeriods() {
    return recoveryPeriods;
  }

  private List<Intervals> findOutagesByNode(Role role, int nodeCount, Kind... harmlessKinds) {
    return IntStream.range(0, nodeCount)
        .mapToObj(
            index ->
                Intervals.uniteAll(
                    outages.stream()
                        .filter(outage -> outage.node().equals(new Node(role, index)))
                        .filter(outage -> !List.of(harmlessKinds).contains(outage.kind()))
                        .map(Availability::convertOutage)))
        .toList();
  }

  private List<Intervals> findBrokerOutagesForClients(int brokerCount) {
    return findOutagesByNode(
        Role.SOURCE, brokerCount, Kind.CUT_OFF_FROM_MONITORS, Kind.CUT_OFF_FROM_SOURCES);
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

  private static Intervals convertOutage(Outage outage) {
    return Intervals.of(outage.startTime(), outage.endTime());
  }
}
