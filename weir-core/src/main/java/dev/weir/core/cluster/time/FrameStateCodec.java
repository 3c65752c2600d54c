package dev.weir.core.cluster.time;

import dev.weir.core.clock.StampState;
import dev.weir.core.clock.Timeline;
import dev.weir.core.clock.TimelineWrites;
import dev.weir.core.codec.Codec;
import dev.weir.core.net.NodeId;
import dev.weir.core.version.StampLag;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the {@link StampState} of a frame in a size that does not depend on the number of lags. A
 * digest follows each lag, and replaces it for a peer whose last frame had the same digest.
 *
 * <p>In peer protocol 7, {@link Timeline#listOtherTimelineIds} and {@link
 * Timeline#listWritesByTimeline} can follow the digest. A state without a lag then has {@link
 * #NO_DIGEST}.
 *
 * <p>Invariant: a state without its lag is decoded only if this process has sent that lag.
 *
 * <p>Thread ownership: the event loop.
 */
final class FrameStateCodec {
  /** Covers the changes of the lag while a frame is in flight. */
  private static final int MAX_SENT_DIGEST_COUNT = 1_024;

  private static final long NO_DIGEST = 0;
  private static final Codec<List<Long>> IDS_CODEC =
      Codec.listOf(Codec.of((id, output) -> output.writeLong(id), ByteBuf::readLong));

  private final Map<NodeId, Long> digestsByPeer = new HashMap<>();

  /** The first is the digest of {@link #sentLag}. */
  private final Deque<Long> sentDigests = new ArrayDeque<>();

  private StampLag sentLag = StampLag.NONE;

  void encodeState(NodeId destination, StampState state, boolean hasProtocol7, ByteBuf output) {
    List<Long> timelineIds = state.timeline().listOtherTimelineIds();
    List<TimelineWrites> entries = state.timeline().listWritesByTimeline();
    boolean hasLists = hasProtocol7 && !(timelineIds.isEmpty() && entries.isEmpty());
    boolean hasLag = !state.timeline().lag().equals(StampLag.NONE);
    if (!hasLag && !hasLists) {
      StampState.TRAILING_CODEC.encode(state, output);
      return;
    }
    Long digest = hasLag ? recordSentLag(state.timeline()) : Long.valueOf(NO_DIGEST);
    (digest.equals(digestsByPeer.get(destination)) ? state.dropLag() : state)
        .encodeAllFields(output);
    output.writeLong(digest);
    if (hasLists) {
      IDS_CODEC.encode(timelineIds, output);
      TimelineWrites.LIST_CODEC.encode(entries, output);
    }
  }

  private Long recordSentLag(Timeline timeline) {
    if (!timeline.lag().equals(sentLag)) {
      sentLag = timeline.lag();
      sentDigests.addFirst(timeline.computeLagDigest());
      if (sentDigests.size() > MAX_SENT_DIGEST_COUNT) {
        sentDigests.removeLast();
      }
    }
    return sentDigests.getFirst();
  }

  /** Returns null if {@code sender} has omitted a lag that this process may not know. */
  @Nullable StampState decodeState(NodeId sender, ByteBuf input) {
    StampState state = StampState.TRAILING_CODEC.decode(input);
    long digest = input.isReadable() ? input.readLong() : NO_DIGEST;
    if (input.isReadable()) {
      state =
          state
              .withOtherTimelineIds(IDS_CODEC.decode(input))
              .withWritesByTimeline(TimelineWrites.LIST_CODEC.decode(input));
    }
    if (digest == NO_DIGEST) {
      resetPeer(sender);
      return state;
    }
    if (state.timeline().lag().equals(StampLag.NONE) && !sentDigests.contains(digest)) {
      resetPeer(sender);
      return null;
    }
    digestsByPeer.put(sender, digest);
    return state;
  }

  /** Frames to {@code peer} have the whole lag until it sends the digest again. */
  void resetPeer(NodeId peer) {
    digestsByPeer.remove(peer);
  }
}
