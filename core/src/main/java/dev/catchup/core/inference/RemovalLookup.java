package dev.catchup.core.inference;

import java.util.function.BooleanSupplier;

/** Asks a source whether compaction has removed an entry. */
@FunctionalInterface
public interface RemovalLookup {
  /**
   * Returns what becomes true once a replica has been seen to lack the entry at {@code position}.
   */
  BooleanSupplier requestLookup(long position);
}
