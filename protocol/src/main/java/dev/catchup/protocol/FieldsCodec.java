package dev.catchup.protocol;

import dev.catchup.protocol.v1.ReadFieldsResponse;
import dev.catchup.protocol.v1.RowFieldsProto;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.Secrets;
import java.util.List;
import java.util.Set;

/** Converts the messages of {@code fields.proto}. */
public final class FieldsCodec {
  private static final int MAX_RESPONSE_BYTE_COUNT = 2 << 20;

  private FieldsCodec() {}

  public static ReadFieldsResponse encodeRows(List<RowFields> rows, long projectionFingerprint) {
    ReadFieldsResponse.Builder response =
        ReadFieldsResponse.newBuilder().setProjectionFingerprint(projectionFingerprint);
    long byteCount = 0;
    for (RowFields row : rows) {
      RowFieldsProto encoded =
          RowFieldsProto.newBuilder()
              .putAllHashesByName(row.hashesByName())
              .addAllUncomparedNames(row.uncomparedNames())
              .build();
      byteCount += encoded.getSerializedSize();
      if (byteCount > MAX_RESPONSE_BYTE_COUNT) {
        return encodeProblem("the record has too many rows or fields");
      }
      response.addRows(encoded);
    }
    return response.build();
  }

  public static ReadFieldsResponse encodeProblem(String problem) {
    return ReadFieldsResponse.newBuilder().setProblem(Secrets.redactSecrets(problem)).build();
  }

  public static List<RowFields> decodeRows(ReadFieldsResponse response) {
    return response.getRowsList().stream()
        .map(
            row ->
                new RowFields(row.getHashesByNameMap(), Set.copyOf(row.getUncomparedNamesList())))
        .toList();
  }
}
