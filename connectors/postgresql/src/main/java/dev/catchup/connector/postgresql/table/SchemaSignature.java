package dev.catchup.connector.postgresql.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What must be remembered of a schema to tell later how it has changed.
 *
 * @param feedSignature covers the key and the publication, whose change requires a snapshot
 * @param columnSignatures by name
 * @param maxColumnNumber every column with a higher number has been added since
 * @param typeFingerprints by column name, for the types that have a {@link TypeDefinition}
 */
public record SchemaSignature(
    long feedSignature,
    Map<String, Long> columnSignatures,
    int maxColumnNumber,
    Map<String, TypeDefinition.Fingerprint> typeFingerprints) {

  /**
   * The difference between two schemas with the same feed.
   *
   * @param addedNames the new members, which have their initial value in each existing row
   * @param changedNames the other members whose values changed in existing rows
   */
  public record Difference(Set<String> addedNames, Set<String> changedNames) {
    public boolean isEmpty() {
      return addedNames.isEmpty() && changedNames.isEmpty();
    }
  }

  public static SchemaSignature createSignature(TableSchema schema) {
    List<Column> columns = schema.columns();
    String feed =
        List.of(
                schema.getOid(),
                schema.publication(),
                schema.listKeyNames(),
                schema.listKeyColumns().stream().map(Column::computeSignature).toList(),
                schema.keyConstraint() == TableSchema.KeyConstraint.DEFERRABLE)
            .toString();
    return new SchemaSignature(
        Row.hashBytes(feed.getBytes(UTF_8)),
        columns.stream().collect(Collectors.toMap(Column::name, Column::computeSignature)),
        columns.getLast().number(),
        columns.stream()
            .filter(column -> !column.typeDefinition().equals(TypeDefinition.EMPTY))
            .collect(
                Collectors.toMap(
                    Column::name, column -> column.typeDefinition().computeFingerprint())));
  }

  public static SchemaSignature readSignature(DataInput input) throws IOException {
    long feedSignature = input.readLong();
    Map<String, Long> columnSignatures = new HashMap<>();
    for (int count = input.readInt(); count > 0; count--) {
      columnSignatures.put(input.readUTF(), input.readLong());
    }
    return new SchemaSignature(feedSignature, columnSignatures, input.readInt(), Map.of());
  }

  /** Returns this signature with what {@link #writeTypeFingerprints} wrote. */
  public SchemaSignature readTypeFingerprints(DataInput input) throws IOException {
    Map<String, TypeDefinition.Fingerprint> fingerprints = new HashMap<>();
    for (int count = input.readInt(); count > 0; count--) {
      fingerprints.put(
          input.readUTF(), new TypeDefinition.Fingerprint(input.readLong(), input.readLong()));
    }
    return new SchemaSignature(feedSignature, columnSignatures, maxColumnNumber, fingerprints);
  }

  public void writeTypeFingerprints(DataOutput output) throws IOException {
    output.writeInt(typeFingerprints.size());
    for (Map.Entry<String, TypeDefinition.Fingerprint> entry : typeFingerprints.entrySet()) {
      output.writeUTF(entry.getKey());
      output.writeLong(entry.getValue().maxOid());
      output.writeLong(entry.getValue().hash());
    }
  }

  public void writeSignature(DataOutput output) throws IOException {
    output.writeLong(feedSignature);
    output.writeInt(columnSignatures.size());
    for (Map.Entry<String, Long> entry : columnSignatures.entrySet()) {
      output.writeUTF(entry.getKey());
      output.writeLong(entry.getValue());
    }
    output.writeInt(maxColumnNumber);
  }

  public boolean hasSameFeed(TableSchema laterSchema) {
    return createSignature(laterSchema).feedSignature == feedSignature
        && laterSchema.listKeyColumns().stream().allMatch(this::hasSameTypeDefinition);
  }

  public Difference compareColumns(TableSchema laterSchema) {
    Set<String> addedNames = new HashSet<>();
    Set<String> changedNames = new HashSet<>(columnSignatures.keySet());
    for (Column column : laterSchema.columns()) {
      Long signature = columnSignatures.get(column.name());
      if (signature == null) {
        boolean isAdded = column.number() > maxColumnNumber && !column.isGenerated();
        (isAdded ? addedNames : changedNames).add(column.name());
      } else if (signature == column.computeSignature() && hasSameTypeDefinition(column)) {
        changedNames.remove(column.name());
      }
    }
    return new Difference(addedNames, changedNames);
  }

  /** Returns the name that a column of a later schema had, if it has only been renamed since. */
  public Optional<String> findFormerName(Column column) {
    return columnSignatures.entrySet().stream()
        .filter(
            entry ->
                entry.getValue()
                    == column
                        .withSourceForm(entry.getKey(), column.conversion())
                        .computeSignature())
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private boolean hasSameTypeDefinition(Column column) {
    TypeDefinition.Fingerprint fingerprint = typeFingerprints.get(column.name());
    return fingerprint == null || column.typeDefinition().preservesValues(fingerprint);
  }
}
