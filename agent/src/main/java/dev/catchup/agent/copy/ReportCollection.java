package dev.catchup.agent.copy;

import dev.catchup.core.report.ReportRenewal;
import dev.catchup.core.report.TableBackup;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.protocol.ProtocolVersion;
import dev.catchup.protocol.ReportCodec;
import dev.catchup.protocol.v1.CollectResponse;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** The response to one call of a monitor, while the view-shards add to it. */
public final class ReportCollection {
  /** The results that one read of a store and one read of the source head have renewed. */
  record RenewalKey(String view, String sourceAgent, ReadTime readTime, long headTimeMillis) {}

  private final OptionalLong sinceNanos;
  private final CollectResponse.Builder response;
  private final Map<RenewalKey, ReportRenewal> renewals = new LinkedHashMap<>();
  private long backupByteCount;

  /**
   * Begins a response.
   *
   * @param sinceNanos the cursor of the last response that the monitor has recorded
   */
  public ReportCollection(OptionalLong sinceNanos, long nowNanos) {
    this.sinceNanos = sinceNanos;
    response =
        CollectResponse.newBuilder()
            .setProtocolVersion(ProtocolVersion.CURRENT)
            .setCursor(nowNanos);
  }

  public CollectResponse createResponse() {
    renewals.values().forEach(renewal -> response.addRenewals(ReportCodec.encodeRenewal(renewal)));
    return response.build();
  }

  /** Returns whether the monitor may lack what was recorded at {@code nanos}. */
  boolean isNew(long nanos) {
    return sinceNanos.isEmpty() || nanos - sinceNanos.getAsLong() >= 0;
  }

  void addReport(ViewShardReport report) {
    TableBackup backup = report.backup();
    boolean hasBackup = backup != null && backup.fitsAfter(backupByteCount);
    backupByteCount += backup != null && hasBackup ? backup.getBytes().length : 0;
    response.addReports(
        ReportCodec.encodeViewShardReport(hasBackup ? report : report.withoutBackup()));
  }

  /** Adds {@code result} to the renewal of {@code key}; {@code factory} creates an empty one. */
  void addRenewal(RenewalKey key, Supplier<ReportRenewal> factory, ReportRenewal.Result result) {
    renewals.computeIfAbsent(key, _ -> factory.get()).results().add(result);
  }
}
