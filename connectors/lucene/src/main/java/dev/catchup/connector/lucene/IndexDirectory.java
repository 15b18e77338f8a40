package dev.catchup.connector.lucene;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.StandardDirectoryReader;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NoLockFactory;

/** A read-only index directory that opens single segments from pinned files. */
final class IndexDirectory extends FilterDirectory {
  /** Takes precedence over the files on disk while a segment is being opened. */
  private final Map<String, IndexInput> pinnedInputs = new HashMap<>();

  private IndexDirectory(Path path) throws IOException {
    super(new MMapDirectory(path, NoLockFactory.INSTANCE));
  }

  static IndexDirectory openDirectory(Path path) throws IOException {
    // MMapDirectory would create a missing directory.
    if (!Files.isDirectory(path)) {
      throw new IOException("path " + path + " is not a directory");
    }
    return new IndexDirectory(path);
  }

  @Override
  public IndexInput openInput(String name, IOContext context) throws IOException {
    IndexInput pinned = pinnedInputs.get(name);
    return pinned == null ? in.openInput(name, context) : pinned.slice(name, 0, pinned.length());
  }

  /**
   * Opens a reader whose only leaf is {@code segment}, which was read from this directory.
   *
   * @param flippedBits by file name, the index of a bit that the reader sees inverted
   */
  DirectoryReader openSegment(
      SegmentCommitInfo segment, Collection<PinnedFile> files, Map<String, Long> flippedBits)
      throws IOException {
    try {
      for (PinnedFile file : files) {
        Long bitIndex = flippedBits.get(file.getName());
        IndexInput input = file.createInput();
        pinnedInputs.put(
            file.getName(), bitIndex == null ? input : new BitFlippingInput(input, bitIndex));
      }
      SegmentInfos commit = new SegmentInfos(segment.info.getMinVersion().major);
      commit.add(segment);
      return StandardDirectoryReader.open(this, commit, List.of(), null, null);
    } finally {
      pinnedInputs.clear();
    }
  }

  static SegmentReader getOnlyLeaf(DirectoryReader reader) {
    return (SegmentReader) reader.leaves().getFirst().reader();
  }
}
