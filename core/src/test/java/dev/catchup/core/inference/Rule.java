package dev.catchup.core.inference;

import dev.catchup.core.inference.Pipeline.Disturbance;
import dev.catchup.core.source.*;
import dev.catchup.spi.KeyId;
import java.util.*;
import java.util.stream.*;

/** The candidate rules, and a program that compares them. */
interface Rule {
  void observeWrite(KeyId key, long storedPosition, long fingerprint);

  long inferWatermark(long previous, long verified);

  static Rule create(SourceShard s) {
    return switch (System.getProperty("rule")) {
      case "content", "first", "count", "count8" -> new Simple(s, System.getProperty("rule"));
      default -> {
        WatermarkInference inference = new WatermarkInference(s, 0);
        yield new Rule() {
          public void observeWrite(KeyId key, long position, long fingerprint) {
            inference.observeWrite(key, position, fingerprint);
          }

          public long inferWatermark(long previous, long verified) {
            return inference.inferWatermark(previous, verified);
          }
        };
      }
    };
  }

  final class Simple implements Rule {
    final SourceShard s;
    final String name;
    final Map<KeyId, Long> round = new HashMap<>();
    final Map<KeyId, Long> accounted = new HashMap<>();
    final Map<KeyId, Long> last = new HashMap<>();
    final Map<KeyId, Long> votes = new HashMap<>();
    long start = Long.MIN_VALUE;

    Simple(SourceShard s, String name) {
      this.s = s;
      this.name = name;
    }

    public void observeWrite(KeyId key, long position, long fingerprint) {
      round.put(key, fingerprint);
    }

    public long inferWatermark(long previous, long verified) {
      start = start == Long.MIN_VALUE ? previous : start;
      long result = name.equals("content") ? Math.max(previous, verified) : previous;
      for (var write : round.entrySet()) {
        KeyId key = write.getKey();
        long base = name.startsWith("count") ? accounted.getOrDefault(key, start) : previous;
        long first = -1;
        long match = -1;
        SourceVersion v = s.getLatestVersion(key, 0);
        for (; v.position() > base; v = s.getReplacedVersion(v.entryIndex(), 0)) {
          first = v.position();
          match = v.fingerprint() == write.getValue() ? first : match;
        }
        boolean isRepeated = write.getValue().equals(last.put(key, write.getValue()));
        if (match < 0 || (name.startsWith("count") ? isRepeated : v.fingerprint() == write.getValue())) {
          continue;
        }
        accounted.put(key, first);
        if (name.equals("count8")) {
          votes.put(key, first);
        } else {
          result = Math.max(result, name.equals("content") ? match : first);
        }
      }
      round.clear();
      votes.values().removeIf(position -> position <= previous);
      if (votes.size() >= 8) {
        result = votes.values().stream().sorted().toList().get(votes.size() - 8);
      }
      return result;
    }
  }

  static void main(String[] args) {
    int seeds = Integer.parseInt(args[0]);
    boolean verbose = args.length > 1;
    int runs = 0, ahead = 0, wrong = 0, liveRuns = 0, slow = 0, frozen = 0;
    for (Workload w : Workload.values()) {
      for (boolean current : new boolean[] {false, true}) {
        StringBuilder line = new StringBuilder(String.format("%-18s%-5s late:", w, current ? "cur" : "own"));
        for (Disturbance d : Disturbance.values()) {
          int[] r = IntStream.range(0, seeds).parallel().map(seed -> new InferenceModel(w, current, d, seed * 7919L + d.ordinal()).measureFalseLateness()).toArray();
          runs += seeds;
          ahead += Arrays.stream(r).filter(x -> x > 0).count();
          wrong += Arrays.stream(r).filter(x -> x >= 45).count();
          line.append(String.format("%4d", Arrays.stream(r).max().getAsInt()));
        }
        line.append(" | delay:");
        for (int c = 0; c < 10; c++) {
          Disturbance d = c < 7 ? Disturbance.values()[c] : c == 7 ? Disturbance.RESTARTS : Disturbance.NONE;
          InferenceModel.Loss loss = InferenceModel.Loss.values()[Math.max(0, c - 6)];
          int[] r = IntStream.range(0, seeds).parallel().map(seed -> new InferenceModel(w, current, d, new Random(seed).nextLong()).measureDelay(loss)).toArray();
          liveRuns += seeds;
          slow += Arrays.stream(r).filter(x -> x > 14 && x < 1000).count();
          frozen += Arrays.stream(r).filter(x -> x > 1000).count();
          int max = Arrays.stream(r).max().getAsInt();
          line.append(max > 1000 ? String.format("  F%d", Arrays.stream(r).filter(x -> x > 1000).count()) : String.format("%4d", max));
        }
        if (verbose) System.out.println(line);
      }
    }
    System.out.printf("%s: lag runs %d, ahead %d, false findings %d; loss runs %d, over 14 s %d, frozen %d%n", System.getProperty("rule"), runs, ahead, wrong, liveRuns, slow, frozen);
  }
}
