package dev.weir.client;

import dev.weir.protocol.Reply;
import dev.weir.protocol.direct.ClockSample;
import dev.weir.protocol.direct.NodeClock;
import dev.weir.protocol.direct.WriteFrame;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.TimeUnit;

/**
 * Keeps one connection's {@link NodeClock} current while there are direct requests for its node. A
 * node that cannot serve them gives no sample, and so gets none. Event loop only.
 */
final class ClockPoller implements OutboundRequest.Encodable {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final ClientCommand<ClockSample> COMMAND =
      QueryCommand.create(Replies::parseClockSample, "DIRECT.CLOCK", WriteFrame.PROTOCOL_VERSION);

  final NodeClock clock = new NodeClock();

  private long nextPollNanos;
  private boolean isPending;
  private boolean isRefused;
  private boolean wasPreviousReplyLate;

  ClockPoller(long nowNanos) {
    nextPollNanos = nowNanos;
  }

  /** Returns whether the node is expected to give no sample, so that waiting for one is useless. */
  boolean isRefused() {
    return isRefused;
  }

  /** Returns whether the caller must send this request now. */
  boolean tryStartPoll(long nowNanos) {
    if (isPending || nowNanos - nextPollNanos < 0) {
      return false;
    }
    isPending = true;
    nextPollNanos = nowNanos + INTERVAL_NANOS;
    return true;
  }

  void handleReply(Reply reply, long sentNanos, long nowNanos) {
    isPending = false;
    if (reply instanceof Reply.Array) {
      clock.recordSample(COMMAND.parseReply(reply), sentNanos, nowNanos);
      // One late reply shows a pause or a queue. The next poll is then already due.
      boolean isLate = nowNanos - sentNanos > NodeClock.MAX_ROUND_TRIP_NANOS;
      isRefused = isLate && wasPreviousReplyLate;
      wasPreviousReplyLate = isLate;
    } else {
      recordRefusal(nowNanos);
    }
  }

  /** Stops the direct requests to this node for at least one interval. */
  void recordRefusal(long nowNanos) {
    clock.discardSample();
    isRefused = true;
    nextPollNanos = nowNanos + INTERVAL_NANOS;
  }

  @Override
  public void encode(ByteBuf output) {
    COMMAND.encode(output);
  }

  @Override
  public int getWeightBytes() {
    return OVERHEAD_BYTES;
  }
}
