package dev.weir.core.cluster.time;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.clock.StampState;
import dev.weir.core.codec.Codec;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.AddressRule;
import dev.weir.core.net.FrameTrailer;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.MessageType;
import dev.weir.core.net.Messenger;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.StampRule;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.runtime.Futures;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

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
      new MessageType<>(
          18,
          TrafficClass.FOREGROUND,
          new MessageSafety(AddressRule.ANY_OR_DISPLACED, StampRule.EXEMPT),
          StampState.CODEC);

  /** The request gives its recipient this node's clock, so no later message from it lags. */
  private static final RpcMethod<Boolean, Boolean> CHECK_DELAY =
      new RpcMethod<>(
          31,
          "delay check",
          TrafficClass.CONTROL,
          new MessageSafety(AddressRule.ANY, StampRule.REQUIRED),
          MessageSafety.CONTROL,
          Codec.BOOLEAN,
          Codec.BOOLEAN);

  private static final long CHECK_DELAY_TIMEOUT_MS = 10_000;

  /** The round-trip time of each slow control connection, or the least age of a message since. */
  private final Map<NodeId, Long> delaysMs = new HashMap<>();

  private final Set<NodeId> pendingPeers = new HashSet<>();
  private final FrameStateCodec codec = new FrameStateCodec();
  private final NodeContext context;
  private final ClusterMonotonicClock stamps;
  private final Messenger messenger;

  public StampTrailer(NodeContext context) {
    this.context = context;
    stamps = context.stamps();
    messenger = context.messenger();
  }

  public void start() {
    messenger.register(
        STATE,
        (sender, state) -> {
          codec.resetPeer(sender);
          stamps.adoptState(state);
        });
    messenger.setTrailer(this);

    messenger.addPeerUnreachableListener(delaysMs::remove);
    messenger.addPeerUnreachableListener(codec::resetPeer);
    context
        .rpc()
        .register(CHECK_DELAY, (sender, unused) -> CompletableFuture.completedFuture(true));
  }

  @Override
  public void writeTrailer(NodeId destination, StampRule rule, ByteBuf output) {
    StampState state =
        stamps.isStarted() && rule != StampRule.EXEMPT && rule != StampRule.CHECKED
            ? stamps.getState()
            : stamps.getStateIfLagging();
    if (state != null) {
      codec.encodeState(destination, state, true, output);
    }
  }

  /** Only a sample starts a clock, because its sender checks that this node is a member. */
  @Override
  public boolean handleTrailer(NodeId sender, StampRule rule, ByteBuf input) {
    StampState state = codec.decodeState(sender, input);
    if (!stamps.isStarted() || (state != null && tryAdoptState(sender, rule, state))) {
      return true;
    }
    messenger.send(sender, STATE, stamps.getState());
    return false;
  }

  private boolean tryAdoptState(NodeId sender, StampRule rule, StampState state) {
    long ageMs = Math.max(0, stamps.getMillis() - state.stampMs());
    boolean isOutdated =
        switch (rule) {
          case EXEMPT, CHECKED, REQUIRED -> false;
          case QUORUM -> ageMs > ClusterMonotonicClock.FLOOR_LAG_MS;
          case CONTROL_QUORUM -> !tryAcceptDelay(sender, ageMs);
        };
    return (stamps.adoptState(state) && !isOutdated) || rule == StampRule.EXEMPT;
  }

  private boolean tryAcceptDelay(NodeId sender, long ageMs) {
    delaysMs.computeIfPresent(sender, (peer, delayMs) -> Math.min(delayMs, ageMs));
    long lagMs = ageMs - delaysMs.getOrDefault(sender, 0L);
    // A delay that grows slowly is measured before it drops a heartbeat.
    if (lagMs > ClusterMonotonicClock.FLOOR_LAG_MS / 2 && pendingPeers.add(sender)) {

      long startNanos = context.loop().getNanos();
      Futures.handleOutcome(
          context.loop(),
          context.rpc().call(sender, CHECK_DELAY, true, CHECK_DELAY_TIMEOUT_MS),
          response -> {
            pendingPeers.remove(sender);
            delaysMs.put(
                sender, TimeUnit.NANOSECONDS.toMillis(context.loop().getNanos() - startNanos));
          },
          failure -> pendingPeers.remove(sender));
    }
    return lagMs <= ClusterMonotonicClock.FLOOR_LAG_MS;
  }
}
