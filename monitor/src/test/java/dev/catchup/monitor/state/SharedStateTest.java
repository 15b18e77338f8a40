package dev.catchup.monitor.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import dev.catchup.core.inventory.Settings;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.recovery.FindingLoss;
import dev.catchup.core.report.Reason;
import dev.catchup.core.verdict.Verdict;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedStateTest {
  @Test
  void statesNoQuorumForTheRestOfAListingAfterTheLogIsReset() throws IOException {
    Map<ViewShard, String> owners =
        IntStream.range(0, 2 * SharedState.SLICE_SIZE + 1)
            .boxed()
            .collect(Collectors.toMap(shard -> new ViewShard("search", shard), _ -> "copy-0"));
    SharedState state =
        new SharedState(
            new Settings(Duration.ofSeconds(10), Map.of("search", Duration.ofSeconds(5)), owners));
    state.setFindingLoss(FindingLoss.NO_TRACE);
    state.applyEntry(
        StateCodec.encodeBatch(state.compute(locked -> locked.planBatch(0, 0)).orElseThrow())
            .toByteArray());
    Iterator<Verdict> verdicts = state.iterateVerdicts((_, _) -> true, OptionalLong.empty());
    assertThat(verdicts.next().problem().reason()).isEqualTo(Reason.NEVER_REPORTED);

    state.resetState();

    assertThat(Iterators.getLast(verdicts).problem().reason()).isEqualTo(Reason.NO_QUORUM);
  }
}
