package dev.catchup.agent.copy;

import dev.catchup.core.finding.FindingOffer;
import dev.catchup.core.finding.RetainedFinding;
import dev.catchup.core.report.TableBackup;
import dev.catchup.spi.ShardId;
import java.util.List;

/** The view-shards of a copy agent, as {@link ReportEndpoint} needs them. Thread-safe. */
public interface ReportSource {
  ReportSignal getReportSignal();

  void addReports(ReportCollection collection);

  void restoreBackup(String view, ShardId shard, TableBackup backup);

  void acceptOffer(String view, ShardId shard, FindingOffer offer);

  /** See {@link dev.catchup.core.finding.FindingKeeper#keepFindings}. */
  void keepFindings(List<RetainedFinding> findings);

  /** See {@link dev.catchup.core.finding.FindingKeeper#releaseFindings}. */
  void releaseFindings(List<Long> groupIds);
}
