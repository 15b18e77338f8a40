package dev.catchup.protocol;

import com.google.common.collect.Lists;
import dev.catchup.core.finding.DetachedFindings;
import dev.catchup.core.report.ProgressUpdate;
import dev.catchup.core.report.ReportRenewal;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.core.verdict.MonitorState;
import dev.catchup.protocol.v1.CollectResponse;
import java.util.List;

/** A decoded {@link CollectResponse}. */
public record ReportResponse(
    List<ViewShardReport> reports,
    List<ProgressUpdate> updates,
    List<ReportRenewal> renewals,
    DetachedFindings detachedFindings) {
  /** {@code groupCodec} must have decoded all earlier responses of the stream. */
  public static ReportResponse decodeResponse(CollectResponse proto, GroupListCodec groupCodec) {
    return new ReportResponse(
        proto.getReportsCount() == 0
            ? List.of()
            : ReportCodec.decodeViewShardReports(proto.getReportsList(), groupCodec),
        proto.hasUpdates() ? ProgressUpdateCodec.decodeUpdates(proto.getUpdates()) : List.of(),
        List.copyOf(Lists.transform(proto.getRenewalsList(), ReportCodec::decodeRenewal)),
        FindingCodec.decodeDetached(proto.getDetachedFindings()));
  }

  /** See {@link MonitorState#recordRenewals}. */
  public boolean recordIn(MonitorState state, String agent, long requestNanos, long responseNanos) {
    state.recordReports(agent, reports, requestNanos, responseNanos);
    state.recordUpdates(agent, updates, requestNanos, responseNanos);
    state.recordDetachedFindings(agent, detachedFindings);
    return state.recordRenewals(agent, renewals, requestNanos, responseNanos);
  }
}
