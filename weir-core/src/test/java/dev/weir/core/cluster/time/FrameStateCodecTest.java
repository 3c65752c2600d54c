package dev.weir.core.cluster.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.clock.StampState;
import dev.weir.core.clock.Timeline;
import dev.weir.core.clock.TimelineWrites;
import dev.weir.core.net.NodeId;
import dev.weir.core.version.Downtime;
import dev.weir.core.version.Interval;
import dev.weir.core.version.StampLag;
import dev.weir.core.version.WriteRange;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameStateCodecTest {
  private static final NodeId SENDER_ID = new NodeId("n1");
  private static final NodeId RECIPIENT_ID = new NodeId("n2");
  private static final StampState STATE = createState(100);

  private final FrameStateCodec sender = new FrameStateCodec();
  private final FrameStateCodec recipient = new FrameStateCodec();

  @BeforeEach
  void exchangeFirstFrames() {
    assertThat(recipient.decodeState(SENDER_ID, encodeFrame(STATE))).isEqualTo(STATE);
    sendReply(STATE);
  }

  @Test
  void omitsTheLagThatTheRecipientHasSent() {
    ByteBuf frame = encodeFrame(STATE);

    assertThat(frame.readableBytes()).isLessThan(350);
    assertThat(recipient.decodeState(SENDER_ID, frame)).isEqualTo(STATE.dropLag());
  }

  @Test
  void sendsAChangedLagUntilTheRecipientHasSentIt() {
    StampState changed = createState(101);

    for (int i = 0; i < 2; i++) {
      assertThat(recipient.decodeState(SENDER_ID, encodeFrame(changed))).isEqualTo(changed);
    }
  }

  @Test
  void acceptsAFrameThatWasInFlightWhileTheRecipientsLagChanged() {
    ByteBuf frame = encodeFrame(STATE);
    sendReply(createState(101));

    assertThat(recipient.decodeState(SENDER_ID, frame)).isEqualTo(STATE.dropLag());
  }

  @Test
  void restartedRecipientRefusesAnOmittedLag() {
    var restarted = new FrameStateCodec();
    assertThat(restarted.decodeState(SENDER_ID, encodeFrame(STATE))).isNull();

    sender.resetPeer(RECIPIENT_ID);

    assertThat(restarted.decodeState(SENDER_ID, encodeFrame(STATE))).isEqualTo(STATE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void sendsTheOtherTimelineIdsOnlyInProtocol7(int lagCount) {
    StampState plain =
        createState(
            lagCount, new Timeline.Unconfirmed(10, WriteRange.EMPTY, /* earlierLagMs= */ 1));
    StampState state =
        plain
            .withOtherTimelineIds(List.of(9L, 8L))
            .withWritesByTimeline(
                List.of(
                    new TimelineWrites(9, 1, new WriteRange(1, 2, 3, 4, 5, new Interval(6, 7)))));
    ByteBuf oldFrame = Unpooled.buffer();

    sender.encodeState(RECIPIENT_ID, state, /* hasProtocol7= */ false, oldFrame);

    assertThat(state).isNotEqualTo(plain);
    assertThat(oldFrame).isEqualTo(encodeFrame(plain));
    assertThat(recipient.decodeState(SENDER_ID, encodeFrame(state))).isEqualTo(state);
  }

  private ByteBuf encodeFrame(StampState state) {
    ByteBuf frame = Unpooled.buffer();
    sender.encodeState(RECIPIENT_ID, state, /* hasProtocol7= */ true, frame);
    return frame;
  }

  private void sendReply(StampState state) {
    ByteBuf frame = Unpooled.buffer();
    recipient.encodeState(SENDER_ID, state, /* hasProtocol7= */ true, frame);
    assertThat(sender.decodeState(RECIPIENT_ID, frame)).isNotNull();
  }

  private static StampState createState(int lagCount) {
    return createState(lagCount, /* unconfirmed= */ null);
  }

  private static StampState createState(int lagCount, Timeline.@Nullable Unconfirmed unconfirmed) {
    StampLag lag =
        LongStream.rangeClosed(1, lagCount)
            .map(index -> index * 60_000)
            .mapToObj(
                timeMs ->
                    new StampLag(
                        new WriteRange(timeMs, timeMs, 0, 0, timeMs, new Interval(0, 0)),
                        timeMs,
                        timeMs))
            .reduce(StampLag.NONE, StampLag::merge);
    return new StampState(
        1,
        0,
        0,
        new Timeline(1, unconfirmed, lag),
        Downtime.NONE,
        false,
        StampState.NOT_STARTED.extension());
  }
}
