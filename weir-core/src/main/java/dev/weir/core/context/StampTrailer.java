package dev.weir.core.context;

import dev.weir.core.net.FrameTrailer;
import dev.weir.core.net.MessageType;
import dev.weir.core.net.Messenger;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.TrafficClass;
import io.netty.buffer.ByteBuf;
import java.util.Set;

/**
 * Adds the {@link StampState} to every frame while stamps may lag. Invariant: no node gets a
 * version before the lag of its stamp. A sender that does not know its lag yet has its message
 * dropped, and gets this node's state instead.
 *
 * <p>A message that counts towards a quorum always has the state. Invariant: no quorum combines a
 * node that has resumed from a memory snapshot with one that kept running. The first learns of its
 * suspension before it handles such a message, and the second drops one whose stamp lags.
 *
 * <p>Thread ownership: the event loop.
 */
public final class StampTrailer implements FrameTrailer {
  private static final MessageType<StampState> STATE =
      new MessageType<>(18, TrafficClass.FOREGROUND, StampState.CODEC);

  private final StampClock stamps;
  private final Messenger messenger;
  private final Set<Integer> safeMessageIds;

  /**
   * {@code safeMessageIds} are never dropped, because they deliver no version with an old stamp.
   */
  public StampTrailer(NodeContext context, Set<Integer> safeMessageIds) {
    this.safeMessageIds = safeMessageIds;
    stamps = context.stamps();
    messenger = context.messenger();
  }

  public void start() {
    messenger.register(STATE, (sender, state) -> stamps.adoptState(state));
    messenger.setTrailer(this);
  }

  @Override
  public void writeTrailer(int messageId, ByteBuf output) {
    StampState state =
        stamps.isStarted() && messenger.getTrailerMode(messageId) != Mode.OPTIONAL
            ? stamps.getState()
            : stamps.getStateIfLagging();
    if (state != null) {
      StampState.TRAILING_CODEC.encode(state, output);
    }
  }

  /** Only a sample starts a clock, because its sender checks that this node is a member. */
  @Override
  public boolean handleTrailer(NodeId sender, int messageId, ByteBuf input) {
    StampState state = StampState.TRAILING_CODEC.decode(input);
    if (!stamps.isStarted()) {
      return true;
    }
    boolean isOutdated =
        messenger.getTrailerMode(messageId) == Mode.QUORUM
            && stamps.getMillis() - state.stampMs() > StampClock.FLOOR_LAG_MS;
    if ((stamps.adoptState(state) && !isOutdated)
        || safeMessageIds.contains(messageId)
        || messageId == STATE.id()) {
      return true;
    }
    messenger.send(sender, STATE, stamps.getState());
    return false;
  }
}
