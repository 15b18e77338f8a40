package dev.catchup.testbed.common.document;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DocumentGeneratorTest {
  private static final long TIME_MILLIS = 1_800_000_000_000L;

  @Test
  void generatesRepeatableDocumentsOfExactSize() {
    DocumentGenerator generator = new DocumentGenerator(7);
    DocumentGenerator sameSeedGenerator = new DocumentGenerator(7);
    for (int i = 0; i < 20_000; i++) {
      int size = DocumentGenerator.MIN_VALUE_BYTES + i % 200;
      byte[] json = generator.generateDocument(KeyKind.COLD, size, TIME_MILLIS);
      Document document = Document.parseJson(json);

      assertThat(json)
          .hasSize(size)
          .isEqualTo(sameSeedGenerator.generateDocument(KeyKind.COLD, size, TIME_MILLIS));
      assertThat(document.body()).isNotBlank();
      assertThat(document.acl()).isNotEmpty().doesNotHaveDuplicates();
      assertThat(document.state()).isNotEqualTo(Document.ARCHIVED_STATE);
    }
  }
}
