package dev.catchup.connector.postgresql.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.SourceSchema;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import tools.jackson.core.io.JsonStringEncoder;

/** Hashes rows, which are read in the columns of all shards, in those of one shard. */
final class ShardHasher implements RowHasher.JsonRowHasher {
  /**
   * How a shard's documents differ from the rows that are read.
   *
   * @param initialValues see {@link SourceSchema#initialValues}; empty if the rows have the shard's
   */
  record Form(Set<String> uncomparedNames, String initialValues) {}

  private final RowHasher.JsonRowHasher rowHasher;

  /** Replaces the opening brace of a row; empty to keep that. */
  private final byte[] prefix;

  ShardHasher(RowHasher hasher, String positionColumn, Form form) {
    rowHasher =
        hasher
            .withIgnoredMembers(form.uncomparedNames())
            .createJsonRowHasher(positionColumn, new BitSet());
    StringBuilder text = new StringBuilder();
    if (!form.initialValues().isEmpty()) {
      JsonStringEncoder.getInstance()
          .quoteAsString(SourceSchema.INITIAL_VALUES_MEMBER, text.append("{\""));
      text.append("\":").append(form.initialValues()).append(',');
    }
    prefix = text.toString().getBytes(UTF_8);
  }

  @Override
  public RowHasher.JsonRow hashRow(byte[] json, int offset, int length) {
    if (prefix.length == 0) {
      return rowHasher.hashRow(json, offset, length);
    }
    byte[] document = addInitialValues(json, offset, length);
    return rowHasher.hashRow(document, 0, document.length);
  }

  @Override
  public RowFields hashFields(byte[] json, int offset, int length) {
    if (prefix.length == 0) {
      return rowHasher.hashFields(json, offset, length);
    }
    byte[] document = addInitialValues(json, offset, length);
    return rowHasher.hashFields(document, 0, document.length);
  }

  private byte[] addInitialValues(byte[] json, int offset, int length) {
    return Bytes.concat(prefix, Arrays.copyOfRange(json, offset + 1, offset + length));
  }
}
