package dev.catchup.connector.lucene.segment;

import dev.catchup.connector.lucene.row.RowTable;
import java.util.function.IntConsumer;
import org.apache.lucene.util.FixedBitSet;

/** Some documents of one segment. */
record DocumentSet(RowTable table, FixedBitSet documents) {
  void forEachDocument(IntConsumer consumer) {
    for (int document = 0; document < documents.length(); document++) {
      document = documents.nextSetBit(document);
      if (document >= documents.length()) {
        return;
      }
      consumer.accept(document);
    }
  }
}
