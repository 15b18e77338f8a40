package dev.catchup.spi;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The columns of a source that is a table, or a log of rows. Source agents pass it to the readers
 * of copies, which could not otherwise tell the source's data from their own.
 *
 * @param storeId equal to the ID that a copy's connector derives only if it reads the same table
 * @param position the source has had these columns since this position at the latest
 * @param keyNames the key's columns, in the order of their values in a key; empty for a log
 * @param initialValues the JSON object that each document has as {@link #INITIAL_VALUES_MEMBER};
 *     empty if it has none
 * @param omittedExpressions by name, the expression of each generated column that documents lack
 */
public record SourceSchema(
    String storeId,
    long position,
    List<Member> members,
    List<String> keyNames,
    String initialValues,
    Map<String, String> omittedExpressions) {
  /**
   * The reserved top-level member that states, for each column that was added with a default, the
   * value that existing rows received. It is never compared. Where the source and all copies are
   * tables, the hash of a whole document omits each member that has its initial value, which is
   * null unless stated. Adding a column therefore changes no hash.
   */
  public static final String INITIAL_VALUES_MEMBER = "\0initial";

  /**
   * Ends the {@code keyNames} of a table without a key, which is a multiset of rows. The other
   * names are the columns from which a row's hash is computed.
   */
  public static final String ROW_HASH_KEY = "(row hash)";

  /**
   * One column.
   *
   * @param type as in SQL, such as {@code character(6)}; empty if it is not known
   * @param hasInitialValue whether {@code initialValues} has this member
   * @param alternativeNames the names that it may have in a log's records from before or after a
   *     rename
   * @param addedPosition the position since which a log's records have it under this name; {@link
   *     Positions#NONE} if it was not seen to appear, or is removed. Only source agents know it
   * @param equality only source agents know it
   */
  public record Member(
      String name,
      String type,
      boolean hasInitialValue,
      Presence presence,
      List<String> alternativeNames,
      long addedPosition,
      Equality equality) {
    public Member {
      alternativeNames = List.copyOf(alternativeNames);
    }

    public Member(
        String name,
        String type,
        boolean hasInitialValue,
        Presence presence,
        List<String> alternativeNames,
        long addedPosition) {
      this(
          name, type, hasInitialValue, presence, alternativeNames, addedPosition, Equality.UNKNOWN);
    }

    /** Describes a column of a table. */
    public Member(String name, String type, boolean hasInitialValue, Equality equality) {
      this(name, type, hasInitialValue, Presence.ALWAYS, List.of(), Positions.NONE, equality);
    }

    public Member(
        String name,
        String type,
        boolean hasInitialValue,
        Presence presence,
        List<String> alternativeNames) {
      this(name, type, hasInitialValue, presence, alternativeNames, Positions.NONE);
    }

    public Member(String name, String type, boolean hasInitialValue, Presence presence) {
      this(name, type, hasInitialValue, presence, List.of());
    }

    public Member(String name, String type, boolean hasInitialValue) {
      this(name, type, hasInitialValue, Presence.ALWAYS);
    }
  }

  /**
   * How the store compares the values of a column.
   *
   * @param family within one, the store finds two values equal exactly if their JSON values are;
   *     empty if that is not known of the column's type
   * @param collation empty unless different strings can be equal in the column
   */
  public record Equality(String family, String collation) {
    public static final Equality UNKNOWN = new Equality("", "");

    /** Of strings that are equal if they differ only in case and accents, as in MySQL. */
    public static final Equality CASELESS_TEXT = new Equality("caseless text", "");
  }

  /** Which records have a column. A log keeps the records from before a schema change. */
  public enum Presence {
    ALWAYS,
    /** The earliest records lack it, so its initial value is only an assumption. */
    ADDED,
    /** The latest records lack it. */
    REMOVED
  }

  public SourceSchema {
    members = List.copyOf(members);
    keyNames = List.copyOf(keyNames);
    omittedExpressions = Collections.unmodifiableMap(new TreeMap<>(omittedExpressions));
  }

  /** Describes a source whose documents have every column. */
  public SourceSchema(
      String storeId,
      long position,
      List<Member> members,
      List<String> keyNames,
      String initialValues) {
    this(storeId, position, members, keyNames, initialValues, Map.of());
  }

  /** Returns the first schema with the members of all, and with only common initial values. */
  public static SourceSchema mergeSchemas(Collection<SourceSchema> schemas) {
    SourceSchema first = schemas.iterator().next();
    Map<String, Member> membersByName = new LinkedHashMap<>();
    for (SourceSchema schema : schemas) {
      schema.members.forEach(member -> membersByName.putIfAbsent(member.name(), member));
    }
    boolean isCommon =
        schemas.stream().allMatch(schema -> schema.initialValues.equals(first.initialValues));
    return new SourceSchema(
        first.storeId,
        first.position,
        List.copyOf(membersByName.values()),
        first.keyNames,
        isCommon ? first.initialValues : "");
  }

  /** Returns the field expression that reads a column under both of its names. */
  public static String formatRenameExpression(String name, List<String> alternativeNames) {
    return "has(doc.%1$s) ? doc.%1$s : has(doc.%2$s) ? doc.%2$s : null"
        .formatted(name, alternativeNames.size() == 1 ? alternativeNames.getFirst() : "OTHER_NAME");
  }

  /** Returns whether the columns are those of a log's records, which shows no DDL. */
  public boolean isLog() {
    return keyNames.isEmpty();
  }

  public boolean isMultiset() {
    return !keyNames.isEmpty() && keyNames.getLast().equals(ROW_HASH_KEY);
  }

  public Optional<Member> findMember(String name) {
    return members.stream().filter(member -> member.name().equals(name)).findFirst();
  }

  /** Returns whether a key has a number that may be spelled in several ways, such as 1.50. */
  public boolean hasUnscaledKey() {
    return members.stream()
        .anyMatch(
            member -> keyNames.contains(member.name()) && member.type().matches("numeric(\\[])?"));
  }
}
