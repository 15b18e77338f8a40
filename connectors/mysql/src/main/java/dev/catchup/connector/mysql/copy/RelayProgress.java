package dev.catchup.connector.mysql.copy;

import dev.catchup.connector.mysql.binlog.GtidSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Tells which of a replica's retrieved transactions its applier may still reach. It has passed all
 * that had been retrieved when the receiver was at the applier's present offset.
 */
final class RelayProgress {
  private static final int RECEIVED_FILE_INDEX = 5;
  private static final int RECEIVED_OFFSET_INDEX = 6;
  private static final int APPLIED_FILE_INDEX = 9;
  private static final int APPLIED_OFFSET_INDEX = 21;
  static final int SOURCE_UUID_INDEX = 40;
  static final int RETRIEVED_GTIDS_INDEX = 51;

  /** The number that ends a file's name can gain a digit. */
  private static final Comparator<Offset> ORDER =
      Comparator.<Offset>comparingInt(offset -> offset.fileName().length())
          .thenComparing(Offset::fileName)
          .thenComparingLong(Offset::byteOffset);

  private record Offset(String fileName, long byteOffset) {
    static Offset parseOffset(List<String> channel, int fileIndex, int offsetIndex) {
      return new Offset(channel.get(fileIndex), Long.parseLong(channel.get(offsetIndex)));
    }
  }

  private record Sample(Offset received, String retrievedGtids) {}

  private final Map<String, Sample> pendingBySource = new HashMap<>();
  private final Map<String, String> passedBySource = new HashMap<>();

  /**
   * Returns the retrieved transactions, without those that the applier has passed and left out.
   *
   * @param channels the rows of SHOW REPLICA STATUS
   */
  GtidSet findUnskippedGtids(List<List<String>> channels, GtidSet applied) {
    StringJoiner retrieved = new StringJoiner(",");
    for (List<String> channel : channels) {
      String source = channel.get(SOURCE_UUID_INDEX);
      Sample present =
          new Sample(
              Offset.parseOffset(channel, RECEIVED_FILE_INDEX, RECEIVED_OFFSET_INDEX),
              channel.get(RETRIEVED_GTIDS_INDEX));
      retrieved.add(present.retrievedGtids());
      Sample pending = pendingBySource.computeIfAbsent(source, _ -> present);
      Offset passed = Offset.parseOffset(channel, APPLIED_FILE_INDEX, APPLIED_OFFSET_INDEX);
      if (ORDER.compare(passed, pending.received()) >= 0) {
        passedBySource.put(source, pending.retrievedGtids());
        pendingBySource.remove(source);
      }
    }
    GtidSet skipped = GtidSet.parse(String.join(",", passedBySource.values())).subtract(applied);
    return GtidSet.parse(retrieved.toString()).subtract(skipped);
  }

  /** A restored replica retrieves the same transactions again. */
  void clear() {
    pendingBySource.clear();
    passedBySource.clear();
  }
}
