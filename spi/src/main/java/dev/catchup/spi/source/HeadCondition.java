package dev.catchup.spi.source;

import dev.catchup.spi.OpenTransaction;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A fact about a shard that holds at one head. The reader repeats it for as long as it is true. */
public sealed interface HeadCondition {
  /** The head cannot pass the first entry of {@code transaction}. */
  record HeldBack(OpenTransaction transaction) implements HeadCondition {}

  /**
   * The history may have a deletion that is logged in another shard, so that a replica of this
   * shard's log cannot reflect it.
   */
  record ForeignDeletion() implements HeadCondition {}

  /**
   * Existing records have changed without entries, as by DDL. A copy that is behind such a change
   * and differs is not judged.
   *
   * @param positionsByMember for each changed member, a position at or after its last such change
   */
  record UnloggedChanges(Map<String, Long> positionsByMember) implements HeadCondition {
    /** Stands for whole records. */
    public static final String ALL_MEMBERS = "";
  }

  /**
   * The reader re-reads the shard for changes that bypass the log.
   *
   * @param period the time in which it means to finish a pass
   * @param problem the cause and the remedy if that is late or failing, so that no copy is verified
   * @param startTimeMillis when the last complete pass or snapshot began; 0 if that is unknown
   */
  record Scrubbed(Duration period, @Nullable String problem, long startTimeMillis)
      implements HeadCondition {
    public Scrubbed(Duration period, @Nullable String problem) {
      this(period, problem, 0);
    }
  }
}
