package dev.catchup.connector.postgresql.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.connector.postgresql.feed.LastCommit;
import dev.catchup.connector.postgresql.table.Row;
import dev.catchup.connector.postgresql.table.SchemaSignature;
import dev.catchup.connector.postgresql.table.TableSchema;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a follower needs to continue where another one stopped, on any agent.
 *
 * @param rowCount the number of rows at the position at which it stopped
 * @param fileSignature identifies the files whose rows the feed is known to describe
 * @param publicationVersions see {@link TableSchema#publicationVersions}; empty if unknown
 * @param changePositions see {@link UnloggedChanges}
 */
public record FollowerState(
    SchemaSignature schema,
    long rowCount,
    long fileSignature,
    Set<String> publicationVersions,
    Map<String, Long> changePositions,
    LastCommit lastCommit) {
  /** Stands for files that have not been verified. */
  static final long NO_FILES = 0;

  public static FollowerState readState(DataInput input) throws IOException {
    return new FollowerState(
        SchemaSignature.readSignature(input),
        input.readLong(),
        input.readLong(),
        Set.of(),
        Map.of(),
        LastCommit.UNKNOWN);
  }

  public void writeState(DataOutput output) throws IOException {
    schema.writeSignature(output);
    output.writeLong(rowCount);
    output.writeLong(fileSignature);
  }

  /** Returns this state with what {@link #writeCatalogVersions} wrote. */
  public FollowerState readCatalogVersions(DataInput input) throws IOException {
    Set<String> versions = new TreeSet<>();
    for (int count = input.readInt(); count > 0; count--) {
      versions.add(input.readUTF());
    }
    SchemaSignature signature = schema.readTypeFingerprints(input);
    Map<String, Long> positions = new HashMap<>();
    for (int count = input.readInt(); count > 0; count--) {
      positions.put(input.readUTF(), input.readLong());
    }
    return new FollowerState(
        signature,
        rowCount,
        fileSignature,
        versions,
        positions,
        new LastCommit(input.readLong(), input.readLong()));
  }

  public void writeCatalogVersions(DataOutput output) throws IOException {
    output.writeInt(publicationVersions.size());
    for (String version : new TreeSet<>(publicationVersions)) {
      output.writeUTF(version);
    }
    schema.writeTypeFingerprints(output);
    output.writeInt(changePositions.size());
    for (Map.Entry<String, Long> entry : changePositions.entrySet()) {
      output.writeUTF(entry.getKey());
      output.writeLong(entry.getValue());
    }
    output.writeLong(lastCommit.start());
    output.writeLong(lastCommit.timeMillis());
  }

  /** Returns whether the feed has carried the table under the same key since this state. */
  public boolean hasSameFeed(TableSchema laterSchema) {
    return schema.hasSameFeed(laterSchema)
        && laterSchema.publicationVersions().containsAll(publicationVersions);
  }

  /** {@code newSchema} differs from this state's only in its publication. */
  public FollowerState withPublicationOf(TableSchema newSchema) {
    return new FollowerState(
        SchemaSignature.createSignature(newSchema),
        rowCount,
        fileSignature,
        newSchema.publicationVersions(),
        changePositions,
        LastCommit.UNKNOWN);
  }

  static long computeFileSignature(TableSchema schema) {
    return Row.hashBytes(
        new TreeSet<>(schema.relations().listFileNodes()).toString().getBytes(UTF_8));
  }
}
