package dev.catchup.connector.lucene;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.catchup.connector.contract.RecordingCopySink.Row;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.document.Document;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.junit.jupiter.api.Test;

class DamagedSegmentTest extends IndexTestBase {
  private static final int DOCUMENT_COUNT = 1500;

  private final List<String> bodies = new ArrayList<>();
  private final List<Row> intactRows = new ArrayList<>();

  private void writeSegment(boolean usesCompoundFile) throws IOException {
    openIndex(
        config ->
            config.setUseCompoundFile(usesCompoundFile).setMergePolicy(NoMergePolicy.INSTANCE));
    Random random = new Random(1);
    for (int keyNumber = 0; keyNumber < DOCUMENT_COUNT; keyNumber++) {
      bodies.add(createText(random, 25));
      intactRows.add(projectRow(keyNumber, keyNumber, bodies.getLast()));
      writeDocument(keyNumber);
    }
    index.getWriter().commit();
    assertThat(scrubAndFindDamagedKeys()).isEmpty();
  }

  @Test
  void namesExactlyTheDocumentsWhoseStoredFieldsChanged() throws IOException {
    writeSegment(false);
    Path file = index.findFile(".fdt");
    Random random = new Random(2);
    for (int i = 0; i < 15; i++) {
      long bitIndex = 8 * random.nextLong(100, Files.size(file) - 100) + random.nextInt(8);
      IndexFixture.flipBit(file, bitIndex);
      Set<Integer> changedKeys = findKeysWithChangedStoredFields(file.getParent());
      assertThat(scrubAndFindDamagedKeys())
          .as("bitIndex=%d", bitIndex)
          .hasSize(changedKeys.isEmpty() ? DOCUMENT_COUNT : changedKeys.size())
          .containsAll(changedKeys);
      IndexFixture.flipBit(file, bitIndex);
      assertThat(scrubAndFindDamagedKeys()).isEmpty();
    }
  }

  @Test
  void reportsEveryFlippedBitOfCompoundFile() throws IOException {
    writeSegment(true);
    Path file = index.findFile(".cfs");
    Random random = new Random(3);
    long bitCount = 8 * Files.size(file);
    List<Long> bitIndexes = new ArrayList<>(List.of(0L, bitCount - 1));
    random.longs(60, 0, bitCount).forEach(bitIndexes::add);
    for (long bitIndex : bitIndexes) {
      IndexFixture.flipBit(file, bitIndex);
      assertThat(scrubAndFindDamagedKeys()).as("bitIndex=%d", bitIndex).isNotEmpty();
      IndexFixture.flipBit(file, bitIndex);
    }
    assertThat(scrubAndFindDamagedKeys()).isEmpty();
  }

  @Test
  void acceptsRewrittenDocumentsAlsoAfterRestart() throws IOException {
    writeSegment(false);
    Path file = index.findFile(".pos");
    IndexFixture.flipBit(file, 8 * (Files.size(file) / 2));
    Set<Integer> damagedKeys = scrubAndFindDamagedKeys();
    assertThat(damagedKeys).hasSizeBetween(1, DOCUMENT_COUNT / 10);
    follower.close();
    assertThat(findDamagedKeys()).as("first read of a new reader").isEqualTo(damagedKeys);

    for (int keyNumber : damagedKeys) {
      writeDocument(keyNumber);
    }
    index.getWriter().commit();
    assertThat(scrubAndFindDamagedKeys()).isEmpty();
    follower.close();
    assertThat(scrubAndFindDamagedKeys()).isEmpty();
  }

  @Test
  void reportsWholeSegmentForDamageThatCannotBeLocated() throws IOException {
    writeSegment(false);
    Path file = index.findFile(".fdt");
    IndexFixture.flipBit(file, 8_000);
    IndexFixture.flipBit(file, 9_000);
    assertThat(scrubAndFindDamagedKeys()).hasSize(DOCUMENT_COUNT);
  }

  @Test
  void throwsAfterScrubFindsDeletedFile() throws IOException {
    writeSegment(false);
    Files.delete(index.findFile(".fdt"));
    assertThatIOException().isThrownBy(this::scrubAndFindDamagedKeys).withMessageContaining(".fdt");
  }

  @Test
  void throwsAfterScrubFindsTruncatedFile() throws IOException {
    writeSegment(true);
    try (FileChannel channel = FileChannel.open(index.findFile(".cfs"), StandardOpenOption.WRITE)) {
      channel.truncate(1000);
    }
    assertThatIOException().isThrownBy(this::scrubAndFindDamagedKeys);
  }

  private void writeDocument(int keyNumber) throws IOException {
    Document document = createDocument(keyNumber, keyNumber, bodies.get(keyNumber));
    index.getWriter().updateDocument(createKeyTerm(keyNumber), document);
  }

  private Set<Integer> scrubAndFindDamagedKeys() throws IOException {
    follower.readChanges();
    follower.completeScrubPass();
    return findDamagedKeys();
  }

  private Set<Integer> findDamagedKeys() throws IOException {
    List<Row> rows = readRows();
    assertThat(rows).hasSize(DOCUMENT_COUNT);
    Set<Row> rowSet = Set.copyOf(rows);
    return Set.copyOf(
        IntStream.range(0, DOCUMENT_COUNT)
            .filter(keyNumber -> !rowSet.contains(intactRows.get(keyNumber)))
            .boxed()
            .toList());
  }

  /** Reads the stored fields as a search does; document numbers equal key numbers. */
  private Set<Integer> findKeysWithChangedStoredFields(Path indexPath) throws IOException {
    Set<Integer> changedKeys = new HashSet<>();
    try (Directory files = FSDirectory.open(indexPath);
        DirectoryReader reader = DirectoryReader.open(files)) {
      for (int keyNumber = 0; keyNumber < DOCUMENT_COUNT; keyNumber++) {
        int document = keyNumber;
        Optional<List<String>> values =
            Decoding.tryRun(() -> reader.storedFields().document(document))
                .map(fields -> Arrays.asList(fields.get("id"), fields.get("body")));
        if (!values.equals(Optional.of(List.of("key-" + keyNumber, bodies.get(keyNumber))))) {
          changedKeys.add(keyNumber);
        }
      }
    }
    return changedKeys;
  }
}
