package dev.catchup.connector.lucene;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The pinned files of one segment at one commit, and the derivation of its rows from them. */
final class Segment {
  private static final Logger LOGGER = LoggerFactory.getLogger(Segment.class);

  private final IndexDirectory directory;
  private final SegmentCommitInfo info;
  private final Map<String, PinnedFile> files = new TreeMap<>();

  /** By file name, the bit that turns the mapped contents into the intact ones. */
  private final Map<String, Long> corrections = new HashMap<>();

  /** By file name, the bit that is flipped on disk while the page cache is still intact. */
  private final Map<String, Long> diskOnlyFlips = new HashMap<>();

  private boolean hasUnlocatedDamage;

  Segment(IndexDirectory directory, SegmentCommitInfo info) {
    this.directory = directory;
    this.info = info;
  }

  /** Segment names are reused after a restore; IDs are random. */
  static String getId(SegmentCommitInfo info) {
    return HexFormat.of().formatHex(info.info.getId());
  }

  /**
   * Opens the files, sharing the immutable ones with {@code previous}.
   *
   * @param openedFiles receives each new file, which the caller closes
   */
  void pinFiles(@Nullable Segment previous, Collection<PinnedFile> openedFiles) throws IOException {
    for (String name : info.files()) {
      // A deletion or update file can have other contents under the same name after a restore.
      boolean isSameFile =
          previous != null && (info.info.files().contains(name) || previous.hasCommitId(info));
      PinnedFile file = previous != null && isSameFile ? previous.files.get(name) : null;
      if (file == null || file.needsReopen()) {
        file = new PinnedFile(directory, name, file);
        openedFiles.add(file);
      }
      files.put(name, file);
    }
  }

  Collection<PinnedFile> getFiles() {
    return files.values();
  }

  /** Returns whether neither {@code latestInfo} nor the scrub shows a change. */
  boolean isCurrent(SegmentCommitInfo latestInfo) {
    return hasCommitId(latestInfo) && getFiles().stream().noneMatch(PinnedFile::needsReopen);
  }

  /** Verifies the newly pinned files, then derives the rows unless {@code previous} has them. */
  SegmentRows readRows(RowDeriver deriver, @Nullable SegmentRows previous) throws IOException {
    Map<String, FileChecksums> baselines = new HashMap<>();
    String damageSignature =
        verifyFiles(previous == null ? Map.of() : previous.baselines(), baselines);
    try (DirectoryReader intact = directory.openSegment(info, getFiles(), corrections)) {
      SegmentReader reader = IndexDirectory.getOnlyLeaf(intact);
      String signature = damageSignature + computeUpdateSignature(deriver, reader);
      RowTable table;
      if (previous != null && previous.contentSignature().equals(signature)) {
        table = previous.table();
      } else {
        RowTable.Columns columns = deriver.deriveRows(reader);
        if (!damageSignature.isEmpty()) {
          markDamagedDocuments(deriver, reader, columns);
        }
        table = new RowTable(columns);
      }
      return new SegmentRows(signature, table, findLiveDocuments(reader, table), baselines);
    }
  }

  void forEachKey(RowDeriver deriver, RowDeriver.KeyConsumer consumer) throws IOException {
    try (DirectoryReader intact = directory.openSegment(info, getFiles(), corrections)) {
      deriver.forEachKey(IndexDirectory.getOnlyLeaf(intact), consumer);
    }
  }

  private boolean hasCommitId(SegmentCommitInfo other) {
    return info.getId() != null && Arrays.equals(info.getId(), other.getId());
  }

  /** Locates flipped bits, fills {@code baselines}, and returns "" if every file is intact. */
  private String verifyFiles(
      Map<String, FileChecksums> previousBaselines, Map<String, FileChecksums> baselines)
      throws IOException {
    StringBuilder damageSignature = new StringBuilder();
    for (PinnedFile file : getFiles()) {
      FileChecksums checksums = file.getWorstChecksums();
      FileChecksums mapped = file.getMappedChecksums();
      FileChecksums baseline = mapped.isIntact() ? mapped : previousBaselines.get(file.getName());
      if (baseline != null) {
        baselines.put(file.getName(), baseline);
      }
      if (!checksums.isIntact()) {
        damageSignature.append(file.getName()).append('!').append(checksums.getSignature());
        Map<String, Long> flippedBits = mapped.isIntact() ? diskOnlyFlips : corrections;
        OptionalLong bitIndex = checksums.locateFlippedBit(baseline);
        bitIndex.ifPresent(bit -> flippedBits.put(file.getName(), bit));
        hasUnlocatedDamage |= bitIndex.isEmpty();
      }
    }
    return damageSignature.toString();
  }

  /** Identifies the doc-values updates that affect rows; soft deletes are not among them. */
  private String computeUpdateSignature(RowDeriver deriver, SegmentReader reader)
      throws IOException {
    StringBuilder signature = new StringBuilder();
    for (FieldInfo field : reader.getFieldInfos()) {
      if (field.getDocValuesGen() != -1 && deriver.readsField(field.name)) {
        signature.append('/').append(field.number).append('@').append(field.getDocValuesGen());
        Set<String> names = info.getDocValuesUpdatesFiles().getOrDefault(field.number, Set.of());
        for (PinnedFile file : getFiles()) {
          if (names.contains(file.getName())) {
            signature.append(',').append(file.getMappedChecksums().getSignature());
          }
        }
      }
    }
    return signature.toString();
  }

  /** Marks the documents that the damage changed, or all if it cannot be attributed to any. */
  private void markDamagedDocuments(
      RowDeriver deriver, SegmentReader intact, RowTable.Columns columns) {
    Optional<FixedBitSet> changedDocuments =
        hasUnlocatedDamage
            ? Optional.empty()
            : Decoding.tryRun(() -> findChangedDocuments(deriver, intact, columns))
                .filter(documents -> !documents.scanIsEmpty());
    IntStream.range(0, intact.maxDoc())
        .filter(document -> changedDocuments.isEmpty() || changedDocuments.get().get(document))
        .forEach(columns::markDamaged);
    LOGGER.warn(
        "Segment {} in {} fails its checksum; {} of {} documents are reported as corrupt",
        info.info.name,
        directory.getDelegate(),
        changedDocuments.map(FixedBitSet::cardinality).orElse(intact.maxDoc()),
        intact.maxDoc());
  }

  private FixedBitSet findChangedDocuments(
      RowDeriver deriver, SegmentReader intact, RowTable.Columns columns) throws IOException {
    try (DirectoryReader damaged = directory.openSegment(info, getFiles(), diskOnlyFlips)) {
      return DamageAttribution.findChangedDocuments(
          deriver, intact, columns, IndexDirectory.getOnlyLeaf(damaged));
    }
  }

  private static FixedBitSet findLiveDocuments(SegmentReader reader, RowTable table)
      throws IOException {
    FixedBitSet documents = table.copyDocumentsWithRows();
    if (reader.getLiveDocs() != null) {
      reader.getLiveDocs().applyMask(documents, 0);
    }
    String softDeletesField = reader.getFieldInfos().getSoftDeletesField();
    DocIdSetIterator softDeletes =
        softDeletesField == null
            ? null
            : FieldExistsQuery.getDocValuesDocIdSetIterator(softDeletesField, reader);
    while (softDeletes != null && softDeletes.nextDoc() != NO_MORE_DOCS) {
      documents.clear(softDeletes.docID());
    }
    return documents;
  }
}
