package dev.catchup.testbed.common.document;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.SplittableRandom;

/** Generates the JSON of {@link Document}s from a seed. Not thread-safe. */
public final class DocumentGenerator {
  /** The smallest size that holds every member, one ACL entry and a non-empty body. */
  public static final int MIN_VALUE_BYTES = 200;

  private static final int BYTES_PER_EXTRA_ACL_ENTRY = 60;
  private static final int MAX_ACL_SIZE = 3;
  private static final int MAX_TITLE_LENGTH = 18;
  private static final int USERS_PER_ROLE = 300;
  private static final int FOLDER_COUNT = 100;
  private static final int ARCHIVED_PERCENT = 10;
  private static final int MAX_AGE_MILLIS = 1_000_000_000;
  private static final List<String> ROLES = List.of("owner", "editor", "viewer");
  private static final String SUFFIX = "\"}";

  private final SplittableRandom random;
  private final StringBuilder json = new StringBuilder();

  private final String bodyText;

  public DocumentGenerator(long seed) {
    this(seed, "");
  }

  /** Creates a generator whose bodies are excerpts of {@code bodyText}, unless that is empty. */
  public DocumentGenerator(long seed, String bodyText) {
    this.bodyText = bodyText;
    random = new SplittableRandom(seed);
  }

  /**
   * Returns a document of exactly {@code valueBytes} bytes. Only a document of a regular key may be
   * archived, so a write of any other key gives every view at least one row.
   */
  public byte[] generateDocument(KeyKind keyKind, int valueBytes, long updatedAtMillis) {
    if (valueBytes < MIN_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "valueBytes must be at least " + MIN_VALUE_BYTES + ": valueBytes=" + valueBytes);
    }
    boolean isArchived = keyKind == KeyKind.REGULAR && random.nextInt(100) < ARCHIVED_PERCENT;
    int owner = random.nextInt(USERS_PER_ROLE);
    json.setLength(0);
    json.append("{\"title\":\"");
    appendWords(json.length() + MAX_TITLE_LENGTH);
    json.append("\",\"owner\":\"u").append(owner);
    json.append("\",\"folder\":\"f").append(random.nextInt(FOLDER_COUNT));
    json.append("\",\"state\":\"").append(isArchived ? Document.ARCHIVED_STATE : "active");
    json.append("\",\"acl\":[");
    appendAclEntries(owner, valueBytes);
    json.append("],\"created_at\":").append(updatedAtMillis - random.nextInt(MAX_AGE_MILLIS));
    json.append(",\"updated_at\":").append(updatedAtMillis);
    json.append(",\"body\":\"");
    if (bodyText.isEmpty()) {
      appendWords(valueBytes - SUFFIX.length());
    } else {
      appendExcerpt(valueBytes - SUFFIX.length());
    }
    return json.append(SUFFIX).toString().getBytes(ISO_8859_1);
  }

  /** Each role has its own range of users, so the principals of one ACL are distinct. */
  private void appendAclEntries(int owner, int valueBytes) {
    int maxSize = 1 + (valueBytes - MIN_VALUE_BYTES) / BYTES_PER_EXTRA_ACL_ENTRY;
    int size = 1 + random.nextInt(Math.min(MAX_ACL_SIZE, maxSize));
    for (int i = 0; i < size; i++) {
      int user = i == 0 ? owner : i * USERS_PER_ROLE + random.nextInt(USERS_PER_ROLE);
      json.append(i == 0 ? "" : ",").append("{\"principal\":\"u").append(user);
      json.append("\",\"role\":\"").append(ROLES.get(i)).append("\"}");
    }
  }

  /** Appends text until the JSON has {@code endIndex} characters; a space replaces non-ASCII. */
  private void appendExcerpt(int endIndex) {
    for (int index = random.nextInt(bodyText.length()); json.length() < endIndex; index++) {
      char character = bodyText.charAt(index % bodyText.length());
      if (character != '"' && character != '\\' && character != '\n') {
        json.append(character >= ' ' && character <= '~' ? character : ' ');
      } else if (json.length() + 1 < endIndex) {
        json.append('\\').append(character == '\n' ? 'n' : character);
      } else {
        json.append(' ');
      }
    }
  }

  /** Appends words until the JSON has {@code endIndex} characters; the last may be truncated. */
  private void appendWords(int endIndex) {
    while (json.length() < endIndex) {
      json.append(Vocabulary.sampleWord(random)).append(' ');
    }
    json.setLength(endIndex);
  }
}
