package dev.catchup.core.audit;

import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;

/**
 * Which versions of a view are unknown because the log was trimmed. Any content matches them.
 *
 * @param isLogTrimmed the log was trimmed before the source agent read it
 * @param trimmedPosition it had lost the entries below this when the projection was built
 */
record AuditScope(boolean isLogTrimmed, long trimmedPosition) {
  static AuditScope create(SourceShard source, ViewPolicy policy) {
    return new AuditScope(
        source.getFirstPosition() > 0,
        policy.isScopeRetained() ? source.getTrimmedPosition(policy.projection()) : 0);
  }

  boolean isTrimmed(SourceVersion version) {
    return version.isWritten()
        ? version.isUndecodable() && version.position() < trimmedPosition
        : isLogTrimmed;
  }
}
