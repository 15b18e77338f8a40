package dev.catchup.connector.lucene.segment;

import dev.catchup.connector.lucene.row.MergeCheck;
import dev.catchup.connector.lucene.row.RowDeriver;
import dev.catchup.connector.lucene.row.RowTable;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.util.FixedBitSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The segments that a commit has dropped, whose rows predict those of its merged segments. */
public final class MergeInputs {
  private static final Logger LOGGER = LoggerFactory.getLogger(MergeInputs.class);

  private final List<SegmentRows> inputs;

  /** By input or merged segment, the live documents that a merge has moved unchanged. */
  private final IdentityHashMap<RowTable, FixedBitSet> movedDocuments = new IdentityHashMap<>();

  public MergeInputs(List<SegmentRows> inputs) {
    this.inputs = inputs;
    for (SegmentRows input : inputs) {
      movedDocuments.put(input.table(), new FixedBitSet(input.liveDocuments().length()));
    }
  }

  boolean isEmpty() {
    return inputs.isEmpty();
  }

  /** Returns the table that {@link RowDeriver#deriveRows} gives for an intact merged segment. */
  RowTable deriveTable(RowDeriver deriver, SegmentReader reader, FixedBitSet undeletedDocuments)
      throws IOException {
    MergeCheck check = deriver.startCheck(reader);
    List<DocumentSet> candidates = inputs.stream().map(this::listUnmovedDocuments).toList();
    boolean isSorted = reader.getMetaData().sort() != null;
    new PredecessorSearch(candidates, isSorted).predictRows(check, undeletedDocuments);
    if (!deriver.finishCheck(reader, check)) {
      LOGGER.debug("segment {} differs from its inputs; hashing its rows", reader.getSegmentName());
      return new RowTable(deriver.deriveRows(reader));
    }
    for (int i = 0; i < inputs.size(); i++) {
      FixedBitSet documents = inputs.get(i).liveDocuments().clone();
      documents.andNot(candidates.get(i).documents());
      movedDocuments.put(inputs.get(i).table(), documents);
    }
    RowTable table = new RowTable(check.getColumns());
    movedDocuments.put(table, check.getExpectedDocuments());
    return table;
  }

  /** Removes from {@code set} the documents whose rows a merge has only moved. */
  void removeMovedDocuments(DocumentSet set) {
    FixedBitSet documents = movedDocuments.get(set.table());
    if (documents != null) {
      set.documents().andNot(documents);
    }
  }

  private DocumentSet listUnmovedDocuments(SegmentRows input) {
    DocumentSet set = new DocumentSet(input.table(), input.liveDocuments().clone());
    removeMovedDocuments(set);
    return set;
  }
}
