package dev.catchup.testbed.copyhost.store;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.lucene.index.FilterMergePolicy;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.TieredMergePolicy;

/** Keeps pinned segments out of merges: a checksum failure in a merge closes the index writer. */
final class PinningMergePolicy extends FilterMergePolicy {
  /** A segment occurs once for each of its flipped bits. */
  private final List<String> pinnedSegmentNames = new CopyOnWriteArrayList<>();

  PinningMergePolicy() {
    // Tolerating more deleted documents saves the CPU time of rewriting large segments.
    super(new TieredMergePolicy().setDeletesPctAllowed(50));
  }

  void pinSegment(String segmentOrFileName) {
    pinnedSegmentNames.add(IndexFileNames.parseSegmentName(segmentOrFileName));
  }

  void unpinSegment(String segmentOrFileName) {
    pinnedSegmentNames.remove(IndexFileNames.parseSegmentName(segmentOrFileName));
  }

  @Override
  public MergeSpecification findMerges(
      MergeTrigger trigger, SegmentInfos segments, MergeContext context) throws IOException {
    SegmentInfos mergeable = new SegmentInfos(segments.getIndexCreatedVersionMajor());
    for (SegmentCommitInfo segment : segments) {
      if (!pinnedSegmentNames.contains(segment.info.name)) {
        mergeable.add(segment);
      }
    }
    return super.findMerges(trigger, mergeable, context);
  }
}
