package dev.catchup.projection;

import dev.catchup.projection.JsonDocument.Kind;
import dev.catchup.projection.JsonDocument.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the row hashes of one projection for parsed documents. Confined to one thread. */
final class CompiledProjection {
  private record SourceField(String name, MemberPath path, FieldHasher hasher) {}

  private final JsonHasher jsonHasher;
  private final @Nullable CachingFilter filter;
  private final @Nullable MemberPath rowsPath;
  private final List<SourceField> documentFields = new ArrayList<>();
  private final List<SourceField> rowFields = new ArrayList<>();
  private long[] rowHashes = new long[8];

  CompiledProjection(Projection projection, ValueHasher hasher) {
    jsonHasher = new JsonHasher(hasher, projection.nullEqualsAbsent());
    filter = projection.filter() == null ? null : new CachingFilter(projection.filter(), hasher);
    rowsPath =
        projection.rows() == null
            ? null
            : new MemberPath(Projection.splitPath("rows", projection.rows()), hasher);
    for (FieldDeclaration field : projection.fields()) {
      List<String> names = Projection.splitPath("from", field.from());
      boolean isRowField =
          rowsPath != null && names.getFirst().equals(Projection.ROW_VARIABLE_NAME);
      MemberPath path = new MemberPath(isRowField ? names.subList(1, names.size()) : names, hasher);
      (isRowField ? rowFields : documentFields)
          .add(
              new SourceField(
                  field.name(), path, new FieldHasher(projection, field, hasher, jsonHasher)));
    }
  }

  /**
   * Returns the number of rows, whose hashes {@link #getRowHash} then returns.
   *
   * @throws InvalidValueException if the projection is undefined for {@code document}
   */
  int computeRows(Node document) {
    if (filter != null && !filter.matchesDocument(document)) {
      return 0;
    }
    if (rowsPath != null) {
      return expandRows(document, rowsPath.findValue(document));
    }
    rowHashes[0] =
        documentFields.isEmpty()
            ? jsonHasher.hashObject(document, null)
            : sumFields(documentFields, document);
    return 1;
  }

  long getRowHash(int rowIndex) {
    return rowHashes[rowIndex];
  }

  private int expandRows(Node document, @Nullable Node array) {
    if (array == null || array.kind == Kind.NULL) {
      return 0;
    }
    if (array.kind != Kind.ARRAY) {
      throw new InvalidValueException("the member that rows names is not an array");
    }
    long documentHash = sumFields(documentFields, document);
    int rowCount = 0;
    for (Node element = array.firstChild; element != null; element = element.nextSibling) {
      if (rowCount == rowHashes.length) {
        rowHashes = Arrays.copyOf(rowHashes, rowCount * 2);
      }
      rowHashes[rowCount++] = documentHash + sumFields(rowFields, element);
    }
    return rowCount;
  }

  private static long sumFields(List<SourceField> fields, Node start) {
    long sum = 0;
    for (SourceField field : fields) {
      try {
        sum += field.hasher().hashNode(field.path().findValue(start));
      } catch (InvalidValueException e) {
        throw new InvalidValueException("field '" + field.name() + "': " + e.getMessage());
      }
    }
    return sum;
  }
}
