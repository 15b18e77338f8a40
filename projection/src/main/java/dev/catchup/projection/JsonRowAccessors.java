package dev.catchup.projection;

import dev.catchup.projection.JsonDocument.Node;
import dev.catchup.projection.value.InvalidValueException;
import dev.catchup.projection.value.ValueHasher;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.RowAccessors;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads stored rows with the parser, the paths and the CEL dialect of projections. */
public final class JsonRowAccessors implements RowAccessors {
  private static final String ID_VARIABLE = "id";

  @Override
  public RowFilter compileFilter(String expression) {
    return new CelRowFilter(new DocumentFilter(expression, ID_VARIABLE));
  }

  @Override
  public MemberReader compilePaths(List<String> paths) {
    return new PathReader(paths);
  }

  private static final class CelRowFilter implements RowFilter {
    private final DocumentFilter filter;
    private final JsonDocument document = new JsonDocument(new ValueHasher(0));

    CelRowFilter(DocumentFilter filter) {
      this.filter = filter;
    }

    @Override
    public Set<String> getMemberNames() {
      return filter.getMembers().names();
    }

    @Override
    public synchronized boolean matchesRow(String id, byte[] json)
        throws ConfigurationMismatchException {
      try {
        return filter.matchesDocument(
            document.parseObject(json, 0, json.length), Map.of(ID_VARIABLE, id));
      } catch (InvalidValueException e) {
        throw new ConfigurationMismatchException(
            "the copy's filter cannot be applied to the row '%s': %s; guard an optional member with has()"
                .formatted(id, e.getMessage()));
      }
    }
  }

  private static final class PathReader implements MemberReader {
    private final ValueHasher hasher = new ValueHasher(0);
    private final JsonDocument document = new JsonDocument(hasher);
    private final List<MemberPath> paths;

    PathReader(List<String> names) {
      paths =
          names.stream()
              .map(name -> new MemberPath(PathSyntax.splitName(name), hasher, true))
              .toList();
    }

    @Override
    public synchronized List<String> readValues(byte[] json) {
      try {
        Node row = document.parseObject(json, 0, json.length);
        return paths.stream().map(path -> formatScalar(path.findValues(row))).toList();
      } catch (InvalidValueException _) {
        return List.of();
      }
    }

    /** Returns the text that PostgreSQL has for the value. */
    private static String formatScalar(List<Node> values) {
      return switch (values.size() == 1 ? values.getFirst().kind : JsonDocument.Kind.NULL) {
        case STRING, DECIMAL -> values.getFirst().getText();
        case LONG -> Long.toString(values.getFirst().longValue);
        case TRUE -> "t";
        case FALSE -> "f";
        case NULL, ARRAY, OBJECT, OVERSIZED -> throw new InvalidValueException("not one scalar");
      };
    }
  }
}
