package dev.catchup.benchmarks;

import dev.catchup.agent.copy.ReportCollection;
import dev.catchup.agent.copy.ReportSignal;
import dev.catchup.agent.copy.ReportSource;
import dev.catchup.core.finding.FindingOffer;
import dev.catchup.core.finding.RetainedFinding;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.TableBackup;
import dev.catchup.spi.ShardId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** Stands in for the stores of a copy agent. Its idle view-shards form one group per view. */
final class StandInCopyAgent implements ReportSource {
  private final Map<ViewShard, StandInViewShard> viewShards = new LinkedHashMap<>();
  private final ReportSignal signal = new ReportSignal();

  synchronized void addViewShard(ViewShard viewShard) {
    viewShards.put(viewShard, new StandInViewShard(viewShard));
  }

  synchronized void removeViewShard(ViewShard viewShard) {
    viewShards.remove(viewShard);
  }

  /** Gives {@code percent} of the view-shards a new result in every second. */
  synchronized void setActivePercent(int percent) {
    viewShards
        .values()
        .forEach(each -> each.setActive(ThreadLocalRandom.current().nextInt(100) < percent));
  }

  synchronized void confirmGap(ViewShard viewShard) {
    Objects.requireNonNull(viewShards.get(viewShard)).confirmGap();
    signal.signalChange();
  }

  @Override
  public ReportSignal getReportSignal() {
    return signal;
  }

  @Override
  public synchronized void addReports(ReportCollection collection) {
    long nowNanos = System.nanoTime();
    viewShards.values().forEach(each -> each.addReport(collection, nowNanos));
  }

  @Override
  public void restoreBackup(String view, ShardId shard, TableBackup backup) {}

  @Override
  public void keepFindings(List<RetainedFinding> findings) {}

  @Override
  public void releaseFindings(List<Long> groupIds) {}

  @Override
  public synchronized void acceptOffer(String view, ShardId shard, FindingOffer offer) {
    Optional.ofNullable(viewShards.get(new ViewShard(view, shard)))
        .ifPresent(offered -> offered.acceptOffer(offer));
  }
}
