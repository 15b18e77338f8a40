package dev.catchup.connector.postgresql.source;

import dev.catchup.connector.postgresql.follow.FollowerState;
import dev.catchup.connector.postgresql.follow.TableFollower;
import dev.catchup.connector.postgresql.table.InitialValues;
import dev.catchup.connector.postgresql.table.TableSchema;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * What a reader needs beside a position to continue. Another agent's reader may use it.
 *
 * @param horizon see {@link TransactionHorizon}; empty if it is unknown
 * @param state null if the token has another format, which requires a snapshot
 */
record ResumeToken(
    String horizon,
    String publication,
    @Nullable FollowerState state,
    InitialValues initialValues) {
  /** The first format has only the horizon. */
  private static final String VERSION_SEPARATOR = ":2:";

  /**
   * Precedes the fields of this version. They come last, where a reader of version 2 ignores them.
   */
  private static final int EXTENSION_VERSION = 6;

  static ResumeToken parseToken(String token) {
    int separatorIndex = token.indexOf(VERSION_SEPARATOR);
    if (separatorIndex < 0) {
      return new ResumeToken(token.matches("\\d+") ? token : "", "", null, InitialValues.NONE);
    }
    byte[] bytes =
        Base64.getDecoder().decode(token.substring(separatorIndex + VERSION_SEPARATOR.length()));
    try (DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes))) {
      String horizon = token.substring(0, separatorIndex);
      String publication = input.readUTF();
      FollowerState state = FollowerState.readState(input);
      if (input.read() != EXTENSION_VERSION) {
        return new ResumeToken(horizon, publication, state, InitialValues.NONE);
      }
      return new ResumeToken(
          horizon, publication, state.readCatalogVersions(input), InitialValues.readValues(input));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean hasSameColumns(ResumeToken other) {
    return state != null
        && other.state != null
        && state.schema().columnSignatures().equals(other.state.schema().columnSignatures());
  }

  static String formatToken(String horizon, TableFollower follower) {
    return formatToken(horizon, follower.getSchema(), follower.createState());
  }

  static String formatToken(String horizon, TableSchema schema, FollowerState state) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream output = new DataOutputStream(bytes)) {
      output.writeUTF(schema.publication());
      state.writeState(output);
      output.writeByte(EXTENSION_VERSION);
      state.writeCatalogVersions(output);
      InitialValues.collectValues(schema).writeValues(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return horizon + VERSION_SEPARATOR + Base64.getEncoder().encodeToString(bytes.toByteArray());
  }
}
