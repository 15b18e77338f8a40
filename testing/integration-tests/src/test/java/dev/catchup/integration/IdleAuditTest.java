package dev.catchup.integration;

import static dev.catchup.agent.AgentGroup.SHARD_COUNT;
import static dev.catchup.integration.Pipeline.sumFetchMetric;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.agent.AgentGroup;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import javax.management.JMException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class IdleAuditTest extends RealStoreTestBase {
  private static final int RECORDS_PER_SHARD = 1000;
  private static final int IDLE_ROUND_COUNT = 30;

  private record ReadCounts(long hasherCallCount, long fetchCount, long fetchedRecordCount) {}

  @ParameterizedTest
  @EnumSource
  void readsNoRecordsWhileNothingIsWritten(StoreKind kind) throws Exception {
    try (Pipeline pipeline = createPipeline(kind)) {
      pipeline.replicateRecords(RECORDS_PER_SHARD);
      pipeline.agents.startAgents();
      pipeline.waitUntilVerified();
      long recordCount = (long) SHARD_COUNT * RECORDS_PER_SHARD;
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> countReads().fetchedRecordCount() == 2 * recordCount);
      // Each consumer prefetches once after its last records; that request returns empty.
      waitForRounds(pipeline.agents, IDLE_ROUND_COUNT);
      ReadCounts initial = countReads();

      waitForRounds(pipeline.agents, IDLE_ROUND_COUNT);

      assertThat(initial.hasherCallCount()).isGreaterThanOrEqualTo(recordCount);
      assertThat(countReads()).isEqualTo(initial);
      pipeline.replicateRecords(1);
      pipeline.waitUntilVerified();
      ReadCounts afterWrite = countReads();
      assertThat(afterWrite.hasherCallCount() - initial.hasherCallCount()).isBetween(1L, 100L);
      assertThat(afterWrite.fetchCount()).isGreaterThan(initial.fetchCount());
    }
  }

  /** A renewal keeps the result's round number, but each round has a later head. */
  private static void waitForRounds(AgentGroup agents, int roundCount) {
    Set<Long> headTimes = new HashSet<>();
    agents.waitForReport(
        0,
        report ->
            headTimes.add(report.result().progress().headTimeMillis())
                && headTimes.size() > roundCount);
  }

  private ReadCounts countReads() throws JMException {
    return new ReadCounts(
        hasherCallCount.get(),
        sumFetchMetric("fetch-total"),
        sumFetchMetric("records-consumed-total"));
  }
}
