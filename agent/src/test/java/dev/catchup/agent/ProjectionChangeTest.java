package dev.catchup.agent;

import static dev.catchup.agent.AgentGroup.COPY_AGENT;
import static dev.catchup.agent.AgentGroup.SOURCE_AGENTS;
import static dev.catchup.agent.AgentGroup.VIEW;
import static dev.catchup.agent.AgentGroup.hasFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.AgentGroup.View;
import dev.catchup.agent.ExpiringSource.Retention;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.report.Reason;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.spi.FieldType;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A second view is added or changed while the copy of the first one is behind. */
class ProjectionChangeTest extends LaggingCopyTestBase {
  private static final String TITLES = "titles";
  private static final Predicate<ViewShardReport> IS_BUILDING =
      hasFailure(Reason.REBUILDING).and(report -> report.failure().detail().contains("projection"));

  private final InMemoryCopy titles = new InMemoryCopy();

  @Test
  void judgesRunningViewWhileNewProjectionIsBuiltFromLog() throws IOException {
    startWithLaggingCopy();
    source.stallsTemporaryReaders = true;
    replicateEntries(titles, WATERMARK);
    addTitlesView();

    reloadAgents();

    agents.waitForReport(TITLES, 0, IS_BUILDING);
    assertCopyIsDecidable();
    source.stallsTemporaryReaders = false;
    agents.waitForReport(TITLES, 0, isIntactAt(WATERMARK));
    assertTitlesAreEvaluated(3);
    assertThat(source.rebuildCount).hasValue(0);
  }

  @Test
  void keepsHistoryInRollingRestartThatAddsProjection() throws IOException {
    source.retention = Retention.TEMPORARY_SLOT;
    startWithLaggingCopy();
    replicateEntries(titles, WATERMARK);
    addTitlesView();

    restartAgent(FIRST_AGENT, false);
    restartAgent(SECOND_AGENT, false);
    agents.reloadAgent(COPY_AGENT);

    // A snapshot does not tell which titles the keys had before it.
    assertThat(
            agents
                .waitForReport(TITLES, 0, ProjectionChangeTest::isUndecidable)
                .result()
                .gaps()
                .groups())
        .allMatch(gap -> gap.status() == GapStatus.UNDECIDABLE);
    assertCopyIsDecidable();
    long head = source.getHead();
    replicateEntries(titles, head);
    agents.waitForReport(TITLES, 0, isIntactAt(head));
    assertTitlesAreEvaluated(head - KEY_COUNT + 4);
    assertThat(source.rebuildCount).hasValue(0);
  }

  @Test
  void rebuildsOnlyProjectionThatReadsChangedMember() throws IOException {
    source.retention = Retention.DURABLE_SLOT;
    addTitlesView();
    startWithLaggingCopy();
    long head = source.getHead();
    replicateEntries(titles, head);
    agents.waitForReport(TITLES, 0, isIntactAt(head));
    source.stallsTemporaryReaders = true;

    source.changeMember("title", document -> document.replace("title-", "renamed-"));

    agents.waitForReport(TITLES, 0, IS_BUILDING);
    // The pending build survives a restart.
    agents.stopAgents();
    agents.startAgents();
    agents.waitForReport(TITLES, 0, IS_BUILDING);
    for (long position = head - KEY_COUNT + 1; position <= head; position++) {
      String document = formatDocument(position).replace("title-", "renamed-");
      titles.putRecord(0, "key-" + position % KEY_COUNT, document, position);
    }
    source.stallsTemporaryReaders = false;
    agents.waitForReport(TITLES, 0, isIntactAt(head));
    assertCopyIsDecidable();
    assertThat(source.rebuildCount).hasValue(0);
  }

  @Test
  void replacesProjectionOfRunningView() throws IOException {
    agents.otherViews.put(TITLES, new View(projectField("value", FieldType.DECIMAL), titles));
    replicateEntries(titles, WATERMARK);
    startWithLaggingCopy();
    agents.waitForReport(TITLES, 0, isIntactAt(WATERMARK));
    addTitlesView();

    reloadAgents();

    writeEntries(1);
    agents.waitForReport(TITLES, 0, isIntactAt(WATERMARK));
    assertTitlesAreEvaluated(3);
    assertCopyIsDecidable();
  }

  @Test
  void limitsUndecodableDocumentToItsKeyAndView() throws IOException {
    addTitlesView();
    startWithLaggingCopy();
    String document = "{\"value\": \"text\", \"title\": \"title\"}";
    long head = source.appendEntry("key-0", document);
    for (InMemoryCopy target : new InMemoryCopy[] {copy, titles}) {
      replicateEntries(target, head - 1);
      target.putRecord(0, "key-0", "{\"value\": 1, \"title\": \"title\"}", head);
      target.setWatermark(0, head);
    }

    agents.waitForReport(VIEW, 0, ProjectionChangeTest::isUndecidable);
    agents.waitForReport(TITLES, 0, isIntactAt(head));

    titles.setWatermark(0, source.appendEntry("key-1", ExpiringSource.UNREADABLE));
    SOURCE_AGENTS.forEach(this::waitForHead);
    agents.waitForReport(TITLES, 0, ProjectionChangeTest::isUndecidable);
    assertTitlesAreEvaluated(head - KEY_COUNT + 3);
  }

  private static boolean isUndecidable(ViewShardReport report) {
    return report.failure() == null
        && report.result() != null
        && report.result().problem() != null
        && report.result().problem().reason() == Reason.UNDECODABLE_RECORD;
  }

  private void addTitlesView() {
    agents.otherViews.put(TITLES, new View(projectField("title", FieldType.STRING), titles));
  }

  /** Corrupts the title of {@code key-3}, which the copy holds at {@code position}. */
  private void assertTitlesAreEvaluated(long position) {
    titles.putRecord(0, "key-3", "{\"value\": 3, \"title\": \"wrong\"}", position);
    ViewShardReport report =
        agents.waitForReport(TITLES, 0, each -> each.result() != null && !listGaps(each).isEmpty());
    assertThat(listGaps(report)).hasSize(1);
    assertThat(listGaps(report).getFirst().firstKey().name()).isEqualTo("key-3");
  }

  private static List<GapGroup> listGaps(ViewShardReport report) {
    return report.result().gaps().groups().stream()
        .filter(gap -> gap.status() != GapStatus.UNDECIDABLE)
        .toList();
  }
}
