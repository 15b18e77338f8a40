package dev.catchup.connector.postgresql.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.connector.postgresql.table.Row;
import dev.catchup.connector.postgresql.table.SchemaSignature;
import dev.catchup.connector.postgresql.table.TableSchema;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.TreeSet;

/**
 * What a follower needs to continue where another one stopped, on any agent.
 *
 * @param rowCount the number of rows at the position at which it stopped
 * @param fileSignature identifies the files whose rows the feed is known to describe
 */
public record FollowerState(SchemaSignature schema, long rowCount, long fileSignature) {
  /** Stands for files that have not been verified. */
  static final long NO_FILES = 0;

  public static FollowerState readState(DataInput input) throws IOException {
    return new FollowerState(
        SchemaSignature.readSignature(input), input.readLong(), input.readLong());
  }

  public void writeState(DataOutput output) throws IOException {
    schema.writeSignature(output);
    output.writeLong(rowCount);
    output.writeLong(fileSignature);
  }

  static long computeFileSignature(TableSchema schema) {
    return Row.hashBytes(
        new TreeSet<>(schema.relations().listFileNodes()).toString().getBytes(UTF_8));
  }
}
