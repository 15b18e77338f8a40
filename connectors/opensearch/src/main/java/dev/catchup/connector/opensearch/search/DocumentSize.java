package dev.catchup.connector.opensearch.search;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/** A live document, and about how many bytes its {@code _source} has. */
public record DocumentSize(long seqNo, int byteCount) {
  static final int MAX_PAGE_DOCUMENT_COUNT = 1000;

  /** A node holds a response on its heap several times over, and no setting limits its size. */
  private static final long MAX_PAGE_BYTE_COUNT = 4 << 20;

  /** Returns the sequence numbers of each request. Only a single document can exceed the limit. */
  static List<LongList> splitIntoPages(List<DocumentSize> documents, int maxDocumentCount) {
    List<LongList> pages = new ArrayList<>();
    long pageByteCount = 0;
    for (DocumentSize document : documents) {
      pageByteCount += document.byteCount;
      if (pages.isEmpty()
          || pages.getLast().size() == maxDocumentCount
          || pageByteCount > MAX_PAGE_BYTE_COUNT) {
        pages.add(new LongArrayList());
        pageByteCount = document.byteCount;
      }
      pages.getLast().add(document.seqNo);
    }
    return pages;
  }
}
