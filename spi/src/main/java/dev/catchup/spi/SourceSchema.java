package dev.catchup.spi;

import java.util.List;
import java.util.Optional;

/**
 * The columns of a source that is a table. Source agents pass it to the readers of copies, which
 * could not otherwise tell the source's data from their own.
 *
 * @param storeId equal to the ID that a copy's connector derives only if it reads the same table
 * @param position the source has had these columns since this position at the latest
 * @param keyNames the key's columns, in the order of their values in a key
 * @param initialValues the JSON object that each document has as {@link #INITIAL_VALUES_MEMBER};
 *     empty if it has none
 */
public record SourceSchema(
    String storeId,
    long position,
    List<Member> members,
    List<String> keyNames,
    String initialValues) {
  /**
   * The reserved top-level member that states, for each column that was added with a default, the
   * value that existing rows received. It is never compared. Where the source and all copies are
   * tables, the hash of a whole document omits each member that has its initial value, which is
   * null unless stated. Adding a column therefore changes no hash.
   */
  public static final String INITIAL_VALUES_MEMBER = "\0initial";

  /**
   * One column.
   *
   * @param type as in SQL, such as {@code character(6)}
   * @param hasInitialValue whether {@code initialValues} has this member
   */
  public record Member(String name, String type, boolean hasInitialValue) {}

  public SourceSchema {
    members = List.copyOf(members);
    keyNames = List.copyOf(keyNames);
  }

  public Optional<Member> findMember(String name) {
    return members.stream().filter(member -> member.name().equals(name)).findFirst();
  }
}
