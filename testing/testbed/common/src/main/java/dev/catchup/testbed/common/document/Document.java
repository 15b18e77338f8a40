package dev.catchup.testbed.common.document;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** The value of a source record. Timestamps are epoch milliseconds. */
public record Document(
    String title,
    String body,
    String owner,
    String folder,
    String state,
    List<AclEntry> acl,
    @JsonProperty("created_at") long createdAt,
    @JsonProperty("updated_at") long updatedAt) {
  /** The state that excludes a document from the listing view. */
  public static final String ARCHIVED_STATE = "archived";

  private static final ObjectReader READER = JsonMapper.shared().readerFor(Document.class);

  /** The role of one principal on a document. */
  public record AclEntry(String principal, String role) {}

  public static Document parseJson(byte[] json) {
    return READER.readValue(json);
  }
}
