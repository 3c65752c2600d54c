package dev.weir.core.request.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.coordinator.DotTokenService.Request;
import dev.weir.core.request.coordinator.DotTokenService.Response;
import dev.weir.core.runtime.Futures;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Holds one peer's single-use token. Redeeming it proves that no other continuation of this
 * process's memory has had a dot confirmed under {@link #getId}, unless the peer was rolled back.
 *
 * <p>Thread ownership: the event loop.
 */
final class TokenSession {
  /** A dot that waits for an exchange which is sent after the dot was generated. */
  interface Claim {
    long getDigest();

    void onResult(TokenSession session, boolean isConfirmed);
  }

  private enum State {
    OPENING,
    OPEN,
    FAILED
  }

  private static final long REOPEN_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /** Each late exchange can leave a gap in a key's counters, so a slow peer is rarely retried. */
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(1_000);

  private final NodeContext context;
  private final NodeId peer;
  private final long timeoutMs;
  private final Runnable stateListener;
  private final Set<Claim> queuedClaims = new LinkedHashSet<>();
  private State state = State.OPENING;
  private long id;
  private long token;
  private boolean isPending;
  private boolean canStore = true;

  /** When the last exchange started or, if it has ended, when it did. */
  private long lastEventNanos;

  private long lastLatencyNanos;

  /** {@code stateListener} runs when the session has failed, has a new id, or cannot store. */
  TokenSession(NodeContext context, NodeId peer, Runnable stateListener) {
    this.context = context;
    this.peer = peer;
    this.timeoutMs = context.settings().get(Coordinator.TIMEOUT_MS);
    this.stateListener = stateListener;
  }

  boolean isOpen() {
    return state == State.OPEN;
  }

  /** Returns whether the peer's disk took writes at the last exchange. */
  boolean canStore() {
    return canStore;
  }

  /** Returns a random number of the peer, which a snapshot of this node does not determine. */
  long getId() {
    return id;
  }

  /** Returns whether neither the last exchange nor a pending one has taken {@code limitNanos}. */
  boolean isFasterThan(long limitNanos, long nowNanos) {
    return state != State.FAILED
        && Math.max(lastLatencyNanos, getPendingNanos(nowNanos)) < limitNanos;
  }

  /** Returns whether a response can be expected, however slow the peer is. */
  boolean isResponding(long nowNanos) {
    return state != State.FAILED
        && getPendingNanos(nowNanos) < lastLatencyNanos + Dispatcher.MAX_HEDGE_DELAY_NANOS;
  }

  private long getPendingNanos(long nowNanos) {
    return isPending ? nowNanos - lastEventNanos : 0;
  }

  /** Opens the session, or measures it again if it took {@code limitNanos}, when that is due. */
  void refreshState(long limitNanos, long nowNanos) {
    long idleNanos = nowNanos - lastEventNanos;
    boolean isDue =
        switch (state) {
          case OPENING -> true;
          case OPEN -> lastLatencyNanos >= limitNanos && idleNanos >= PROBE_INTERVAL_NANOS;
          case FAILED -> idleNanos >= REOPEN_DELAY_NANOS;
        };
    if (isDue && !isPending) {
      state = isOpen() ? State.OPEN : State.OPENING;
      sendExchange();
    }
  }

  /** Requires {@link #isOpen}. The claims that arrive during an exchange share the next one. */
  void addClaim(Claim claim) {
    queuedClaims.add(claim);
    if (!isPending) {
      sendExchange();
    }
  }

  void removeClaim(Claim claim) {
    queuedClaims.remove(claim);
  }

  private void sendExchange() {
    List<Claim> batch = takeQueuedClaims();
    HashStream64 digest = Hashing.xxh3_64().hashStream();
    batch.forEach(claim -> digest.putLong(claim.getDigest()));
    var request = new Request(token, digest.getAsLong());
    isPending = true;
    lastEventNanos = context.loop().getNanos();
    Futures.handleOutcome(
        context.loop(),
        context.rpc().call(peer, DotTokenService.EXCHANGE, request, timeoutMs),
        response -> handleResponse(batch, request, response),
        // A call can fail at once, while the caller is still selecting witnesses.
        failure -> context.loop().execute(() -> rejectClaims(batch, State.FAILED)));
  }

  private void handleResponse(List<Claim> batch, Request request, Response response) {
    long nowNanos = context.loop().getNanos();
    // The first exchange includes the connection's handshake.
    lastLatencyNanos = isOpen() ? nowNanos - lastEventNanos : 0;
    token = response.nextToken();
    boolean hasDiskFailed = canStore && !response.canStore();
    canStore = response.canStore();
    if (!isOpen() || !response.isRedeemed() || response.batchDigest() != request.batchDigest()) {
      id = token;
      rejectClaims(batch, State.OPEN);
      return;
    }
    lastEventNanos = nowNanos;
    if (hasDiskFailed) {
      stateListener.run();
    }
    batch.forEach(claim -> claim.onResult(this, /* isConfirmed= */ true));
    isPending = false;
    if (!queuedClaims.isEmpty()) {
      sendExchange();
    }
  }

  /** The queued claims have dots of the previous id too. */
  private void rejectClaims(List<Claim> batch, State newState) {
    batch.addAll(takeQueuedClaims());
    state = newState;
    isPending = false;
    lastEventNanos = context.loop().getNanos();
    lastLatencyNanos = 0;
    batch.forEach(claim -> claim.onResult(this, /* isConfirmed= */ false));
    stateListener.run();
  }

  private List<Claim> takeQueuedClaims() {
    List<Claim> claims = new ArrayList<>(queuedClaims);
    queuedClaims.clear();
    return claims;
  }
}
