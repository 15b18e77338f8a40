package dev.catchup.connector.lucene.row;

import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.RowHasher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.TaskExecutor;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Adds the postings of one text field to the row hashes of a segment. */
final class PostingsHasher {
  /** Larger segments are split into document ranges that are hashed in parallel. */
  private static final int MIN_RANGE_SIZE = 250_000;

  private final RowHasher hasher;
  private final int fieldIndex;
  private final long[] rowHashes;
  private final @Nullable MergeCheck check;

  PostingsHasher(RowHasher hasher, int fieldIndex, long[] rowHashes, @Nullable MergeCheck check) {
    this.hasher = hasher;
    this.fieldIndex = fieldIndex;
    this.rowHashes = rowHashes;
    this.check = check;
  }

  /** Returns the weighted sum of the check's expected documents, whose rows it does not change. */
  long hashField(SegmentReader reader, FieldInfo info, DocumentRange documents) throws IOException {
    Terms terms = reader.terms(info.name);
    if (terms == null) {
      return 0;
    }
    if (!terms.hasPositions()) {
      throw new ConfigurationMismatchException(
          "text field '%s' must be indexed with positions, but has %s; declare it as string if it is not analyzed"
              .formatted(info.name, info.getIndexOptions()));
    }
    int processorCount = Runtime.getRuntime().availableProcessors();
    int rangeCount = Math.clamp(documents.size() / MIN_RANGE_SIZE, 1, processorCount);
    int rangeSize = Math.ceilDiv(documents.size(), rangeCount);
    List<Callable<Long>> tasks = new ArrayList<>();
    for (int range = 0; range < rangeCount; range++) {
      int start = documents.start() + range * rangeSize;
      tasks.add(() -> hashRange(terms.iterator(), start, start + rangeSize));
    }
    List<Long> sums = new TaskExecutor(ForkJoinPool.commonPool()).invokeAll(tasks);
    return sums.stream().mapToLong(Long::longValue).sum();
  }

  private long hashRange(TermsEnum terms, int startDocument, int endDocument) throws IOException {
    long weightedSum = 0;
    PostingsEnum postings = null;
    for (BytesRef term = terms.next(); term != null; term = terms.next()) {
      postings = terms.postings(postings, PostingsEnum.POSITIONS);
      if (postings.advance(startDocument) < endDocument) {
        weightedSum += hashPostings(postings, hashTerm(term), endDocument);
      }
    }
    return weightedSum;
  }

  private long hashPostings(PostingsEnum postings, long termHash, int endDocument)
      throws IOException {
    long weightedSum = 0;
    for (int document = postings.docID(); document < endDocument; document = postings.nextDoc()) {
      long sum = 0;
      for (int i = postings.freq(); i > 0; i--) {
        sum += hasher.hashPosting(termHash, postings.nextPosition());
      }
      if (check != null && check.getExpectedDocuments().get(document)) {
        weightedSum += check.getWeight(document) * sum;
      } else {
        rowHashes[document] += sum;
      }
    }
    return weightedSum;
  }

  /** Of the hasher's methods, only {@code hashPosting} may be called concurrently. */
  private synchronized long hashTerm(BytesRef term) {
    return hasher.hashTerm(fieldIndex, term.bytes, term.offset, term.length);
  }
}
