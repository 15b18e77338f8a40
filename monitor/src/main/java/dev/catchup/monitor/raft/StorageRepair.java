package dev.catchup.monitor.raft;

import com.google.common.collect.Comparators;
import dev.catchup.core.recovery.LogPosition;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.LogSegmentStartEnd;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reduces a damaged log to its longest usable prefix before Ratis opens it. The result equals an
 * old disk, which every start assumes. Files that are removed go to {@code raft.damaged}.
 */
final class StorageRepair {
  private static final Logger LOG = LoggerFactory.getLogger(StorageRepair.class);

  /** {@code endIndex} is -1 for the open segment. {@code last} is the last readable entry. */
  private record Segment(Path file, long startIndex, long endIndex, LogPosition last) {
    boolean isTruncated() {
      return last.index() < endIndex;
    }
  }

  private final Path groupDirectory;
  private final Path logDirectory;
  private final Path archiveDirectory;

  private StorageRepair(Path storageDirectory, RaftGroupId groupId) {
    groupDirectory = storageDirectory.resolve(groupId.getUuid().toString());
    logDirectory = groupDirectory.resolve("current");
    archiveDirectory = storageDirectory.resolveSibling("raft.damaged");
  }

  static void repairStorage(Path storageDirectory, RaftGroupId groupId) throws IOException {
    StorageRepair repair = new StorageRepair(storageDirectory, groupId);
    List<Path> groups = listFiles(storageDirectory, "[0-9a-f-]{36}");
    Path stored = selectGroup(groups);
    if (stored == null) {
      return;
    }
    // The lock of Ratis: a second process on this directory must change nothing.
    try (FileChannel channel =
            FileChannel.open(
                stored.resolve("in_use.lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        FileLock lock = channel.tryLock()) {
      if (lock == null) {
        throw new IOException("another process uses " + storageDirectory);
      }
      for (Path group : groups) {
        if (!group.equals(stored)) {
          FileUtils.deleteFully(group);
        }
      }
      // The group's ID follows from the cluster's name, which may have changed.
      Files.move(stored, repair.groupDirectory);
      repair.repairMetadata(repair.repairSegments(repair.repairSnapshots()));
    }
  }

  /** An earlier release created a second, empty group when the cluster was renamed. */
  private static @Nullable Path selectGroup(List<Path> groups) throws IOException {
    List<Path> usedGroups = new ArrayList<>();
    for (Path group : groups) {
      if (!listFiles(group.resolve("current"), "log_.*").isEmpty()
          || !listFiles(group.resolve("sm"), "snapshot.*").isEmpty()) {
        usedGroups.add(group);
      }
    }
    if (usedGroups.size() > 1) {
      throw new IOException("found the logs of several clusters; keep one of " + usedGroups);
    }
    return Stream.concat(usedGroups.stream(), groups.stream()).findFirst().orElse(null);
  }

  /** Returns the position of the latest intact snapshot. */
  private LogPosition repairSnapshots() throws IOException {
    LogPosition latest = LogPosition.EMPTY;
    for (Path file :
        listFiles(
            groupDirectory.resolve("sm"), SimpleStateMachineStorage.SNAPSHOT_REGEX.pattern())) {
      File checksumFile = MD5FileUtil.getDigestFileForFile(file.toFile());
      // A snapshot is complete before its checksum is written, which a full disk can prevent.
      if (checksumFile.length() == 0) {
        MD5FileUtil.computeAndSaveMd5ForFile(file.toFile());
      }
      String checksum = MD5FileUtil.computeMd5ForFile(file.toFile()).toString();
      if (Files.readString(checksumFile.toPath(), StandardCharsets.ISO_8859_1)
          .startsWith(checksum)) {
        latest =
            Comparators.max(
                latest,
                RatisReplica.toPosition(
                    SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile())));
      } else {
        archiveFile(file);
        archiveFile(checksumFile.toPath());
      }
    }
    return latest;
  }

  /** Keeps the consecutive segments that continue {@code snapshot}. Returns the highest term. */
  private long repairSegments(LogPosition snapshot) throws IOException {
    List<Segment> segments = readSegments();
    List<Segment> kept = new ArrayList<>();
    for (Segment segment : segments) {
      long startIndex = segment.startIndex();
      if (kept.isEmpty() || startIndex != kept.getLast().last().index() + 1) {
        if (startIndex > snapshot.index() + 1) {
          break;
        }
        kept.clear();
      }
      kept.add(segment);
    }
    if (!kept.isEmpty() && kept.getLast().last().index() < snapshot.index()) {
      kept.clear();
    }
    for (Segment segment : segments) {
      if (!kept.contains(segment)) {
        archiveFile(segment.file());
      }
    }
    if (!kept.isEmpty() && kept.getLast().isTruncated()) {
      // Ratis truncates only an open segment at its first damaged entry.
      Files.move(
          kept.getLast().file(),
          logDirectory.resolve("log_inprogress_" + kept.getLast().startIndex()));
    }
    return segments.stream()
        .mapToLong(segment -> segment.last().term())
        .reduce(snapshot.term(), Math::max);
  }

  private List<Segment> readSegments() throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (Path file : listFiles(logDirectory, "log_.*")) {
      LogSegmentPath path = LogSegmentPath.matchLogSegment(file);
      if (path != null) {
        LogSegmentStartEnd range = path.getStartEnd();
        String[] indexes = file.getFileName().toString().replaceFirst(".*_", "").split("-", 2);
        long startIndex = Long.parseLong(indexes[0]);
        long endIndex = indexes.length > 1 ? Long.parseLong(indexes[1]) : -1;
        AtomicReference<LogPosition> last =
            new AtomicReference<>(new LogPosition(0, startIndex - 1));
        LogSegment.readSegmentFile(
            file.toFile(),
            range,
            RaftServerConfigKeys.Log.Appender.BUFFER_BYTE_LIMIT_DEFAULT,
            RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN,
            null,
            entry -> last.set(new LogPosition(entry.getTerm(), entry.getIndex())));
        segments.add(new Segment(file, startIndex, endIndex, Objects.requireNonNull(last.get())));
      }
    }
    segments.sort(Comparator.comparingLong(Segment::startIndex));
    return segments;
  }

  /**
   * A full disk can leave these files empty. Recovery restores the term, and a leader the members.
   */
  private void repairMetadata(long term) throws IOException {
    for (Path file : listFiles(logDirectory, "raft-meta")) {
      if (Files.size(file) == 0) {
        Files.writeString(file, "term=" + term + "\nvotedFor=\n");
      }
    }
    for (Path file : listFiles(logDirectory, "raft-meta.conf")) {
      if (Files.size(file) == 0) {
        Files.delete(file);
      }
    }
    // Ratis saves the members of an empty log, and does not start once the configured ones differ.
    for (Path file : listFiles(logDirectory, ".*bootstrap.*")) {
      Files.delete(file);
    }
  }

  private void archiveFile(Path file) throws IOException {
    LOG.warn("The log is damaged; moving {} to {}", file, archiveDirectory);
    Files.move(
        file,
        Files.createDirectories(archiveDirectory).resolve(file.getFileName()),
        StandardCopyOption.REPLACE_EXISTING);
  }

  private static List<Path> listFiles(Path directory, String namePattern) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.getFileName().toString().matches(namePattern)).toList();
    }
  }
}
