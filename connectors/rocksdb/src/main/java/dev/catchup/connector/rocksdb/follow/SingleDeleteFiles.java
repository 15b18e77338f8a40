package dev.catchup.connector.rocksdb.follow;

import dev.catchup.connector.rocksdb.key.KeySpace;
import dev.catchup.connector.rocksdb.log.ManifestTailer.FileChange;
import dev.catchup.connector.rocksdb.log.TableFile;
import dev.catchup.connector.rocksdb.table.TombstoneCounter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The live SST files that may hold a SingleDelete which the WAL has not shown. A file with such
 * unread writes is a candidate until an inspection proves that it has none.
 */
final class SingleDeleteFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SingleDeleteFiles.class);

  private final Set<Long> candidateNumbers = new HashSet<>();
  private final NavigableMap<Long, TableFile> uninspectedFiles = new TreeMap<>();

  void addCandidates(Collection<TableFile> files, Predicate<TableFile> hasUnreadWrites) {
    for (TableFile file : files) {
      if (hasUnreadWrites.test(file) && candidateNumbers.add(file.number())) {
        uninspectedFiles.put(file.number(), file);
      }
    }
  }

  /** Schedules the range of each compacted candidate, whose outputs become candidates. */
  void applyChange(FileChange change, RescanSchedule schedule) {
    for (TableFile file : change.deletedFiles()) {
      if (candidateNumbers.remove(file.number())) {
        uninspectedFiles.remove(file.number());
        schedule.addPacedRange(file.keyRange());
        addCandidates(change.addedFiles(), _ -> true);
      }
    }
  }

  /** Begins with the newest files, which the writer compacts first. */
  void inspectFiles(Path directory, KeySpace keySpace) {
    for (TableFile file : uninspectedFiles.descendingMap().values()) {
      Path path = directory.resolve(file.getName());
      try {
        if (keySpace.findOverlappingShards(file.keyRange()).isEmpty()
            || TombstoneCounter.countSingleDeletes(path) == 0) {
          candidateNumbers.remove(file.number());
        }
      } catch (IOException e) {
        LOG.debug("Assuming that {} has a SingleDelete", path, e);
      }
    }
    uninspectedFiles.clear();
  }

  Set<Long> getCandidateNumbers() {
    return Set.copyOf(candidateNumbers);
  }
}
