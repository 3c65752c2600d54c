package dev.weir.core.cluster.time;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.codec.Codec;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.FrameClock;
import dev.weir.core.net.MessageSafety;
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
 * Sends the stamp clock with every frame: the stamp and its measured time (8 bytes each).
 *
 * <p>Invariant: no quorum combines a node that has resumed from a memory snapshot with one that
 * kept running. The first learns of its suspension before it handles a message, and the second
 * drops a message for a quorum whose clock lags.
 *
 * <p>Thread ownership: the event loop.
 */
public final class FrameStamps implements FrameClock {
  /** The request gives its recipient this node's clock, so no later message from it lags. */
  private static final RpcMethod<Boolean, Boolean> CHECK_DELAY =
      new RpcMethod<>(
          31,
          "delay check",
          TrafficClass.CONTROL,
          MessageSafety.CONTROL,
          MessageSafety.CONTROL,
          Codec.BOOLEAN,
          Codec.BOOLEAN);

  private static final long CHECK_DELAY_TIMEOUT_MS = 10_000;

  /** The round-trip time of each slow control connection, or the least age of a message since. */
  private final Map<NodeId, Long> delaysMs = new HashMap<>();

  private final Set<NodeId> pendingPeers = new HashSet<>();
  private final NodeContext context;
  private final ClusterMonotonicClock stamps;

  public FrameStamps(NodeContext context) {
    this.context = context;
    stamps = context.stamps();
  }

  public void start() {
    context.messenger().setClock(this);
    context.messenger().addPeerUnreachableListener(delaysMs::remove);
    context
        .rpc()
        .register(CHECK_DELAY, (sender, unused) -> CompletableFuture.completedFuture(true));
  }

  @Override
  public void writeTime(ByteBuf output) {
    output.writeLong(stamps.getMillis()).writeLong(stamps.getMeasuredMillis());
  }

  /** Only a sample starts a clock, because its sender checks that this node is a member. */
  @Override
  public boolean handleTime(NodeId sender, StampRule rule, ByteBuf input) {
    long stampMs = input.readLong();
    long measuredMs = input.readLong();
    if (stampMs == 0 || !stamps.isStarted()) {
      return true;
    }
    stamps.adoptStamp(stampMs, measuredMs);
    if (rule == StampRule.EXEMPT) {
      return true;
    }
    long ageMs = Math.max(0, stamps.getMeasuredMillis() - measuredMs);
    return rule == StampRule.QUORUM
        ? ageMs <= ClusterMonotonicClock.FLOOR_LAG_MS
        : tryAcceptDelay(sender, ageMs);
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
