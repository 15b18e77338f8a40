package dev.catchup.spi;

import java.util.List;
import java.util.ServiceLoader;
import java.util.Set;

/** Compiles the options of a copy that read its rows as JSON objects. Results are thread-safe. */
public interface RowAccessors {
  /** A CEL predicate over {@code doc}, the row, and {@code id}, its ID in the store. */
  interface RowFilter {
    /** Returns the top-level members that it names. */
    Set<String> getMemberNames();

    boolean matchesRow(String id, byte[] json) throws ConfigurationMismatchException;
  }

  /** Reads scalar members. */
  interface MemberReader {
    /** Returns the text of each member; an empty list if one is absent, null or not a scalar. */
    List<String> readValues(byte[] json);
  }

  /** Throws {@link InvalidOptionException} for the option {@code filter} if it is not valid. */
  RowFilter compileFilter(String expression);

  MemberReader compilePaths(List<String> paths);

  /** Returns the implementation that the product provides. */
  static RowAccessors loadProvider() {
    return ServiceLoader.load(RowAccessors.class).findFirst().orElseThrow();
  }
}
