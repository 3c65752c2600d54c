package dev.weir.client;

import dev.weir.protocol.Reply;
import dev.weir.protocol.direct.WriteFrameReply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The copies of direct writes in one {@code DIRECT.WRITE}, until its reply. Event loop only. */
final class PendingFrame implements OutboundRequest {
  /** A node stores a frame without serving others, and this many records take about 1 ms. */
  private static final int MAX_COPY_COUNT = 128;

  /** The same for large values, which can compress to almost nothing. */
  private static final int MAX_WEIGHT_BYTES = 256 << 10;

  private final List<DirectAttempt.Copy> copies = new ArrayList<>();
  private int weightBytes;

  boolean isFull() {
    return copies.size() >= MAX_COPY_COUNT || weightBytes >= MAX_WEIGHT_BYTES;
  }

  void addCopy(DirectAttempt.Copy copy) {
    copies.add(copy);
    weightBytes += copy.getWeightBytes();
  }

  @Override
  public int getWeightBytes() {
    return weightBytes;
  }

  /** Gives each copy its result. */
  void handleReply(Connection connection, Reply reply, long nowNanos) {
    Reply[] results;
    try {
      results = parseResults(reply);
    } catch (RuntimeException malformed) {
      connection.close("malformed reply: " + malformed);
      abandonReplies(nowNanos);
      return;
    }
    for (int index = 0; index < results.length; index++) {
      copies.get(index).handleReply(connection, results[index], nowNanos);
    }
  }

  private Reply[] parseResults(Reply reply) {
    if (reply instanceof Reply.SimpleError) {
      var results = new Reply[copies.size()];
      Arrays.fill(results, reply);
      return results;
    }
    return WriteFrameReply.decodeResults(Replies.getBytes(reply), copies.size());
  }

  /** Stops waiting for the reply, because the node has stalled or the connection is lost. */
  void abandonReplies(long nowNanos) {
    // By index, because the next attempt of an abandoned write can join this frame.
    int copyCount = copies.size();
    for (int index = 0; index < copyCount; index++) {
      copies.get(index).abandonReply(nowNanos);
    }
  }
}
