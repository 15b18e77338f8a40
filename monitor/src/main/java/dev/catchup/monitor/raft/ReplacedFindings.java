package dev.catchup.monitor.raft;

import dev.catchup.config.DurableFiles;
import dev.catchup.core.finding.DetachedFindings;
import dev.catchup.core.finding.RetainedFinding;
import dev.catchup.protocol.FindingCodec;
import dev.catchup.protocol.v1.DetachedFindingsProto;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the open findings of a log that is replaced on the monitor's disk, until the cluster's log
 * has them. Nothing orders two unrelated logs, so the replaced one may be the later. Any thread may
 * call {@link #getPage}; one thread calls the other methods.
 */
final class ReplacedFindings {
  private static final Logger LOG = LoggerFactory.getLogger(ReplacedFindings.class);
  private static final int MAX_PAGE_BYTES = 1 << 20;

  private final Path path;
  private final Map<Long, RetainedFinding> findingsByGroupId = new LinkedHashMap<>();
  private volatile DetachedFindingsProto page = DetachedFindingsProto.getDefaultInstance();

  ReplacedFindings(Path dataDirectory) {
    path = dataDirectory.resolve("replaced-findings");
    try {
      if (Files.exists(path)) {
        mergeFindings(decodeFindings(DetachedFindingsProto.parseFrom(Files.readAllBytes(path))));
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("Ignoring {}: {}", path, e.toString());
    }
  }

  static List<RetainedFinding> decodeFindings(DetachedFindingsProto proto) {
    return FindingCodec.decodeDetached(proto).changed();
  }

  /** Returns the findings that the leader should commit next. */
  DetachedFindingsProto getPage() {
    return page;
  }

  void saveFindings(List<RetainedFinding> findings) throws IOException {
    if (!findings.isEmpty()) {
      LOG.warn(
          "Keeping {} open findings in {} until the cluster's log has them", findings.size(), path);
      mergeFindings(findings);
      DurableFiles.replaceFile(
          path, encodeFindings(List.copyOf(findingsByGroupId.values())).toByteArray());
    }
  }

  /** {@code isRecorded} must reflect the cluster's log, not the replaced one. */
  void removeRecorded(Predicate<RetainedFinding> isRecorded) throws IOException {
    if (findingsByGroupId.values().removeIf(isRecorded) && findingsByGroupId.isEmpty()) {
      Files.deleteIfExists(path);
    }
    DetachedFindingsProto.Builder nextPage = DetachedFindingsProto.newBuilder();
    int byteCount = 0;
    for (RetainedFinding finding : findingsByGroupId.values()) {
      DetachedFindingsProto encoded = encodeFindings(List.of(finding));
      nextPage.mergeFrom(encoded);
      byteCount += encoded.getSerializedSize();
      if (byteCount >= MAX_PAGE_BYTES) {
        break;
      }
    }
    page = nextPage.build();
  }

  private void mergeFindings(List<RetainedFinding> findings) {
    for (RetainedFinding finding : findings) {
      findingsByGroupId.merge(
          finding.getGroupId(), finding, (known, present) -> present.addNotes(known.notes()));
    }
  }

  private static DetachedFindingsProto encodeFindings(List<RetainedFinding> findings) {
    return FindingCodec.encodeDetached(new DetachedFindings(List.of(), findings));
  }
}
