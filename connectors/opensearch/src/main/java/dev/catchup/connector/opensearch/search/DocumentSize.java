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

  /** Returns the size of {@code json} if a sink has escaped each character outside ASCII. */
  public static int estimateByteCount(byte[] json) {
    long byteCount = 0;
    for (byte value : json) {
      boolean isContinuation = (value & 0xc0) == 0x80;
      boolean isSurrogatePair = (value & 0xf0) == 0xf0;
      byteCount += value >= 0 ? 1 : isContinuation ? 0 : isSurrogatePair ? 12 : 6;
    }
    return Math.clamp(byteCount, 0, Integer.MAX_VALUE);
  }

  /**
   * Returns the sequence numbers of each request. Only the documents of one sequence number can
   * exceed the limits, because a query cannot separate them.
   */
  static List<LongList> splitIntoPages(List<DocumentSize> documents, int maxDocumentCount) {
    List<LongList> pages = new ArrayList<>();
    long pageByteCount = 0;
    int end = 0;
    while (end < documents.size()) {
      int start = end;
      long byteCount = 0;
      while (end < documents.size() && documents.get(end).seqNo == documents.get(start).seqNo) {
        byteCount += documents.get(end++).byteCount;
      }
      pageByteCount += byteCount;
      if (pages.isEmpty()
          || pages.getLast().size() + end - start > maxDocumentCount
          || pageByteCount > MAX_PAGE_BYTE_COUNT) {
        pages.add(new LongArrayList());
        pageByteCount = byteCount;
      }
      documents.subList(start, end).forEach(document -> pages.getLast().add(document.seqNo));
    }
    return pages;
  }
}
