package dev.catchup.agent.copy.link;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.catchup.agent.support.Environment;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.protocol.ProtocolVersion;
import dev.catchup.protocol.v1.CopyFrame;
import dev.catchup.protocol.v1.RenewalReply;
import dev.catchup.protocol.v1.RoundReply;
import dev.catchup.protocol.v1.SourceFrame;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The stream from a copy agent to one source agent, which all of its stores share. A state machine:
 * it has no thread and no lock, and never blocks.
 *
 * <p>Silence is counted in ticks, not in time, so that a pause of this process is not taken for a
 * failure of the other.
 */
public final class SourceLink {
  /** Opens and uses at most one stream at a time. No method calls back into the link. */
  public interface Connection {
    /** Replaces the stream. Its frames and its end are passed on with {@code streamNumber}. */
    void openStream(long streamNumber);

    void sendFrame(CopyFrame frame);

    void closeStream();
  }

  public static final Duration TICK_INTERVAL = Duration.ofMillis(250);

  private static final int SILENCE_TICK_COUNT = 8;

  /** The first answer may need a TLS handshake between two JVMs that have just started. */
  private static final int CONNECT_TICK_COUNT = 16;

  /** A frame with a flood may take this long on a slow network. */
  private static final int RESET_TICK_COUNT = 60;

  private static final int NO_UNANSWERED_FRAME = -1;

  private final String agentName;
  private final Connection connection;
  private final Environment environment;
  private final Map<Integer, Consumer<LinkEvent>> subscribersByStoreNumber = new TreeMap<>();
  private final Renewals renewals;
  private LinkEvent.Status status = new LinkEvent.Connecting();
  private StreamClock streamClock = new StreamClock();
  private long streamNumber;
  private boolean isStreamOpen;
  private int silentTickCount = NO_UNANSWERED_FRAME;

  /** Creates a link of the copy agent {@code agentName}; its first subscriber opens the stream. */
  public SourceLink(
      String agentName, Connection connection, Duration renewalInterval, Environment environment) {
    this.agentName = agentName;
    this.connection = connection;
    this.environment = environment;
    renewals = new Renewals(renewalInterval, environment.readNanos());
  }

  public void setRenewalInterval(Duration interval) {
    renewals.setInterval(interval);
  }

  /** {@code subscriber} first receives the present status. It must not call back into the link. */
  public void addSubscriber(int storeNumber, Consumer<LinkEvent> subscriber) {
    subscribersByStoreNumber.put(storeNumber, subscriber);
    subscriber.accept(status);
    if (!isStreamOpen) {
      openStream();
    }
  }

  /** Closes the stream and returns true if this was the last subscriber. */
  public boolean removeSubscriber(int storeNumber) {
    subscribersByStoreNumber.remove(storeNumber);
    if (subscribersByStoreNumber.isEmpty()) {
      isStreamOpen = false;
      connection.closeStream();
    }
    return subscribersByStoreNumber.isEmpty();
  }

  /** Without a stream, {@code frame} is dropped; a {@link LinkEvent.Reset} has been published. */
  public void sendFrame(CopyFrame.Builder frame) {
    if (isStreamOpen) {
      silentTickCount = Math.max(silentTickCount, 0);
      connection.sendFrame(
          frame.setProtocolVersion(ProtocolVersion.CURRENT).setAgentName(agentName).build());
    }
  }

  /** Must be called once in each {@link #TICK_INTERVAL}, and never to make up for missed calls. */
  public void acceptTick() {
    if (subscribersByStoreNumber.isEmpty()) {
      return;
    }
    if (!isStreamOpen) {
      openStream();
    } else if (silentTickCount != NO_UNANSWERED_FRAME) {
      countSilentTick();
    }
  }

  /** Requests a renewal if one is due; returns the nanoseconds until this must be called again. */
  public long requestRenewalIfDue() {
    long nowNanos = environment.readNanos();
    if (renewals.tryBeginInterval(nowNanos) && status instanceof LinkEvent.Connected) {
      CopyFrame.Builder frame = CopyFrame.newBuilder();
      // A new request would replace the open one, so that a slow source agent never answered any.
      renewals
          .tryOpenRequest(nowNanos)
          .ifPresentOrElse(frame::setRenewalId, () -> frame.setPingId(0));
      sendFrame(frame);
      if (frame.hasRenewalId()) {
        publishEvent(new LinkEvent.Renewing(nowNanos));
      }
    }
    return renewals.computeDelayNanos(nowNanos);
  }

  /** Requests a renewal now, or else once the open one has been answered. */
  public void hurryRenewal() {
    renewals.hurryRequest();
    requestRenewalIfDue();
  }

  public void acceptFrame(long frameStreamNumber, SourceFrame frame) {
    if (frameStreamNumber != streamNumber || !isStreamOpen) {
      return;
    }
    if (frame.getProtocolVersion() != ProtocolVersion.CURRENT) {
      endStream(
          new Problem(
              Reason.PROTOCOL_MISMATCH,
              ProtocolVersion.describeMismatch(frame.getProtocolVersion())));
      return;
    }
    silentTickCount = NO_UNANSWERED_FRAME;
    setStatus(new LinkEvent.Connected());
    publishReplies(frame);
    if (frame.hasRenewal()) {
      RenewalReply reply = frame.getRenewal();
      renewals
          .closeRequest(reply.getId())
          .ifPresent(
              sentNanos ->
                  publishEvent(
                      new LinkEvent.Renewal(
                          sentNanos, reply.getHeadTimeMillis(), reply.getHeadsMap())));
      requestRenewalIfDue();
    }
  }

  /** Takes the end of a stream. One that was working is opened again at once. */
  public void acceptFailure(long failedStreamNumber, Problem problem) {
    if (failedStreamNumber == streamNumber && isStreamOpen) {
      // A failover starts new sessions, and makes a standby read the source.
      boolean isRetried = status instanceof LinkEvent.Connected;
      endStream(isRetried ? null : problem);
      if (isRetried) {
        openStream();
      }
    }
  }

  private void countSilentTick() {
    silentTickCount++;
    int maxTickCount =
        status instanceof LinkEvent.Connecting ? CONNECT_TICK_COUNT : SILENCE_TICK_COUNT;
    Problem silence = new Problem(Reason.SOURCE_AGENT_UNREACHABLE, "a ping failed with a timeout");
    if (silentTickCount > RESET_TICK_COUNT) {
      endStream(silence);
    } else if (silentTickCount > maxTickCount) {
      setStatus(new LinkEvent.Failed(silence));
    } else if (silentTickCount == 2) {
      // A whole tick has passed. The stream loses nothing, so one ping suffices.
      sendFrame(CopyFrame.newBuilder().setPingId(0));
    }
  }

  private void openStream() {
    isStreamOpen = true;
    silentTickCount = NO_UNANSWERED_FRAME;
    streamClock = new StreamClock();
    connection.openStream(++streamNumber);
    sendFrame(CopyFrame.newBuilder().setPingId(0));
  }

  private void endStream(@Nullable Problem problem) {
    isStreamOpen = false;
    connection.closeStream();
    renewals.cancelRequest();
    setStatus(problem == null ? new LinkEvent.Connecting() : new LinkEvent.Failed(problem));
    publishEvent(new LinkEvent.Reset());
  }

  private void setStatus(LinkEvent.Status newStatus) {
    if (!newStatus.equals(status)) {
      status = newStatus;
      publishEvent(newStatus);
    }
  }

  private void publishReplies(SourceFrame frame) {
    long nowNanos = environment.readNanos();
    long originNanos = streamClock.recordFrame(frame.getTimeMillis(), nowNanos);
    ListMultimap<Integer, RoundReply> replies =
        Multimaps.index(
            frame.getRepliesList(), reply -> RequestIds.parseStoreNumber(reply.getId()));
    ListMultimap<Integer, Long> wokenIds =
        Multimaps.index(frame.getWokenIdsList(), RequestIds::parseStoreNumber);
    subscribersByStoreNumber.forEach(
        (number, subscriber) -> {
          List<RoundReply> ownReplies = replies.get(number);
          if (!ownReplies.isEmpty() || wokenIds.containsKey(number)) {
            subscriber.accept(
                new LinkEvent.Replies(ownReplies, wokenIds.get(number), nowNanos, originNanos));
          }
        });
  }

  private void publishEvent(LinkEvent event) {
    subscribersByStoreNumber.values().forEach(subscriber -> subscriber.accept(event));
  }
}
