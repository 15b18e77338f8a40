package dev.catchup.testbed.copyhost.store;

import static dev.catchup.testbed.common.copyhost.CopyHostJson.MAPPER;

import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.common.document.Document;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.ObjectReader;

/** Turns a source document into a view's rows. The first member of each row is a string. */
public final class RowProjector {
  record ListingRow(String title, String folder, long updatedAt) {}

  record SearchRow(String title, String body, String owner) {}

  private static final ObjectReader LISTING_READER = MAPPER.readerFor(ListingRow.class);

  private RowProjector() {}

  public static List<byte[]> projectValue(View view, byte @Nullable [] value) {
    if (value == null) {
      return List.of();
    }
    return switch (view) {
      case REPLICA_A, REPLICA_B -> List.of(value);
      case LISTING -> projectListing(Document.parseJson(value));
      case PERMISSIONS ->
          Document.parseJson(value).acl().stream().map(MAPPER::writeValueAsBytes).toList();
      case SEARCH -> projectSearch(Document.parseJson(value));
    };
  }

  /** Returns the index of the first byte of the first string value in {@code json}. */
  public static int findFirstStringValue(String json) {
    String delimiter = "\":\"";
    return json.indexOf(delimiter) + delimiter.length();
  }

  static String readFolder(byte[] listingRow) {
    return LISTING_READER.<ListingRow>readValue(listingRow).folder();
  }

  private static List<byte[]> projectListing(Document document) {
    if (document.state().equals(Document.ARCHIVED_STATE)) {
      return List.of();
    }
    return List.of(
        MAPPER.writeValueAsBytes(
            new ListingRow(document.title(), document.folder(), document.updatedAt())));
  }

  private static List<byte[]> projectSearch(Document document) {
    return List.of(
        MAPPER.writeValueAsBytes(
            new SearchRow(document.title(), document.body(), document.owner())));
  }
}
