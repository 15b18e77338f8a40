package dev.catchup.agent.copy;

import dev.catchup.core.finding.DetachedFindings;
import dev.catchup.core.report.ProgressUpdate;
import dev.catchup.core.report.ReportRenewal;
import dev.catchup.core.report.TableBackup;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.protocol.FindingCodec;
import dev.catchup.protocol.GroupListCodec;
import dev.catchup.protocol.ProgressUpdateCodec;
import dev.catchup.protocol.ProtocolVersion;
import dev.catchup.protocol.ReportCodec;
import dev.catchup.protocol.v1.CollectResponse;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The response to one call of a monitor, while the view-shards add to it. */
public final class ReportCollection {
  /** Selects the results that share one {@link ReportRenewal}. */
  public sealed interface RenewalKey {
    /** Those that one read of a store and one read of the source head have renewed. */
    record OfRead(String view, String sourceAgent, ReadTime readTime, long headTimeMillis)
        implements RenewalKey {}

    /** The members of an idle group. The first has the oldest stamp, which holds for them all. */
    record OfGroup(long id) implements RenewalKey {}
  }

  private static final class PendingRenewal {
    final ReportRenewal renewal;
    long resultIdSum;

    PendingRenewal(ReportRenewal renewal) {
      this.renewal = renewal;
    }
  }

  private final OptionalLong sinceNanos;
  private final CollectResponse.Builder response;
  private final Map<RenewalKey, PendingRenewal> renewals = new LinkedHashMap<>();
  private final ProgressUpdateCodec updates = new ProgressUpdateCodec();
  private final GroupListCodec groupCodec;
  private long backupByteCount;

  /** Begins the first response of a call. */
  public ReportCollection(OptionalLong sinceNanos, long nowNanos) {
    this(sinceNanos, nowNanos, new GroupListCodec());
  }

  /**
   * Begins a response.
   *
   * @param sinceNanos the cursor of the last response that the monitor has recorded
   * @param groupCodec has encoded all earlier responses of the call
   */
  public ReportCollection(OptionalLong sinceNanos, long nowNanos, GroupListCodec groupCodec) {
    this.groupCodec = groupCodec;
    this.sinceNanos = sinceNanos;
    response =
        CollectResponse.newBuilder()
            .setProtocolVersion(ProtocolVersion.CURRENT)
            .setCursor(nowNanos);
  }

  public CollectResponse createResponse() {
    renewals
        .values()
        .forEach(
            pending ->
                response.addRenewals(
                    ReportCodec.encodeRenewal(
                        pending.renewal.withResultIdSum(pending.resultIdSum))));
    if (!updates.isEmpty()) {
      response.setUpdates(updates.encodeUpdates());
    }
    return response.build();
  }

  /** Returns whether the monitor may lack what was recorded at {@code nanos}. */
  public boolean isNew(long nanos) {
    return sinceNanos.isEmpty() || nanos - sinceNanos.getAsLong() >= 0;
  }

  /** Returns {@code backup} if the response has room for it, and counts it then. */
  @Nullable TableBackup admitBackup(@Nullable TableBackup backup) {
    if (backup == null || !backup.fitsAfter(backupByteCount)) {
      return null;
    }
    backupByteCount += backup.getBytes().length;
    return backup;
  }

  public void setDetachedFindings(DetachedFindings findings) {
    if (!findings.groupIds().isEmpty()) {
      response.setDetachedFindings(FindingCodec.encodeDetached(findings));
    }
  }

  /** Its backup must have passed {@link #admitBackup}. */
  public void addUpdate(ProgressUpdate update) {
    updates.addUpdate(update);
  }

  public void addReport(ViewShardReport report) {
    boolean hasBackup = admitBackup(report.backup()) != null;
    response.addReports(
        ReportCodec.encodeViewShardReport(hasBackup ? report : report.withoutBackup(), groupCodec));
  }

  /**
   * Adds {@code result} to the renewal of {@code key}; {@code factory} creates an empty one.
   *
   * @param isListed false for a member of a group that the monitor knows as such
   */
  public void addRenewal(
      RenewalKey key,
      Supplier<ReportRenewal> factory,
      ReportRenewal.Result result,
      boolean isListed) {
    PendingRenewal pending = renewals.computeIfAbsent(key, _ -> new PendingRenewal(factory.get()));
    pending.resultIdSum += result.id();
    if (isListed) {
      pending.renewal.results().add(result);
    }
  }
}
