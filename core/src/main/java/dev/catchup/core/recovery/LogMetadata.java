package dev.catchup.core.recovery;

/**
 * What a monitor stores beside its log.
 *
 * @param logId random, and equal on the replicas of one log; {@link #NO_ID} until a leader sets it
 * @param announcedPosition the highest position that a leader has announced to the monitors,
 *     because too few witnesses responded
 */
public record LogMetadata(long logId, LogPosition announcedPosition) {
  public static final long NO_ID = 0;
  public static final LogMetadata NONE = new LogMetadata(NO_ID, LogPosition.EMPTY);

  public LogMetadata merge(LogMetadata update) {
    return new LogMetadata(
        update.logId == NO_ID ? logId : update.logId,
        announcedPosition.isBefore(update.announcedPosition)
            ? update.announcedPosition
            : announcedPosition);
  }
}
