package dev.catchup.monitor.raft;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Supplier;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Shows that the local state is current, without a leader and without a clock assumption.
 *
 * <p>A committed entry is in the log of a majority, so the highest last entry of any majority is at
 * or after it. The read index of Ratis is not used: it skips the leadership check for a commit
 * index that was confirmed once, so a deposed leader serves stale reads. See
 * journal/read-barrier.md.
 */
final class QuorumRead implements AutoCloseable {
  private final List<PeerClient> peers;
  private final Supplier<Optional<TermIndex>> localPosition;
  private final RatisStateMachine stateMachine;

  QuorumRead(
      List<PeerClient> peers,
      Supplier<Optional<TermIndex>> localPosition,
      RatisStateMachine stateMachine) {
    this.peers = peers;
    this.localPosition = localPosition;
    this.stateMachine = stateMachine;
  }

  /** Returns whether every entry that was committed before the call is now applied. */
  boolean awaitCurrentState(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    int monitorCount = peers.size() + 1;
    BlockingQueue<Optional<TermIndex>> responses = new ArrayBlockingQueue<>(monitorCount);
    responses.add(localPosition.get());
    peers.forEach(peer -> peer.requestLastPosition(timeout, responses::add));

    List<TermIndex> positions = new ArrayList<>();
    for (int responseCount = 0; responseCount < monitorCount; responseCount++) {
      responses.take().ifPresent(positions::add);
      if (positions.size() > monitorCount / 2) {
        TermIndex highest = Collections.max(positions);
        // With empty logs the inventory is not committed yet, so there is no state to serve.
        return highest.getIndex() >= 0 && stateMachine.awaitApplied(highest, deadlineNanos);
      }
    }
    return false;
  }

  @Override
  public void close() {
    peers.forEach(PeerClient::close);
  }
}
