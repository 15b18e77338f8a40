package dev.catchup.benchmarks;

import dev.catchup.projection.DocumentProjector;
import dev.catchup.projection.FieldDeclaration;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.projection.RowSink;
import dev.catchup.spi.RowHasher.JsonRowHasher;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Canonical hashing of a document, beside the roofline of only parsing it. */
final class ProjectionBenchmark implements RowSink {
  private static final int DOCUMENT_COUNT = 300_000;
  private static final JsonFactory JSON_FACTORY = new JsonFactory();

  private static final Projection LISTING =
      new Projection(
          "doc.state != 'archived'",
          null,
          List.of(
              declareField("folder", "string", "folder"),
              declareField("title", "string", "title"),
              declareField("updated_at", "integer", "updated_at")));
  private static final Projection PERMISSIONS =
      new Projection(
          null,
          "acl",
          List.of(
              declareField("principal", "string", "row.principal"),
              declareField("role", "string", "row.role")));
  private static final Projection SEARCH =
      new Projection(
          null,
          null,
          List.of(
              declareField("title", "text", "title"),
              declareField("body", "text", "body"),
              declareField("owner", "string", "owner")));

  private final Workload workload;
  private long checksum;

  ProjectionBenchmark(Workload workload) {
    this.workload = workload;
  }

  static void runBenchmark(Workload workload) {
    new ProjectionBenchmark(workload).measureRates();
  }

  @Override
  public void acceptRow(int projectionIndex, long rowHash) {
    checksum += rowHash;
  }

  @Override
  public void rejectDocument(int projectionIndex, String cause) {
    Measurements.checkResult(false, cause);
  }

  private void measureRates() {
    JsonRowHasher rowHasher =
        Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, 1)
            .createJsonRowHasher("_position", new BitSet());
    double roofline = measureRate(this::parseDocument);
    Measurements.printRate(
        "projection, stored row",
        measureRate(json -> checksum += rowHasher.hashRow(json, 0, json.length).hash()),
        roofline);
    Measurements.printRate(
        "projection, 3 views",
        measureProjections(Projection.WHOLE_DOCUMENT, LISTING, PERMISSIONS),
        roofline);
    Measurements.printRate(
        "projection, 3 views and text",
        measureProjections(Projection.WHOLE_DOCUMENT, LISTING, PERMISSIONS, SEARCH),
        roofline);
    Measurements.checkResult(checksum != 0, checksum);
  }

  private double measureProjections(Projection... projections) {
    DocumentProjector projector = new DocumentProjector(List.of(projections), 1);
    return measureRate(json -> projector.projectDocument(json, this));
  }

  private double measureRate(Consumer<byte[]> action) {
    return Measurements.measureRate(
        DOCUMENT_COUNT,
        () -> {
          for (int index = 0; index < DOCUMENT_COUNT; index++) {
            action.accept(workload.getDocument(index));
          }
        });
  }

  void parseDocument(byte[] json) {
    try (JsonParser parser = JSON_FACTORY.createParser(ObjectReadContext.empty(), json)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        checksum += token == JsonToken.VALUE_STRING ? parser.getStringLength() : 0;
      }
    }
  }

  private static FieldDeclaration declareField(String name, String type, String from) {
    return FieldDeclaration.parseAttributes(name, Map.of("type", type, "from", from));
  }
}
