package dev.catchup.connector.opensearch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.copy.CopyFollower;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.RecordLookup;
import dev.catchup.spi.copy.Scrub;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Documents whose {@code _source} is right, but whose terms an earlier analyzer has written. */
class TermCheckTest extends IndexTestBase {
  private static final String WHITESPACE = "{\"analysis.analyzer.default.type\": \"whitespace\"}";
  private static final String TEXT_FIELD = "{\"type\": \"text\"}";
  private static final String AFFECTED = "{\"f\": \"Word\"}";
  private static final String UNAFFECTED = "{\"f\": \"word\"}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"type": "text"}                                          | "Two Words"
          {"type": "text", "index_options": "docs"}                 | ["a", "Two Words"]
          {"type": "match_only_text"}                               | "Two Words"
          {"type": "keyword", "fields": {"t": {"type": "text"}}}    | "Two Words"
          {"type": "nested", "properties": {"t": {"type": "text"}}} | [{"t": "a"}, {"t": "Word"}]
          """)
  void findsTextWhoseTermsAnEarlierAnalyzerHasWritten(String field, String value) throws Exception {
    createIndex("", field);
    String json = "{\"f\": %s}".formatted(value);
    sendRequest("PUT", "/_doc/before", json);
    changeAnalysis(WHITESPACE);
    sendRequest("PUT", "/_doc/after?refresh", json);

    assertThat(readRows(followIndex(index, Map.of())))
        .hasSize(2)
        .contains(createRow("after", json))
        .doesNotContain(createRow("before", json));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"type": "synonym", "synonyms": ["word, term"]}      | "a word"
          {"type": "edge_ngram", "min_gram": 1, "max_gram": 9} | "a word"
          {"type": "asciifolding", "preserve_original": true}  | "a wörd"
          {"type": "truncate", "length": 2}                    | 4711
          {"type": "truncate", "length": 2}                    | true
          {"type": "porter_stem"}                              | "words MANY"
          """)
  void findsValueThatLacksTermOfAddedFilter(String filter, String value) throws Exception {
    createIndex("", TEXT_FIELD);
    String json = "{\"f\": %s}".formatted(value.replace("MANY", "a ".repeat(11_000)));
    writeDocuments(3, "{\"f\": \"a\"}");
    sendRequest("PUT", "/_doc/before", json);
    changeAnalysis(
        """
        {"analysis": {"filter": {"added": %s}, "analyzer": {"default": {"tokenizer": "standard", "filter": ["added"]}}}}
        """
            .formatted(filter));
    sendRequest("PUT", "/_doc/after?refresh", json);

    assertThat(readRows(followIndex(index, Map.of())))
        .hasSize(5)
        .filteredOn(row -> row.rowHash() != createRow("", "{\"f\": \"a\"}").rowHash())
        .hasSize(2)
        .contains(createRow("after", json))
        .doesNotContain(createRow("before", json));
  }

  @Test
  void acceptsIntactValuesWhoseOffsetsMislead() throws Exception {
    createIndex(
        """
        "analysis": {
          "filter": {"l": {"type": "limit", "max_token_count": 2}},
          "analyzer": {"limited": {"char_filter": ["html_strip"], "tokenizer": "standard", "filter": ["l"]}}},
        """,
        """
        {"type": "text", "analyzer": "limited", "fields": {"k": {"type": "text", "analyzer": "keyword"}}}
        """);
    String[] texts = {"a b c d e f g", "<b>h</b> i", "cut \\ud83d", "", "j ".repeat(900), "k"};
    for (int i = 0; i < texts.length; i++) {
      sendRequest("PUT", "/_doc/" + i + "?refresh", "{\"f\": \"%s\"}".formatted(texts[i]));
    }

    assertThat(readRows(followIndex(index, Map.of())))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, texts.length)
                .mapToObj(i -> createRow("" + i, "{\"f\": \"%s\"}".formatted(texts[i])))
                .toList());
  }

  @Test
  void findsKeywordThatAnEarlierNormalizerHasWritten() throws Exception {
    createIndex(
        "\"analysis.normalizer.n.filter\": [\"lowercase\"],",
        "{\"type\": \"keyword\", \"normalizer\": \"n\"}");
    sendRequest("PUT", "/_doc/1?refresh", AFFECTED);
    CopyFollower follower = followIndex(index, Map.of());
    assertThat(readRows(follower)).containsExactly(createRow("1", AFFECTED));

    changeAnalysis("{\"analysis.normalizer.n.filter\": [\"uppercase\"]}");

    assertThat(readRows(follower)).hasSize(1).doesNotContain(createRow("1", AFFECTED));
  }

  /** A sample would miss that document. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOneAffectedDocumentCorruptUntilItIsRewritten(boolean isSettingRemoved)
      throws Exception {
    createIndex(
        isSettingRemoved ? "\"analysis.analyzer.default.type\": \"whitespace\"," : "", TEXT_FIELD);
    writeDocuments(2000, UNAFFECTED);
    sendRequest("PUT", "/_doc/affected?refresh", AFFECTED);
    CopyFollower follower = followIndex(index, Map.of());
    assertThat(readRows(follower)).contains(createRow("affected", AFFECTED));

    changeAnalysis(isSettingRemoved ? "{\"analysis.analyzer.default.type\": null}" : WHITESPACE);

    assertOnlyAffectedDocumentIsCorrupt(follower);
    follower.completeScrubPass();
    follower.resumeReader(follower.suspendReader());
    assertOnlyAffectedDocumentIsCorrupt(follower);
    if (!isSettingRemoved) {
      CopyFollower newFollower = followIndex(index, Map.of());
      newFollower.readUntil(() -> assertThat(hasUnreadReplica(newFollower)).isFalse());
      assertOnlyAffectedDocumentIsCorrupt(newFollower);
    }
    assertThat(
            follower
                .getCapability(RecordLookup.class)
                .readRecord(ShardId.of(0), "affected".getBytes(UTF_8)))
        .hasSize(1)
        .isNotEqualTo(
            followIndex(index, Map.of("stored_only_fields", List.of("f")))
                .getCapability(RecordLookup.class)
                .readRecord(ShardId.of(0), "affected".getBytes(UTF_8)));
    sendRequest("PUT", "/_doc/affected?refresh", AFFECTED);
    assertThat(readRows(follower)).contains(createRow("affected", AFFECTED));
  }

  @Test
  void provesNoRepairUntilANewReaderHasCheckedAllDocuments() throws Exception {
    createIndex("", TEXT_FIELD);
    writeDocuments(600, "{\"f\": \"%s\"}".formatted("word ".repeat(100)));
    sendRequest("PUT", "/_doc/affected?refresh", AFFECTED);
    changeAnalysis(WHITESPACE);
    CopyFollower follower = followIndex(index, Map.of());

    for (int read = 0; read < 5; read++) {
      follower.resumeReader(follower.suspendReader());
      boolean looksIntact = readRows(follower).contains(createRow("affected", AFFECTED));
      assertThat(hasUnreadReplica(follower)).isEqualTo(looksIntact);
    }

    assertThat(readRows(follower)).hasSize(601).doesNotContain(createRow("affected", AFFECTED));
  }

  /** Nothing shows the change of the analyzer, and the samples rarely have the document. */
  @Test
  void reachesEveryDocumentAcrossScrubsAndRestarts() throws Exception {
    createIndex("\"analysis.analyzer.default.type\": \"whitespace\",", TEXT_FIELD);
    writeDocuments(2000, UNAFFECTED);
    sendRequest("PUT", "/_doc/affected", AFFECTED);
    writeDocuments(18_000, UNAFFECTED);
    changeAnalysis("{\"analysis.analyzer.default.type\": null}");
    CopyFollower follower = followIndex(index, Map.of());
    follower.readChanges();

    for (int pass = 0; pass < 8; pass++) {
      assertThat(
              follower.getCapability(Scrub.class).scrubStorage(Long.MAX_VALUE).coverage().detail())
          .contains("has yet to reach all");
      follower.resumeReader(follower.suspendReader());
      follower.readChanges();
    }

    assertThat(readRows(follower)).hasSize(20_001).doesNotContain(createRow("affected", AFFECTED));
  }

  @Test
  @ExpectedToFail(value = "L20", withExceptions = AssertionError.class)
  void findsTermInExcess() throws Exception {
    createIndex("", TEXT_FIELD);
    String json = "{\"f\": \"the word\"}";
    sendRequest("PUT", "/_doc/before?refresh", json);
    changeAnalysis("{\"analysis.analyzer.default.type\": \"stop\"}");

    assertThat(readRows(followIndex(index, Map.of()))).doesNotContain(createRow("before", json));
  }

  @Test
  void checksAllDocumentsOnceTheSampleHasADefectiveOne() throws Exception {
    createIndex("\"analysis.analyzer.default.type\": \"whitespace\",", TEXT_FIELD);
    writeDocuments(120, AFFECTED);
    changeAnalysis("{\"analysis.analyzer.default.type\": null}");

    assertThat(readRows(followIndex(index, Map.of())))
        .hasSize(120)
        .noneMatch(row -> row.rowHash() == createRow("", AFFECTED).rowHash());
  }

  @Test
  void acceptsIntactDocumentsThatNoPhraseQueryFinds() throws Exception {
    createIndex(
        """
        "analysis": {
          "filter": {"s": {"type": "synonym_graph", "synonyms": ["ny, new york, big apple"]},
                     "g": {"type": "edge_ngram", "max_gram": 5}},
          "analyzer": {"graph": {"tokenizer": "standard", "filter": ["s"]},
                       "prefixes": {"tokenizer": "standard", "filter": ["g"]}}},
        """,
        """
        {"type": "text", "analyzer": "graph", "fields": {
          "p": {"type": "text", "analyzer": "prefixes", "search_analyzer": "keyword"},
          "d": {"type": "text", "index_options": "docs"}}}
        """);
    String manyWords =
        IntStream.range(0, 1500).mapToObj(i -> "w" + i).collect(Collectors.joining(" "));
    String[] texts = {"from ny to ny ".repeat(6), "in the big apple today", "", "?!", manyWords};
    for (int i = 0; i < texts.length; i++) {
      sendRequest("PUT", "/_doc/" + i + "?refresh", "{\"f\": \"%s\"}".formatted(texts[i]));
    }

    assertThat(readRows(followIndex(index, Map.of())))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, texts.length)
                .mapToObj(i -> createRow("" + i, "{\"f\": \"%s\"}".formatted(texts[i])))
                .toList());
  }

  /** Another field's value satisfies the exists query, and a sample would miss the document. */
  @ParameterizedTest
  @ValueSource(strings = {"text", "keyword"})
  void findsDocumentFromBeforeCopyTo(String targetType) throws Exception {
    String mapping =
        """
        {"properties": {"f": {"type": "keyword", "copy_to": %s},
          "g": {"type": "keyword", "copy_to": "all"}, "all": {"type": "%s"}}}
        """;
    index =
        cluster.createIndex(
            "{\"settings\": {\"number_of_replicas\": 0}, \"mappings\": %s}"
                .formatted(mapping.formatted("[]", targetType)));
    String json = "{\"f\": \"word\", \"g\": \"other\"}";
    writeDocuments(2000, "{\"g\": \"other\"}");
    sendRequest("PUT", "/_doc/affected?refresh", json);
    CopyFollower follower = followIndex(index, Map.of());
    follower.readUntil(() -> assertThat(hasUnreadReplica(follower)).isFalse());
    assertThat(readRows(follower)).contains(createRow("affected", json));

    sendRequest("PUT", "/_mapping", mapping.formatted("\"all\"", targetType));
    follower.completeScrubPass();

    assertThat(readRows(follower)).hasSize(2001).doesNotContain(createRow("affected", json));
    CopyFollower newFollower = followIndex(index, Map.of());
    newFollower.readUntil(() -> assertThat(hasUnreadReplica(newFollower)).isFalse());
    assertThat(readRows(newFollower)).hasSize(2001).doesNotContain(createRow("affected", json));
    assertThat(readRows(followIndex(index, Map.of("stored_only_fields", List.of("all")))))
        .contains(createRow("affected", json));
    sendRequest("PUT", "/_doc/affected?refresh", json);
    assertThat(readRows(follower)).contains(createRow("affected", json));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"type\": \"text\"}",
        "{\"type\": \"keyword\", \"ignore_above\": 3}",
        "{\"type\": \"long\", \"ignore_malformed\": true}"
      })
  void acceptsIntactTargetOfCopyTo(String target) throws Exception {
    index =
        cluster.createIndex(
            """
            {"settings": {"number_of_replicas": 0}, "mappings": {"properties": {"all": %1$s,
              "f": {"type": "text", "copy_to": "all"}, "n": {"type": "double", "copy_to": "all"},
              "o": {"type": "nested", "properties": {"own": %1$s, "f": {"type": "keyword", "copy_to": ["all", "o.own"]}}}}}}
            """
                .formatted(target));
    String[] documents = {
      "{\"f\": [\"Two Words\", \"a\", null]}",
      "{\"f\": \"\"}",
      "{\"n\": [1.50, 7, \"\"]}",
      "{\"o\": [{\"f\": \"a\"}, {\"f\": \"Two Words\"}]}"
    };
    for (int i = 0; i < documents.length; i++) {
      sendRequest("PUT", "/_doc/" + i + "?refresh", documents[i]);
    }

    assertThat(readRows(followIndex(index, Map.of())))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, documents.length)
                .mapToObj(i -> createRow("" + i, documents[i]))
                .toList());
  }

  @Test
  void acceptsEmptyValueOfNormalizedWildcard() throws Exception {
    createIndex("", "{\"type\": \"wildcard\", \"normalizer\": \"lowercase\"}");
    String json = "{\"f\": [\"\", \"Word\"]}";
    sendRequest("PUT", "/_doc/1?refresh", json);

    assertThat(readRows(followIndex(index, Map.of()))).containsExactly(createRow("1", json));
  }

  private void assertOnlyAffectedDocumentIsCorrupt(CopyFollower follower) throws Exception {
    long unaffectedHash = createRow("", UNAFFECTED).rowHash();
    assertThat(readRows(follower))
        .hasSize(2001)
        .filteredOn(row -> row.rowHash() != unaffectedHash)
        .hasSize(1)
        .doesNotContain(createRow("affected", AFFECTED));
  }

  private void createIndex(String settings, String field) throws Exception {
    index =
        cluster.createIndex(
            "{\"settings\": {%s \"number_of_replicas\": 0}, \"mappings\": {\"properties\": {\"f\": %s}}}"
                .formatted(settings, field));
  }

  private void writeDocuments(int count, String json) throws Exception {
    sendRequest("POST", "/_bulk?refresh", ("{\"index\": {}}\n" + json + "\n").repeat(count));
  }

  private void changeAnalysis(String settings) throws Exception {
    sendRequest("POST", "/_close", "");
    sendRequest("PUT", "/_settings", settings);
    sendRequest("POST", "/_open", "");
  }
}
