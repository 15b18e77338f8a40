package dev.catchup.protocol;

import dev.catchup.core.report.ScrubScope;
import dev.catchup.protocol.v1.ScrubScopeProto;
import dev.catchup.spi.ScrubCoverage;
import dev.catchup.spi.ScrubCoverage.Check;

/** Converts a {@link ScrubScope} to and from its protobuf message. */
public final class ScrubScopeCodec {
  private ScrubScopeCodec() {}

  public static ScrubScopeProto encodeScope(ScrubScope scope) {
    ScrubCoverage coverage = scope.coverage();
    ScrubScopeProto.Builder proto =
        ScrubScopeProto.newBuilder()
            .setDetail(coverage.detail())
            .setSourcePeriodMillis(scope.sourcePeriodMillis())
            .setSourceTimeMillis(scope.sourceTimeMillis());
    if (coverage.pages() != Check.UNSTATED) {
      proto.setArePagesChecked(coverage.pages() == Check.CHECKED);
    }
    if (coverage.indexes() != Check.UNSTATED) {
      proto.setAreIndexesChecked(coverage.indexes() == Check.CHECKED);
    }
    return proto.build();
  }

  public static ScrubScope decodeScope(ScrubScopeProto proto) {
    return new ScrubScope(
        new ScrubCoverage(
            decodeCheck(proto.hasArePagesChecked(), proto.getArePagesChecked()),
            decodeCheck(proto.hasAreIndexesChecked(), proto.getAreIndexesChecked()),
            proto.getDetail()),
        proto.getSourcePeriodMillis(),
        proto.getSourceTimeMillis());
  }

  private static Check decodeCheck(boolean isStated, boolean isChecked) {
    return !isStated ? Check.UNSTATED : isChecked ? Check.CHECKED : Check.UNCHECKED;
  }
}
