package dev.catchup.agent.copy.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.copy.TestClock;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.protocol.ProtocolVersion;
import dev.catchup.protocol.v1.CopyFrame;
import dev.catchup.protocol.v1.RenewalReply;
import dev.catchup.protocol.v1.RoundReply;
import dev.catchup.protocol.v1.SourceFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SourceLinkTest implements SourceLink.Connection {
  private static final Problem REFUSED = new Problem(Reason.SOURCE_AGENT_UNREACHABLE, "refused");

  private final TestClock clock = new TestClock();
  private final SourceLink link = new SourceLink("copy", this, Duration.ofSeconds(1), clock);
  private final List<LinkEvent> events = new ArrayList<>();
  private final List<CopyFrame> frames = new ArrayList<>();
  private long streamNumber;

  @BeforeEach
  void connect() {
    link.addSubscriber(0, events::add);
    receiveFrame(SourceFrame.newBuilder().setPingId(0));
    assertThat(events).containsExactly(new LinkEvent.Connecting(), new LinkEvent.Connected());
    events.clear();
    frames.clear();
  }

  @Test
  void failsAfterTwoSecondsWithoutAnswerAndRecoversOnTheSameStream() {
    link.sendFrame(CopyFrame.newBuilder());
    runTicks(8);
    assertThat(events).isEmpty();
    assertThat(frames.getLast().hasPingId()).isTrue();

    runTicks(1);
    receiveFrame(SourceFrame.newBuilder().setPingId(0));

    assertThat(events).hasExactlyElementsOfTypes(LinkEvent.Failed.class, LinkEvent.Connected.class);
  }

  @Test
  void takesNoPauseOfItsOwnForSilence() {
    link.sendFrame(CopyFrame.newBuilder());
    clock.advanceMillis(60_000);

    runTicks(1);

    assertThat(events).isEmpty();
  }

  @Test
  void replacesStreamThatStaysSilent() {
    link.sendFrame(CopyFrame.newBuilder());

    runTicks(62);

    assertThat(events).hasExactlyElementsOfTypes(LinkEvent.Failed.class, LinkEvent.Reset.class);
    assertThat(streamNumber).isEqualTo(2);
  }

  @Test
  void reconnectsAtOnceAfterResetAndFailsOnlyIfThatFails() {
    link.acceptFailure(1, REFUSED);
    assertThat(events).containsExactly(new LinkEvent.Connecting(), new LinkEvent.Reset());
    assertThat(streamNumber).isEqualTo(2);

    link.acceptFailure(2, REFUSED);

    assertThat(events).contains(new LinkEvent.Failed(REFUSED));
    assertThat(streamNumber).as("streams before the next tick").isEqualTo(2);
  }

  @Test
  void ignoresFrameOfReplacedStream() {
    link.acceptFailure(1, REFUSED);
    events.clear();

    link.acceptFrame(
        1, SourceFrame.newBuilder().setProtocolVersion(ProtocolVersion.CURRENT).build());

    assertThat(events).isEmpty();
  }

  @Test
  void namesAnotherProtocolVersion() {
    link.acceptFrame(1, SourceFrame.newBuilder().setProtocolVersion(99).build());

    Problem problem = ((LinkEvent.Failed) events.getFirst()).problem();
    assertThat(problem.reason()).isEqualTo(Reason.PROTOCOL_MISMATCH);
    assertThat(problem.detail()).contains("protocol version 99");
  }

  @Test
  void passesEachReplyAndWakeToItsOwnStore() {
    List<LinkEvent> otherEvents = new ArrayList<>();
    link.addSubscriber(7, otherEvents::add);
    RoundReply reply = RoundReply.newBuilder().setId(new RequestIds(7).generateId()).build();
    long wokenId = new RequestIds(0).generateId();

    receiveFrame(SourceFrame.newBuilder().addReplies(reply).addWokenIds(wokenId));

    assertThat(events)
        .containsExactly(
            new LinkEvent.Replies(
                List.of(), List.of(wokenId), clock.readNanos(), clock.readNanos()));
    assertThat(otherEvents)
        .endsWith(
            new LinkEvent.Replies(List.of(reply), List.of(), clock.readNanos(), clock.readNanos()));
  }

  @Test
  void relatesClocksByTheFastestRecentFrame() {
    long originNanos = clock.readNanos();
    clock.advanceMillis(4_000);
    assertThat(receiveOriginNanos(1_000)).isEqualTo(originNanos);

    // The source agent's machine was suspended for 3 s.
    clock.advanceMillis(30_000);
    receiveOriginNanos(31_000);
    clock.advanceMillis(30_000);

    assertThat(receiveOriginNanos(61_000)).isEqualTo(originNanos + 3_000_000_000L);
  }

  @Test
  void datesLateRenewalByItsRequestAndReplacesNoOpenOne() {
    clock.advanceMillis(1_000);
    link.requestRenewalIfDue();
    long sentNanos = clock.readNanos();
    clock.advanceMillis(3_000);
    link.requestRenewalIfDue();
    assertThat(frames).extracting(CopyFrame::hasRenewalId).containsExactly(true, false);
    RenewalReply reply =
        RenewalReply.newBuilder()
            .setId(frames.getFirst().getRenewalId())
            .setHeadTimeMillis(5)
            .build();

    receiveFrame(SourceFrame.newBuilder().setRenewal(reply));

    assertThat(events)
        .containsExactly(
            new LinkEvent.Renewing(sentNanos), new LinkEvent.Renewal(sentNanos, 5, Map.of()));
  }

  @Test
  void sendsHurriedRenewalAtOnceOrAfterTheOpenOne() {
    link.hurryRenewal();
    link.hurryRenewal();
    assertThat(frames).extracting(CopyFrame::getRenewalId).containsExactly(1L);

    receiveFrame(SourceFrame.newBuilder().setRenewal(RenewalReply.newBuilder().setId(1)));
    receiveFrame(SourceFrame.newBuilder().setRenewal(RenewalReply.newBuilder().setId(2)));

    assertThat(frames).extracting(CopyFrame::getRenewalId).containsExactly(1L, 2L);
  }

  @Test
  void ignoresReplyToReplacedRenewal() {
    for (int count = 0; count < 2; count++) {
      clock.advanceMillis(6_000);
      link.requestRenewalIfDue();
    }

    receiveFrame(
        SourceFrame.newBuilder()
            .setRenewal(RenewalReply.newBuilder().setId(frames.getFirst().getRenewalId())));

    assertThat(events).hasOnlyElementsOfType(LinkEvent.Renewing.class);
  }

  @Override
  public void openStream(long newStreamNumber) {
    streamNumber = newStreamNumber;
  }

  @Override
  public void sendFrame(CopyFrame frame) {
    frames.add(frame);
  }

  @Override
  public void closeStream() {}

  private long receiveOriginNanos(long timeMillis) {
    long id = new RequestIds(0).generateId();
    receiveFrame(SourceFrame.newBuilder().addWokenIds(id).setTimeMillis(timeMillis));
    return ((LinkEvent.Replies) events.getLast()).originNanos();
  }

  private void receiveFrame(SourceFrame.Builder frame) {
    link.acceptFrame(streamNumber, frame.setProtocolVersion(ProtocolVersion.CURRENT).build());
  }

  private void runTicks(int count) {
    for (int tick = 0; tick < count; tick++) {
      link.acceptTick();
    }
  }
}
