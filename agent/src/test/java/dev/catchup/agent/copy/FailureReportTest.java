package dev.catchup.agent.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.protocol.v1.CollectResponse;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an outage adds to the responses, which follow each other every 50 ms while it spreads. */
class FailureReportTest extends AuditTestBase {
  private static final Problem BEHIND = new Problem(Reason.SOURCE_AGENT_BEHIND, "behind");

  private final Monitor first = new Monitor();
  private final Monitor second = new Monitor();
  private @Nullable Failure storeFailure;

  @BeforeEach
  void collectResult() {
    addShards(1);
    first.collectReports();
    second.collectReports();
  }

  @Test
  void repeatsAnUnchangedFailureEverySecondAndNotInEveryResponse() {
    shards.getFirst().getOutcome().recordFailure(BEHIND);

    int reportCount = 0;
    for (int count = 0; count < 100; count++) {
      reportCount += first.collectReports().getReportsCount();
    }

    assertThat(reportCount).isBetween(5, 10);
  }

  @Test
  void tellsEveryMonitorAtOnceWhenAFailureBeginsChangesAndEnds() {
    shards.getFirst().getOutcome().recordFailure(BEHIND);
    assertNextReports("SOURCE_AGENT_BEHIND");

    storeFailure = new Failure(new Problem(Reason.COPY_UNREACHABLE, "down"), clock.readNanos());
    assertNextReports("COPY_UNREACHABLE");

    storeFailure = null;
    assertNextReports("SOURCE_AGENT_BEHIND");

    replicateRecord(0, 2);
    runAudit(1_000);
    assertNextReports("");
  }

  private void assertNextReports(String reason) {
    assertThat(first.collectReports().getReports(0).getFailure().getReason()).isEqualTo(reason);
    first.collectReports();
    assertThat(first.collectReports().getReportsList()).isEmpty();
    assertThat(second.collectReports().getReports(0).getFailure().getReason()).isEqualTo(reason);
  }

  private final class Monitor {
    private OptionalLong cursor = OptionalLong.empty();

    CollectResponse collectReports() {
      clock.advanceMillis(50);
      ReportCollection collection = new ReportCollection(cursor, clock.readNanos());
      shards
          .getFirst()
          .getOutcome()
          .addReport(collection, storeFailure, new ScrubSchedule(Duration.ofDays(1), 1, 0));
      CollectResponse response = collection.createResponse();
      cursor = OptionalLong.of(response.getCursor());
      return response;
    }
  }
}
