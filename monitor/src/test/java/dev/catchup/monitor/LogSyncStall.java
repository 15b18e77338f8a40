package dev.catchup.monitor;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import dev.catchup.config.MonitorConfig;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.ratis.protocol.RaftGroupId;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Blocks or delays the syncs of one monitor's Raft log until it is closed. Ratis has no injection
 * point for that, but its log worker passes its name to a logger before each sync. That name is
 * unique if the cluster's name is.
 */
final class LogSyncStall extends TurboFilter implements AutoCloseable {
  private static final String SYNC_MESSAGE_FORMAT = "{}: flush {}";

  private final LoggerContext loggerContext = (LoggerContext) LoggerFactory.getILoggerFactory();
  private final CompletableFuture<Boolean> closeSignal = new CompletableFuture<>();
  private final String memberId;
  private final LongSupplier delayMillis;
  private volatile boolean hasBlockedSync;

  LogSyncStall(MonitorConfig node) {
    this(node, () -> Long.MAX_VALUE);
  }

  LogSyncStall(MonitorConfig node, LongSupplier delayMillis) {
    this.delayMillis = delayMillis;
    String groupId = node.dataDirectory().resolve("raft").toFile().list()[0];
    memberId = node.name() + "@" + RaftGroupId.valueOf(UUID.fromString(groupId));
    loggerContext.addTurboFilter(this);
  }

  boolean hasBlockedSync() {
    return hasBlockedSync;
  }

  @Override
  public FilterReply decide(
      Marker marker,
      Logger logger,
      Level level,
      String format,
      Object[] arguments,
      Throwable error) {
    if (SYNC_MESSAGE_FORMAT.equals(format) && arguments[0].toString().startsWith(memberId)) {
      hasBlockedSync = true;
      closeSignal
          .copy()
          .completeOnTimeout(true, delayMillis.getAsLong(), TimeUnit.MILLISECONDS)
          .join();
    }
    return FilterReply.NEUTRAL;
  }

  @Override
  public void close() {
    loggerContext.getTurboFilterList().remove(this);
    closeSignal.complete(true);
  }
}
