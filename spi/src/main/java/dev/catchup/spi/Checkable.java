package dev.catchup.spi;

import java.io.IOException;
import java.util.List;

/**
 * A configured store that has something to tell {@code check-config}. A note is a sentence about a
 * consequence that the operator may not expect; it does not fail the command.
 */
public interface Checkable {
  /** Returns the notes that follow from the options alone, without contacting the store. */
  default List<String> listNotes() {
    return List.of();
  }

  /**
   * Compares the options with the running store, for {@code check-config --sample}, and returns
   * notes. Agents do not call it, so a reader must refuse the same stores.
   *
   * @throws ConfigurationMismatchException if the store cannot be audited with these options
   */
  default List<String> checkStore() throws IOException {
    return List.of();
  }
}
