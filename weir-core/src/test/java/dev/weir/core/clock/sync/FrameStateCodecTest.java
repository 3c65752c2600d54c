package dev.weir.core.clock.sync;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.clock.StampState;
import dev.weir.core.clock.Timeline;
import dev.weir.core.net.NodeId;
import dev.weir.core.version.Downtime;
import dev.weir.core.version.Interval;
import dev.weir.core.version.StampLag;
import dev.weir.core.version.WriteRange;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

  private ByteBuf encodeFrame(StampState state) {
    ByteBuf frame = Unpooled.buffer();
    sender.encodeState(RECIPIENT_ID, state, frame);
    return frame;
  }

  private void sendReply(StampState state) {
    ByteBuf frame = Unpooled.buffer();
    recipient.encodeState(SENDER_ID, state, frame);
    assertThat(sender.decodeState(RECIPIENT_ID, frame)).isNotNull();
  }

  private static StampState createState(int lagCount) {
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
        new Timeline(1, null, lag),
        Downtime.NONE,
        false,
        StampState.NOT_STARTED.extension());
  }
}
