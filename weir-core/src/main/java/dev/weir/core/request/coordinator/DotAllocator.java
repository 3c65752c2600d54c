package dev.weir.core.request.coordinator;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.context.NodeContext;
import dev.weir.core.ring.Placement;
import dev.weir.core.version.DotGenerator;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives each write without a writer its dot.
 *
 * <p>Invariant: the dot of an acknowledged write is reused only if both nodes that acknowledged it
 * are rolled back, whichever other processes resume from memory snapshots. An actor belongs to one
 * {@link DotQuorum}. A write takes its dot first, is sent once every witness has redeemed a {@link
 * TokenSession}'s token, and counts only the witnesses' copies.
 *
 * <p>No write depends on one peer: if a witness is late, the write takes a dot of a set without it.
 * A write that no set has confirmed in time gets an actor of its own, which costs its key a
 * metadata entry.
 *
 * <p>Thread ownership: the event loop.
 */
final class DotAllocator {
  /** A selection visits every holder, so the writes of a partition share it for this long. */
  private static final long SELECTION_TTL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A write with a dot that is not confirmed yet. */
  private final class Candidate implements TokenSession.Claim {
    final WriteOperation write;
    final DotQuorum witnesses;
    final KeyState delta;
    final List<TokenSession> pendingSessions;
    final long digest;
    final int suspensionCount = context.stamps().getSuspensionCount();

    Candidate(WriteOperation write, DotQuorum witnesses, KeyState delta) {
      this.write = write;
      this.witnesses = witnesses;
      this.delta = delta;
      pendingSessions = new ArrayList<>(witnesses.sessions());
      Version version = delta.versions().get(0);
      digest =
          Hashing.xxh3_64()
              .hashStream()
              .putLong(version.getHash(write.key))
              .putLong(delta.vector().getHash())
              .putByteArray(Objects.requireNonNullElse(version.value(), new byte[0]))
              .getAsLong();
    }

    @Override
    public long getDigest() {
      return digest;
    }

    @Override
    public void onResult(TokenSession session, boolean isConfirmed) {
      if (!equals(waitingWrites.get(write))) {
        return;
      }
      if (!isConfirmed || suspensionCount != context.stamps().getSuspensionCount()) {
        waitingWrites.put(write, null);
        abandonDot();
      } else if (pendingSessions.remove(session) && pendingSessions.isEmpty()) {
        waitingWrites.remove(write);
        write.acceptDelta(generator, witnesses, delta);
      }
    }

    /**
     * Returns false if the dot waits for a node that {@code selected} leaves out, or if a witness
     * cannot store and {@code selected} has a further node.
     */
    boolean suitsWitnesses(DotQuorum selected) {
      return selected.sessions().containsAll(pendingSessions)
          && (witnesses.nodes().containsAll(selected.nodes())
              || witnesses.nodes().stream().allMatch(selector::canStore));
    }

    /** The process that this one resumed from may have stored the dot, so no write may cover it. */
    void abandonDot() {
      pendingSessions.forEach(session -> session.removeClaim(this));
      generator.finishWrite(write.key, witnesses.actorScope(), delta, DotGenerator.Outcome.UNKNOWN);
    }
  }

  private final NodeContext context;
  private final DotGenerator generator;
  private final DotQuorumSelector selector;

  /** In the order of their arrival. A write that has no witnesses yet maps to null. */
  private final Map<WriteOperation, @Nullable Candidate> waitingWrites = new LinkedHashMap<>();

  private final Map<Placement, Optional<DotQuorum>> selections = new HashMap<>();
  private long selectionStartNanos;

  DotAllocator(Dispatcher dispatcher) {
    context = dispatcher.context;
    generator = new DotGenerator(context.loop().getRandom());
    selector = new DotQuorumSelector(dispatcher, this::handleSessionChange);
    selectionStartNanos = context.loop().getNanos();
    context.stamps().addSuspensionListener(generator::dropActors);
  }

  /** Calls {@link WriteOperation#acceptDelta}, possibly at once, unless the write ends first. */
  void addWrite(WriteOperation write) {
    waitingWrites.put(write, null);
    advanceWrite(write);
  }

  /**
   * Ends the wait of a write for its witnesses, unless its key has had too many such writes. The
   * copy of any holder then counts.
   */
  void assignSingleDot(WriteOperation write) {
    if (!write.delta.tryReserveSingleDot(generator)) {
      advanceWrite(write);
      return;
    }
    removeWrite(write);
    KeyState delta = write.tryGenerateDelta(it -> it.generateSingleDelta(generator));
    if (delta != null) {
      write.acceptDelta(generator, null, delta);
    }
  }

  void removeWrite(WriteOperation write) {
    Candidate candidate = waitingWrites.remove(write);
    if (candidate != null) {
      candidate.abandonDot();
    }
  }

  /** Gives a waiting write a dot, unless it has one that suits the present witnesses. */
  void advanceWrite(WriteOperation write) {
    DotQuorum witnesses = waitingWrites.containsKey(write) ? findWitnesses(write) : null;
    Candidate previous = waitingWrites.get(write);
    if (witnesses == null || (previous != null && previous.suitsWitnesses(witnesses))) {
      return;
    }
    KeyState delta =
        write.tryGenerateDelta(it -> it.generateDelta(generator, witnesses.actorScope()));
    if (delta == null) {
      return;
    }
    if (previous != null) {
      previous.abandonDot();
    }
    var candidate = new Candidate(write, witnesses, delta);
    waitingWrites.put(write, candidate);
    witnesses.sessions().forEach(session -> session.addClaim(candidate));
  }

  private @Nullable DotQuorum findWitnesses(WriteOperation write) {
    long nowNanos = context.loop().getNanos();
    if (nowNanos - selectionStartNanos >= SELECTION_TTL_NANOS) {
      selectionStartNanos = nowNanos;
      selections.clear();
    }
    return selections
        .computeIfAbsent(
            write.placement,
            it -> Optional.ofNullable(selector.selectWitnesses(write.view, it, nowNanos)))
        .orElse(null);
  }

  /** A cached selection may have the session's previous id. */
  private void handleSessionChange() {
    selections.clear();
    List.copyOf(waitingWrites.keySet()).forEach(this::advanceWrite);
  }
}
