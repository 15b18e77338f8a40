package dev.catchup.core.inference;

import dev.catchup.core.source.*;
import dev.catchup.spi.*;
import java.util.*;

public final class WatermarkInference {
  static final int QUORUM = Integer.getInteger("quorum", 4);
  static final int PENALTY = Integer.getInteger("penalty", 2);
  static final int SHARE = Integer.getInteger("share", 2);
  static final boolean USE_V = !Boolean.getBoolean("nov");
  static final boolean USE_L = !Boolean.getBoolean("nol");
  record Write(long position, int round) {}
  final SourceShard source;
  final int projection;
  final Map<KeyId, Long> observed = new HashMap<>();
  final Map<KeyId, Write> writes = new HashMap<>();
  long aligned = Positions.NONE;
  long highest = Positions.NONE;
  int round;

  public WatermarkInference(SourceShard source, int projection) {
    this.source = source;
    this.projection = projection;
  }

  public void observeWrite(KeyId key, long storedPosition, long fingerprint) {
    observed.put(key, fingerprint);
  }


  static final boolean HOT = !Boolean.getBoolean("nohot");
  static final boolean CONTROL = !Boolean.getBoolean("nocontrol");
  static final boolean ORDER = !Boolean.getBoolean("noorder");
  static final boolean ALIGN = !Boolean.getBoolean("noalign");
  final List<Long> firsts = new ArrayList<>();
  long lastUpper = Long.MAX_VALUE;
  int ordered;
  long lastLower;
  Set<KeyId> previousKeys = Set.of();

  boolean isHot(long entry) {
    ChangeHistory h = source.getHistory();
    long e = entry;
    for (int i = 0; i < 4 && HOT; i++) {
      e = h.getPreviousIndex(e);
      if (e < h.getFirstIndex()) return false;
    }
    return HOT && h.getCommitNanos(entry) - h.getCommitNanos(e) < Long.getLong("hot", 4) * 1_000_000_000L;
  }

  public long inferWatermark(long previous, long verified) {
    if (aligned == Positions.NONE || !USE_L) aligned = previous;
    boolean any = false;
    for (var w : observed.entrySet()) {
      SourceVersion match = null;
      SourceVersion v = source.getLatestVersion(w.getKey(), projection);
      for (; v.position() > previous; v = source.getReplacedVersion(v.entryIndex(), projection)) {
        if (v.fingerprint() == w.getValue()) match = v;
      }
      long position = HOT && previousKeys.contains(w.getKey()) ? -2 : -1;
      if (match != null && !(v.isWritten() && v.fingerprint() == w.getValue())) {
        highest = Math.max(highest, match.position());
        if (!HOT || !previousKeys.contains(w.getKey())) {
          any = true;
          position = match.position();
          if (source.getHistory().getPreviousPosition(match.entryIndex()) <= aligned) firsts.add(position);
        }
      }
      writes.put(w.getKey(), new Write(position, round));
    }
    if (!observed.isEmpty()) previousKeys = new HashSet<>(observed.keySet());
    observed.clear();
    for (int span = 1; any && ALIGN; span *= 2) {
      int first = round - span + 1;
      Map<KeyId, Long> batch = new HashMap<>();
      writes.forEach((k, w) -> { if (w.round >= first) batch.put(k, w.position); });
      long end = align(batch);
      if (end > aligned) {
        aligned = end;
        writes.clear();
      }
      if (batch.size() >= writes.size()) break;
    }
    if (any) round++;
    if (ORDER && firsts.size() >= 16) {
      Collections.sort(firsts);
      long lower = firsts.get(firsts.size() / 4);
      ordered = lower > lastUpper ? ordered + 1 : 0;
      lastUpper = firsts.get(firsts.size() * 3 / 4);
      if (ordered >= 2) aligned = Math.max(aligned, lastLower - 1);
      lastLower = lower;
      firsts.clear();
    }
    return Math.max(Math.max(previous, aligned), USE_V ? Math.min(highest, verified) : -1);
  }

  long align(Map<KeyId, Long> batch) {
    int count = (int) batch.values().stream().filter(p -> p >= 0).count();
    if (count < QUORUM) return -2;
    int required = Math.max(QUORUM, count / SHARE);
    long last = Collections.max(batch.values());
    ChangeHistory h = source.getHistory();
    Set<KeyId> seen = new HashSet<>();
    if (CONTROL) {
      int hits = 0, n = 0, steps = 0;
      for (long e = h.findIndexAbove(aligned) - 1; e >= h.getFirstIndex() && n < 64 && steps++ < 4096; e--) {
        KeyId key = new KeyId(h.getKeyHigh(e), h.getKeyLow(e));
        Long stored = batch.get(key);
        if (stored == null ? !isHot(e) : stored >= -1) { n++; hits += stored != null ? 1 : 0; }
      }
      double theta = Math.log(2.0 / 3 * (n + 1) / (hits + 0.5));
      if (theta <= 0) return -2;
      required = Math.max(required, (int) Math.ceil(Integer.getInteger("nats", 12) / theta));
    }
    int score = 0, best = 0;
    long bestPosition = -2;
    for (long e = h.findIndexAbove(aligned); e < h.getEndIndex() && h.getPosition(e) <= last; ) {
      long p = h.getPosition(e);
      boolean partial = false;
      for (; e < h.getEndIndex() && h.getPosition(e) == p; e++) {
        KeyId key = new KeyId(h.getKeyHigh(e), h.getKeyLow(e));
        if (h.getFingerprint(e, projection) != h.getPreviousFingerprint(e, projection) && seen.add(key)) {
          Long stored = batch.get(key);
          score += stored == null ? (isHot(e) ? 0 : -PENALTY) : stored >= p ? 1 : 0;
          partial |= stored == null;
        }
      }
      if (score > best) { best = score; bestPosition = partial ? p - 1 : p; }
      if (score < 0) {
        if (best >= required) break;
        score = 0; best = 0; seen = new HashSet<>();
      }
    }
    return best >= required ? bestPosition : -2;
  }
}
