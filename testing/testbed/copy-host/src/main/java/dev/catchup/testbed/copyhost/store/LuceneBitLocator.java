package dev.catchup.testbed.copyhost.store;

import dev.catchup.testbed.common.copyhost.StoredRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.codecs.StoredFieldsReader;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.StoredFields;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;

/**
 * Finds a bit that changes the title or body of one document and nothing else. Stored fields are
 * compressed, so candidates are tried on a temporary copy of the segment.
 */
final class LuceneBitLocator {
  private static final int MAX_DOCUMENTS_PER_BLOCK = 1024;
  private static final int CANDIDATE_BYTE_COUNT = 160;

  private final SegmentReader segment;
  private final SegmentInfo info;
  private final int documentId;
  private final int firstNeighborId;

  private LuceneBitLocator(SegmentReader segment, int documentId) {
    this.segment = segment;
    this.documentId = documentId;
    info = segment.getSegmentInfo().info;
    firstNeighborId = Math.max(0, documentId - MAX_DOCUMENTS_PER_BLOCK);
  }

  static Optional<LuceneBitLocator> findDocument(DirectoryReader reader, String key)
      throws IOException {
    for (SegmentReader segment : LuceneRowCodec.listSegments(reader)) {
      List<Integer> documentIds = LuceneRowCodec.findLiveDocuments(segment, key);
      if (!documentIds.isEmpty()) {
        return Optional.of(new LuceneBitLocator(segment, documentIds.getFirst()));
      }
    }
    return Optional.empty();
  }

  String getSegmentName() {
    return info.name;
  }

  StoredRow readRow() throws IOException {
    return LuceneRowCodec.readRow(segment, documentId);
  }

  Optional<BitFlip> locateBit(Path indexDirectory) throws IOException {
    String fileName = info.name + (info.getUseCompoundFile() ? ".cfs" : ".fdt");
    BytesRef marker =
        segment.storedFields().document(documentId).getBinaryValue(LuceneRowCodec.MARKER_FIELD);
    byte[] pattern = BytesRef.deepCopyOf(marker).bytes;
    long markerOffset = BitFlip.findBytes(indexDirectory.resolve(fileName), pattern, 0);
    if (markerOffset < 0) {
      return Optional.empty();
    }
    Path trialPath = Files.createTempDirectory(indexDirectory.getParent(), "bit-flip");
    try {
      for (String name : info.files()) {
        Files.copy(indexDirectory.resolve(name), trialPath.resolve(name));
      }
      return tryCandidates(trialPath, fileName, markerOffset + pattern.length);
    } finally {
      IOUtils.rm(trialPath);
    }
  }

  private Optional<BitFlip> tryCandidates(Path trialPath, String fileName, long firstOffset)
      throws IOException {
    List<StoredRow> original = readNeighborhood(trialPath);
    long endOffset =
        Math.min(firstOffset + CANDIDATE_BYTE_COUNT, Files.size(trialPath.resolve(fileName)));
    for (long offset = firstOffset; offset < endOffset; offset++) {
      BitFlip candidate = new BitFlip(fileName, offset);
      candidate.invertBit(trialPath);
      if (isIsolatedChange(original, trialPath)) {
        return Optional.of(candidate);
      }
      candidate.invertBit(trialPath);
    }
    return Optional.empty();
  }

  private boolean isIsolatedChange(List<StoredRow> original, Path trialPath) {
    List<StoredRow> changed;
    try {
      changed = readNeighborhood(trialPath);
    } catch (IOException | RuntimeException | AssertionError undecodableBlock) {
      return false;
    }
    int index = documentId - firstNeighborId;
    StoredRow expected = original.get(index);
    StoredRow actual = changed.set(index, expected);
    return changed.equals(original)
        && expected.key().equals(actual.key())
        && hasOneChangedLetter(expected.json(), actual.json());
  }

  /** A changed letter also changes a term, whereas a changed space might not. */
  private static boolean hasOneChangedLetter(String expected, String actual) {
    int index = Arrays.mismatch(expected.toCharArray(), actual.toCharArray());
    return index >= 0
        && expected.length() == actual.length()
        && Character.isLetter(expected.charAt(index))
        && expected.substring(index + 1).equals(actual.substring(index + 1));
  }

  /** Reads every document that may share a compressed block with the target. */
  private List<StoredRow> readNeighborhood(Path trialPath) throws IOException {
    int endId = Math.min(segment.maxDoc(), documentId + MAX_DOCUMENTS_PER_BLOCK);
    List<StoredRow> rows = new ArrayList<>();
    try (Directory directory = FSDirectory.open(trialPath);
        Directory files =
            info.getUseCompoundFile()
                ? info.getCodec().compoundFormat().getCompoundReader(directory, info)
                : directory;
        StoredFieldsReader reader =
            info.getCodec()
                .storedFieldsFormat()
                .fieldsReader(files, info, segment.getFieldInfos(), IOContext.DEFAULT)) {
      StoredFields fields = reader.getMergeInstance();
      for (int id = firstNeighborId; id < endId; id++) {
        rows.add(LuceneRowCodec.decodeRow(fields.document(id), 0));
      }
    }
    return rows;
  }
}
