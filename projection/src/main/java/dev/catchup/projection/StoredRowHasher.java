package dev.catchup.projection;

import dev.catchup.projection.JsonDocument.Node;
import dev.catchup.spi.Field;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import dev.catchup.spi.RowHasher;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Hashes the rows that a copy stores. */
final class StoredRowHasher implements RowHasher {
  private final Projection projection;
  private final long seed;
  private final ValueHasher hasher;
  private final JsonHasher jsonHasher;
  private final JsonDocument document;
  private final List<Field> fields;
  private final FieldHasher[] fieldHashers;
  private final int contentShift;

  StoredRowHasher(Projection projection, long seed) {
    this.projection = projection;
    this.seed = seed;
    hasher = new ValueHasher(seed);
    jsonHasher = new JsonHasher(hasher, projection.nullEqualsAbsent());
    document = new JsonDocument(hasher);
    fields = projection.getFields();
    contentShift = projection.getContentShift();
    fieldHashers =
        projection.fields().stream()
            .map(field -> new FieldHasher(projection, field, hasher, jsonHasher))
            .toArray(FieldHasher[]::new);
  }

  @Override
  public RowHasher createCopy() {
    return new StoredRowHasher(projection, seed);
  }

  @Override
  public KeyId hashKey(byte[] key, int offset, int length) {
    return hasher.hashKey(key, offset, length);
  }

  @Override
  public long hashString(int fieldIndex, String value) {
    return hashField(fieldIndex, field -> field.hashString(value));
  }

  @Override
  public long hashLong(int fieldIndex, long value) {
    return hashField(fieldIndex, field -> field.hashLong(value));
  }

  @Override
  public long hashDouble(int fieldIndex, double value) {
    return hashField(fieldIndex, field -> field.hashDouble(value));
  }

  @Override
  public long hashTerm(int fieldIndex, byte[] term, int offset, int length) {
    return hasher.hashTerm(fieldHashers[fieldIndex].getNameHash(), term, offset, length);
  }

  @Override
  public long hashPosting(long termHash, int termPosition) {
    return hasher.hashPosting(termHash, termPosition) << contentShift;
  }

  @Override
  public List<Field> getFields() {
    return fields;
  }

  @Override
  public JsonRowHasher createJsonRowHasher(String positionField, BitSet skippedFields) {
    long positionNameHash = hasher.hashName(positionField);
    FieldHasher[] storedFields =
        IntStream.range(0, fieldHashers.length)
            .filter(index -> !skippedFields.get(index))
            .mapToObj(index -> fieldHashers[index])
            .filter(field -> field.getNameHash() != positionNameHash)
            .toArray(FieldHasher[]::new);
    return (json, offset, length) -> {
      long position = Positions.NONE;
      try {
        Node row = document.parseObject(json, offset, length);
        Node positionMember = row.findMember(positionNameHash);
        position = parsePosition(positionMember);
        return new JsonRow(
            fields.isEmpty()
                ? jsonHasher.hashObject(row, positionMember)
                : sumFields(row, storedFields),
            position);
      } catch (InvalidValueException e) {
        return new JsonRow(hasher.hashMalformed() << contentShift, position);
      }
    };
  }

  private long hashField(int fieldIndex, ToLongFunction<FieldHasher> hashFunction) {
    FieldHasher field = fieldHashers[fieldIndex];
    try {
      return hashFunction.applyAsLong(field);
    } catch (InvalidValueException e) {
      return field.hashMalformed();
    }
  }

  private static long sumFields(Node row, FieldHasher[] storedFields) {
    long sum = 0;
    for (FieldHasher field : storedFields) {
      sum += field.hashNode(row.findMember(field.getNameHash()));
    }
    return sum;
  }

  private static long parsePosition(@Nullable Node member) {
    if (member == null) {
      return Positions.NONE;
    }
    long position =
        switch (member.kind) {
          case LONG -> member.longValue;
          case DECIMAL, STRING -> {
            BigDecimal value = member.getDecimal();
            yield ValueHasher.fitsLong(value) ? value.longValue() : Positions.NONE;
          }
          default -> Positions.NONE;
        };
    return position >= 0 && position <= Positions.MAX ? position : Positions.NONE;
  }
}
