package dev.catchup.testbed.checker.rules;

import dev.catchup.testbed.checker.Violation;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Counts all violations and keeps a few examples of each rule. Thread-safe. */
final class ViolationLog {
  private static final int MAX_EXAMPLES_PER_RULE = 5;

  private final Map<Rule, List<Violation>> examples = new EnumMap<>(Rule.class);
  private final Map<Rule, Long> counts = new EnumMap<>(Rule.class);

  /** The contents of a log, as another machine can receive them. */
  record Snapshot(Map<Rule, List<Violation>> examples, Map<Rule, Long> counts) {}

  synchronized Snapshot takeSnapshot() {
    return new Snapshot(Map.copyOf(examples), Map.copyOf(counts));
  }

  /** Adds the violations of other view-shards. */
  synchronized void addSnapshot(Snapshot snapshot) {
    snapshot.counts().forEach((rule, count) -> counts.merge(rule, count, Long::sum));
    snapshot
        .examples()
        .forEach(
            (rule, added) -> {
              List<Violation> kept = examples.computeIfAbsent(rule, _ -> new ArrayList<>());
              kept.addAll(added.stream().limit(MAX_EXAMPLES_PER_RULE - kept.size()).toList());
            });
  }

  synchronized void addViolation(Rule rule, String view, int shard, Supplier<String> message) {
    counts.merge(rule, 1L, Long::sum);
    List<Violation> kept = examples.computeIfAbsent(rule, _ -> new ArrayList<>());
    if (kept.size() < MAX_EXAMPLES_PER_RULE
        && kept.stream().noneMatch(other -> other.shard() == shard && other.view().equals(view))) {
      kept.add(new Violation(rule.getCheck(), rule.getName(), view, shard, message.get()));
    }
  }

  synchronized List<Violation> getExamples() {
    return examples.values().stream().flatMap(List::stream).toList();
  }

  synchronized Map<String, Long> getCounts() {
    Map<String, Long> result = new TreeMap<>();
    counts.forEach((rule, count) -> result.put(rule.getCheck() + "/" + rule.getName(), count));
    return result;
  }
}
