package dev.catchup.connector.opensearch.files;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.IndexFormatTooNewException;
import org.apache.lucene.index.IndexFormatTooOldException;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.store.NoLockFactory;

/** Checks that a directory has the files of its last Lucene commit, which a listing cannot tell. */
final class CommitFiles {
  private CommitFiles() {}

  /** Returns the lost files, or the commit's own if it or a segment's description is unreadable. */
  static List<String> listLostNames(Path path) throws IOException {
    try (Directory directory = new NIOFSDirectory(path, NoLockFactory.INSTANCE)) {
      String commitName = SegmentInfos.getLastCommitSegmentsFileName(directory);
      if (commitName == null) {
        return List.of("segments_N");
      }
      List<String> names = listLostNames(path, directory, commitName);
      // A later commit deletes files.
      return commitName.equals(SegmentInfos.getLastCommitSegmentsFileName(directory))
          ? names
          : List.of();
    }
  }

  private static List<String> listLostNames(Path path, Directory directory, String commitName)
      throws IOException {
    try {
      return SegmentInfos.readCommit(directory, commitName).files(false).stream()
          .filter(name -> Files.notExists(path.resolve(name)))
          .toList();
    } catch (CorruptIndexException | NoSuchFileException | FileNotFoundException _) {
      return List.of(commitName);
    } catch (IllegalArgumentException | IndexFormatTooOldException | IndexFormatTooNewException _) {
      // The index has a plugin's codec or another Lucene version, so only listed files are known.
      return List.of();
    }
  }
}
