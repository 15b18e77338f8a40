package dev.catchup.testbed.runner.fault;

import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.scenario.Fault;
import dev.catchup.testbed.common.scenario.FaultKind;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.common.scenario.ShardSelector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The firings of a scenario's faults, with repetitions expanded and random shards drawn. */
public final class FaultSchedule {
  private final List<Firing> firings = new ArrayList<>();

  public FaultSchedule(Scenario scenario) {
    int shardCount = scenario.topology().shardCount();
    List<Integer> allShards = IntStream.range(0, shardCount).boxed().toList();
    // The complement keeps this stream independent of the load generator's.
    SplittableRandom random = new SplittableRandom(~scenario.seed());
    for (Fault fault : scenario.faults()) {
      for (int repetition = 0; repetition < fault.repeat().times(); repetition++) {
        List<Integer> shards =
            switch (fault.shards()) {
              case ShardSelector.Listed listed -> listed.shards();
              case ShardSelector.Keyword.ALL -> allShards;
              case ShardSelector.Keyword.RANDOM -> List.of(random.nextInt(shardCount));
            };
        firings.add(
            new Firing(
                firings.size() + 1,
                fault.at().plus(fault.repeat().every().multipliedBy(repetition)),
                fault,
                shards));
      }
    }
  }

  /** Returns the firings by time, and those with equal times in file order. */
  List<Firing> listFiringsByTime() {
    return firings.stream().sorted(Comparator.comparing(Firing::time)).toList();
  }

  List<Firing> listFirings(FaultKind kind) {
    return firings.stream().filter(firing -> firing.fault().kind() == kind).toList();
  }

  /** Returns the highest rate that a set_rate fault gives each affected shard. */
  public Map<Integer, Double> findChangedRates() {
    Map<Integer, Double> rates = new HashMap<>();
    for (Firing firing : listFirings(FaultKind.SET_RATE)) {
      double rate = requireNonNull(firing.fault().writesPerSecond());
      firing.shards().forEach(shard -> rates.merge(shard, rate, Math::max));
    }
    return rates;
  }
}
