package dev.catchup.core.explain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.verdict.Status;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.core.verdict.ViewShard;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordJudgeTest {

  @Test
  void answersUnknownForAbsentKeyWithEveryReason() {
    for (Reason reason : Reason.values()) {
      Problem problem = new Problem(reason, "detail");
      Verdict verdict =
          new Verdict(
              new ViewShard("sink", 0),
              "agent",
              Status.UNKNOWN,
              problem,
              27_000,
              null,
              List.of(),
              List.of(),
              null,
              null);

      assertThat(RecordJudge.judgeAbsentKey(verdict))
          .contains(ViewAnswer.createUnknown(problem, 27_000));
    }
  }
}
