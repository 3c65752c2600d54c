package dev.weir.core.coordinator;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.context.NodeContext;
import dev.weir.core.coordinator.DotTokenService.Request;
import dev.weir.core.health.Peer;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.runtime.Futures;
import dev.weir.core.version.DotGenerator;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Gives each write without a writer its dot.
 *
 * <p>Invariant: two different writes never get one dot, even if this process resumes from a memory
 * snapshot that nothing local reveals. Each generator belongs to a <em>session</em> with one peer
 * on another host. A batch of writes takes its dots first, and uses them only after that peer has
 * redeemed the session's single-use token. If the process has used dots since the snapshot, its
 * token is spent, and the session starts again with actors derived from the peer's next token.
 *
 * <p>No write depends on one peer: the writes of a batch that is later than the hedge delay take
 * dots of another session too, and keep those that are confirmed first.
 *
 * <p>Thread ownership: the event loop.
 */
final class DotAllocator {
  /** Each holds a table of counters, and adds an actor to the keys that it is used for. */
  private static final int MAX_IDLE_SESSION_COUNT = 3;

  private static final int MAX_SEARCH_WIDTH = 128;
  private static final Request FIRST_REQUEST = new Request(/* token= */ 0, /* batchDigest= */ 0);

  /** A write with a dot of {@code generator} that is not confirmed yet. */
  private record Candidate(WriteOperation write, DotGenerator generator, KeyState delta) {
    /** The process that this one resumed from may have stored the dot, so no write may cover it. */
    void abandonDot() {
      generator.finishWrite(write.key, delta, DotGenerator.Outcome.UNKNOWN);
    }
  }

  private static final class Session {
    final NodeId peer;
    DotGenerator generator;
    long token;
    boolean isPending;
    long sentNanos;

    Session(NodeId peer, DotGenerator generator, long token) {
      this.peer = peer;
      this.generator = generator;
      this.token = token;
    }
  }

  private final Dispatcher dispatcher;
  private final NodeContext context;
  private final long timeoutMs;

  /** Serves until the feature gate opens, because release 0.3.0 issues no tokens. */
  private final DotGenerator unconfirmedGenerator;

  /** In the order of their arrival. */
  private final Set<WriteOperation> waitingWrites = new LinkedHashSet<>();

  /** The session that last confirmed a write comes first. */
  private final List<Session> sessions = new ArrayList<>();

  /** The peers that have been asked for the first token of a session. */
  private final Set<NodeId> pendingPeers = new HashSet<>();

  /** How many peers the next search asks. It doubles until any peer responds. */
  private int searchWidth = 1;

  private long nextSearchNanos;

  DotAllocator(Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
    context = dispatcher.context;
    timeoutMs = context.settings().get(Coordinator.TIMEOUT_MS);
    unconfirmedGenerator = new DotGenerator(context.loop().getRandom());
    context.stamps().addSuspensionListener(this::dropActors);
    nextSearchNanos = context.loop().getNanos();
  }

  /** A session's peer may have resumed from a snapshot too, and then redeems a spent token. */
  private void dropActors() {
    unconfirmedGenerator.dropActors();
    sessions.forEach(session -> session.generator.dropActors());
  }

  /** Calls {@link WriteOperation#acceptDelta}, possibly at once, unless the write ends first. */
  void addWrite(WriteOperation write) {
    if (context.features().isOpen()) {
      waitingWrites.add(write);
      sendRequests();
      return;
    }
    KeyState delta = write.tryGenerateDelta(unconfirmedGenerator);
    if (delta != null) {
      write.acceptDelta(unconfirmedGenerator, delta);
    }
  }

  void removeWrite(WriteOperation write) {
    waitingWrites.remove(write);
  }

  /** Uses the first session that is not late. Each waiting write calls this on every tick. */
  void sendRequests() {
    if (waitingWrites.isEmpty()) {
      return;
    }
    long nowNanos = context.loop().getNanos();
    for (int i = 0; i < sessions.size(); i++) {
      Session session = sessions.get(i);
      if (!session.isPending) {
        sendBatch(session, nowNanos);
        return;
      }
      if (nowNanos - session.sentNanos < dispatcher.getHedgeDelayNanos()) {
        return;
      }
    }
    if (nowNanos - nextSearchNanos >= 0) {
      searchPeers(nowNanos);
    }
  }

  private void sendBatch(Session session, long nowNanos) {
    session.isPending = true;
    session.sentNanos = nowNanos;
    List<Candidate> batch = new ArrayList<>(waitingWrites.size());
    for (WriteOperation write : List.copyOf(waitingWrites)) {
      KeyState delta = write.isActive() ? write.tryGenerateDelta(session.generator) : null;
      if (delta != null) {
        batch.add(new Candidate(write, session.generator, delta));
      }
    }
    int suspensionCount = context.stamps().getSuspensionCount();
    var request = new Request(session.token, computeDigest(batch));
    Futures.handleOutcome(
        context.loop(),
        context.rpc().call(session.peer, DotTokenService.EXCHANGE, request, timeoutMs),
        response -> {
          boolean isConfirmed =
              response.isRedeemed()
                  && response.batchDigest() == request.batchDigest()
                  && suspensionCount == context.stamps().getSuspensionCount();
          finishBatch(session, isConfirmed ? batch : null, response.nextToken());
        },
        failure -> {
          sessions.remove(session);
          sendRequests();
        });
  }

  private static long computeDigest(List<Candidate> batch) {
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    for (Candidate candidate : batch) {
      Version version = candidate.delta().versions().get(0);
      hash.putLong(version.getHash(candidate.write().key))
          .putLong(candidate.delta().vector().getHash())
          .putByteArray(Objects.requireNonNullElse(version.value(), new byte[0]));
    }
    return hash.getAsLong();
  }

  /** {@code confirmedBatch} is null if the generator's counters may have been used before. */
  private void finishBatch(
      Session session, @Nullable List<Candidate> confirmedBatch, long nextToken) {
    searchWidth = 1;
    session.token = nextToken;
    if (confirmedBatch == null) {
      session.generator = createGenerator(nextToken);
    } else if (confirmDots(confirmedBatch)) {
      sessions.remove(session);
      sessions.add(0, session);
    }
    session.isPending = false;
    if (sessions.indexOf(session) >= MAX_IDLE_SESSION_COUNT) {
      sessions.remove(session);
    }
    sendRequests();
  }

  /** Returns whether any write of {@code batch} was still waiting. */
  private boolean confirmDots(List<Candidate> batch) {
    boolean hasConfirmedWrite = false;
    for (Candidate candidate : batch) {
      if (waitingWrites.remove(candidate.write())) {
        hasConfirmedWrite = true;
        candidate.write().acceptDelta(candidate.generator(), candidate.delta());
      } else {
        candidate.abandonDot();
      }
    }
    return hasConfirmedWrite;
  }

  /** A snapshot restores this node's random numbers, but not the peer's. */
  private DotGenerator createGenerator(long token) {
    return new DotGenerator(new SplittableRandom(token ^ context.loop().getRandom().nextLong()));
  }

  /** Asks further peers for a session: usable ones first, and among those the connected ones. */
  private void searchPeers(long nowNanos) {
    nextSearchNanos = nowNanos + dispatcher.getHedgeDelayNanos();
    ClusterView view = Objects.requireNonNull(dispatcher.topology.getView());
    NodeId selfId = context.selfId();
    boolean isMember = view.getMember(selfId) != null;
    Set<NodeId> excludedNodes = new HashSet<>(pendingPeers);
    excludedNodes.add(selfId);
    sessions.forEach(session -> excludedNodes.add(session.peer));
    List<NodeId> trackedPeers =
        dispatcher.health.listTrackedPeers().stream().map(Peer::getId).toList();
    view.getMembers().stream()
        .map(Member::id)
        .filter(node -> !excludedNodes.contains(node) && !view.isBanned(node))
        .filter(node -> !isMember || !view.sharesHost(selfId, node))
        .sorted(
            Comparator.comparing((NodeId node) -> !dispatcher.health.isReachable(node))
                .thenComparing(node -> !dispatcher.health.isUsable(node))
                .thenComparing(node -> !trackedPeers.contains(node)))
        .limit(searchWidth)
        .forEach(this::openSession);
    searchWidth = Math.min(2 * searchWidth, MAX_SEARCH_WIDTH);
  }

  private void openSession(NodeId peer) {
    pendingPeers.add(peer);
    Futures.handleOutcome(
        context.loop(),
        context.rpc().call(peer, DotTokenService.EXCHANGE, FIRST_REQUEST, timeoutMs),
        response -> {
          pendingPeers.remove(peer);
          searchWidth = 1;
          long token = response.nextToken();
          sessions.add(new Session(peer, createGenerator(token), token));
          sendRequests();
        },
        failure -> pendingPeers.remove(peer));
  }
}
