package dev.catchup.agent.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class OrderedPipelineTest {
  private static final int FULL_BATCH_BYTE_COUNT = 1 << 20;

  @AutoClose
  private final OrderedPipeline<Object> pipeline = new OrderedPipeline<>("test", 4, Object::new);

  private final List<Integer> results = new ArrayList<>();

  @Test
  void keepsTheOrderOfAShardWhoseFirstStagesEndInReverse() {
    CountDownLatch secondTaskRan = new CountDownLatch(1);
    pipeline.addTask(
        7,
        FULL_BATCH_BYTE_COUNT,
        _ -> {
          Uninterruptibles.awaitUninterruptibly(secondTaskRan);
          return () -> results.add(1);
        });
    pipeline.addTask(
        7,
        FULL_BATCH_BYTE_COUNT,
        _ -> {
          secondTaskRan.countDown();
          return () -> results.add(2);
        });

    pipeline.awaitTasks();

    assertThat(results).containsExactly(1, 2);
  }

  @Test
  void dropsTheTasksAfterAFailureUntilItIsReported() {
    addResultTask(1);
    pipeline.addTask(
        7,
        FULL_BATCH_BYTE_COUNT,
        _ -> {
          throw new StackOverflowError("nested too deeply");
        });
    // More than the queue holds, so dropped batches must free their capacity.
    IntStream.range(0, 1_000).forEach(_ -> addResultTask(2));

    assertThatThrownBy(pipeline::awaitTasks).hasRootCauseMessage("nested too deeply");
    addResultTask(3);
    pipeline.awaitTasks();

    assertThat(results).containsExactly(1, 3);
  }

  @Test
  void treatsAnErrorInASecondStageAsUncaught() {
    Error error = new OutOfMemoryError("cannot allocate off-heap memory");
    List<Throwable> uncaughtErrors = new ArrayList<>();
    pipeline.addTask(
        7,
        FULL_BATCH_BYTE_COUNT,
        _ ->
            () -> {
              Thread.currentThread().setUncaughtExceptionHandler((_, e) -> uncaughtErrors.add(e));
              throw error;
            });

    assertThatThrownBy(pipeline::awaitTasks).hasCause(error);

    assertThat(uncaughtErrors).containsExactly(error);
  }

  private void addResultTask(int result) {
    pipeline.addTask(7, FULL_BATCH_BYTE_COUNT, _ -> () -> results.add(result));
  }
}
