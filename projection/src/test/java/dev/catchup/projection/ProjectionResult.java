package dev.catchup.projection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.spi.RowHasher;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** What the source side computes for one projection of one document. */
record ProjectionResult(List<Long> rowHashes, List<String> causes) {
  static final long SEED = 42;

  static List<ProjectionResult> projectAll(List<Projection> projections, String json) {
    List<ProjectionResult> results =
        projections.stream()
            .map(_ -> new ProjectionResult(new ArrayList<>(), new ArrayList<>()))
            .toList();
    RowSink sink =
        new RowSink() {
          @Override
          public void acceptRow(int projectionIndex, long rowHash) {
            results.get(projectionIndex).rowHashes().add(rowHash);
          }

          @Override
          public void rejectDocument(int projectionIndex, String cause) {
            results.get(projectionIndex).causes().add(cause);
          }
        };
    new DocumentProjector(projections, SEED).projectDocument(json.getBytes(UTF_8), sink);
    return results;
  }

  static ProjectionResult projectDocument(Projection projection, String json) {
    return projectAll(List.of(projection), json).getFirst();
  }

  /** Returns the hash of the document's only row. */
  static long hashSource(Projection projection, String json) {
    ProjectionResult result = projectDocument(projection, json);
    assertThat(result.causes()).isEmpty();
    assertThat(result.rowHashes()).hasSize(1);
    return result.rowHashes().getFirst();
  }

  static RowHasher.JsonRow hashStored(Projection projection, String json) {
    byte[] padded = ("[[" + json + "]").getBytes(UTF_8);
    return Hashers.createRowHasher(projection, SEED)
        .createJsonRowHasher("_position", new BitSet())
        .hashRow(padded, 2, padded.length - 3);
  }
}
