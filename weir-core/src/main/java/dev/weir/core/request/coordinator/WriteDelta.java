package dev.weir.core.request.coordinator;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.net.NodeId;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.version.ContextToken;
import dev.weir.core.version.DotGenerator;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriteTime;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link WriteOperation} replicates: the client's request, and its delta with the current
 * dot and stamp.
 */
final class WriteDelta {
  private final DeltaFactory deltaFactory;
  private final Key key;
  private @Nullable WriteRequest request;
  private VersionVector replaced;
  private ContextToken.@Nullable Decoded untrustedToken;

  /** Empty while a write without a writer waits for its dot. */
  private KeyState delta;

  /** The source of the dot of a write without a writer. */
  private @Nullable DotGenerator generator;

  /** The nodes that confirmed the generated dot. Null if the copy of any node counts. */
  private @Nullable DotQuorum witnesses;

  WriteDelta(
      DeltaFactory deltaFactory,
      WriteRequest request,
      ContextToken.Decoded token,
      ClusterMonotonicClock stamps) {
    this.deltaFactory = deltaFactory;
    this.request = request;
    key = request.key();
    replaced = token.context();
    untrustedToken = token.isTrusted() ? null : token;
    delta =
        hasWriter()
            ? deltaFactory.createDelta(request, replaced, stamps.getWriteTime())
            : KeyState.EMPTY;
  }

  KeyState getState() {
    return delta;
  }

  Version getVersion() {
    return delta.versions().get(0);
  }

  boolean hasWriter() {
    return Objects.requireNonNull(request).writer() != null;
  }

  boolean hasDot() {
    return !delta.isEmpty();
  }

  /** Returns the context if it needs a {@link ContextVerification}, or else null. */
  ContextToken.@Nullable Decoded getUntrustedContext() {
    return untrustedToken;
  }

  /** Keeps the dot and the times. {@code verified} covers no more than the client's context. */
  void setVerifiedContext(VersionVector verified) {
    replaced = verified;
    if (hasDot()) {
      Version version = getVersion();
      setTime(new WriteTime(version.timestampMs(), version.horizonMs(), version.writtenAtMs()));
    }
  }

  /** Keeps the dot. Throws as {@link DeltaFactory#createDelta} does. */
  void setTime(WriteTime time) {
    delta =
        deltaFactory.createDelta(
            Objects.requireNonNull(request), replaced, time, getVersion().dot());
  }

  /** As {@link DeltaFactory#findRefusal}. */
  @Nullable ApplyResult findContextRefusal() {
    return DeltaFactory.findRefusal(replaced, getVersion());
  }

  /** Returns a delta with the next dot of {@code source}, and changes nothing here. */
  KeyState generateDelta(DotGenerator source, long scope) {
    return deltaFactory.generateDelta(Objects.requireNonNull(request), replaced, source, scope);
  }

  /** As {@link DotGenerator#tryReserveSingleDot}. */
  boolean tryReserveSingleDot(DotGenerator source) {
    return deltaFactory.tryReserveSingleDot(Objects.requireNonNull(request), source);
  }

  /** As {@link #generateDelta}, with {@link DotGenerator#generateSingleDot}. */
  KeyState generateSingleDelta(DotGenerator source) {
    return deltaFactory.generateSingleDelta(Objects.requireNonNull(request), replaced, source);
  }

  void acceptDelta(DotGenerator source, @Nullable DotQuorum dotWitnesses, KeyState generatedDelta) {
    generator = source;
    witnesses = dotWitnesses;
    delta = generatedDelta;
  }

  boolean isDotWitness(NodeId node) {
    return witnesses == null || witnesses.nodes().contains(node);
  }

  /** Lets later writes close the gap that a generated dot may leave. */
  void finishDot(DotGenerator.Outcome outcome) {
    if (generator != null && hasDot()) {
      long scope = witnesses == null ? DotGenerator.DEFAULT_SCOPE : witnesses.actorScope();
      generator.finishWrite(key, scope, delta, outcome);
    }
  }

  void discardDot(DotGenerator.Outcome outcome) {
    finishDot(outcome);
    delta = KeyState.EMPTY;
  }

  /** Ends the write. */
  void releaseRequest(Supplier<DotGenerator.Outcome> dotOutcome) {
    request = null;
    replaced = VersionVector.EMPTY;
    untrustedToken = null;
    if (generator == null || !hasDot()) {
      delta = KeyState.EMPTY;
      return;
    }

    DotGenerator.Outcome outcome = dotOutcome.get();
    finishDot(outcome);
    // The outstanding replies can still show that no node has stored the generated dot.
    delta =
        outcome == DotGenerator.Outcome.UNKNOWN
            ? KeyState.ofWrite(getVersion().withLocation(0), VersionVector.EMPTY)
            : KeyState.EMPTY;
  }
}
