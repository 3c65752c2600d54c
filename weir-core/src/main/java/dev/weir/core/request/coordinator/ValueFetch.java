package dev.weir.core.request.coordinator;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.request.replica.ReplicaProtocol.ValueRead;
import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.Futures;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the values that a read's result lacks in parts, so that no node's event loop copies a
 * whole large key in one task (journal/bugs/ST-26.md). A dot identifies its value, so one copy
 * suffices and the result does not change.
 *
 * <p>Invariant: each node is asked for each value at most once. An idle node is also asked for what
 * another has not delivered yet, so a stalled node delays nothing that another holds. A value that
 * all nodes but one have failed to deliver is awaited only while parts keep arriving.
 *
 * <p>Thread ownership: the event loop.
 */
final class ValueFetch {
  /** How a fetch ended. */
  enum Outcome {
    COMPLETE,
    /** A node no longer holds a value that is still missing. */
    REPLACED,
    FAILED
  }

  private static final int MAX_PENDING_PARTS_PER_SOURCE = 4;

  private static final class Source {
    final NodeId node;
    final List<Version> unrequestedVersions;

    /** The dots of the versions for which no request to this node has ended. */
    final Set<Dot> expectedDots = new HashSet<>();

    /** Null for a node that has not sent its state. */
    final @Nullable KeyState copy;

    int pendingPartCount;

    Source(NodeId node, @Nullable KeyState copy, List<Version> siblings) {
      this.node = node;
      this.copy = copy;
      unrequestedVersions = new ArrayList<>(siblings);
      siblings.forEach(version -> expectedDots.add(version.dot()));
    }

    boolean hasListed(Dot dot) {
      return copy != null && copy.findVersion(dot) != null;
    }
  }

  private final NodeContext context;
  private final Key key;
  private final ReadValues values;
  private final List<Source> sources = new ArrayList<>();
  private final Set<Dot> missingDots = new HashSet<>();
  private final Set<Dot> requestedDots = new HashSet<>();
  private final Set<Dot> replacedDots = new HashSet<>();
  private final long idleTimeoutNanos;
  private Cancellable idleTimer = () -> {};

  /** Null after the end, so that an unanswered request keeps no result on the heap. */
  private @Nullable Consumer<Outcome> listener;

  ValueFetch(NodeContext context, Key key, ReadValues values, long idleTimeoutNanos) {
    this.idleTimeoutNanos = idleTimeoutNanos;
    this.context = context;
    this.key = key;
    this.values = values;
  }

  /**
   * Adds the values that {@code siblings} lack to {@link #values}, and calls {@code
   * outcomeListener} in a later task.
   */
  void requestValues(
      List<Version> siblings, List<NodeId> owners, Consumer<Outcome> outcomeListener) {
    listener = outcomeListener;
    siblings.stream().filter(it -> it.value() == null).forEach(it -> missingDots.add(it.dot()));
    Set<NodeId> nodes = new LinkedHashSet<>(values.getCopies().keySet());
    nodes.addAll(owners);
    nodes.forEach(node -> sources.add(new Source(node, values.getCopies().get(node), siblings)));
    context.loop().execute(this::requestParts);
  }

  void stopRequests() {
    listener = null;
    missingDots.clear();
    sources.forEach(source -> source.unrequestedVersions.clear());
    idleTimer.cancel();
  }

  /** Returns the nodes that have an unanswered request. */
  List<NodeId> listLateNodes() {
    return sources.stream().filter(it -> it.pendingPartCount > 0).map(it -> it.node).toList();
  }

  private void requestParts() {
    if (listener == null) {
      return;
    }
    idleTimer.cancel();
    for (int index = 0; index < MAX_PENDING_PARTS_PER_SOURCE; index++) {
      sources.forEach(this::requestPart);
    }
    if (missingDots.isEmpty()) {
      finishFetch(Outcome.COMPLETE);
    } else if (missingDots.stream().noneMatch(this::isExpected)) {
      abandonFetch();
    } else if (missingDots.stream().filter(this::isExpected).allMatch(this::dependsOnOneSource)) {
      idleTimer = context.loop().schedule(idleTimeoutNanos, this::abandonFetch);
    }
  }

  private void abandonFetch() {
    finishFetch(
        missingDots.stream().anyMatch(replacedDots::contains) ? Outcome.REPLACED : Outcome.FAILED);
  }

  private boolean dependsOnOneSource(Dot dot) {
    return sources.size() > 1
        && sources.stream().filter(source -> source.expectedDots.contains(dot)).count() <= 1;
  }

  private boolean isExpected(Dot dot) {
    return !replacedDots.contains(dot)
        && sources.stream().anyMatch(source -> source.expectedDots.contains(dot));
  }

  private void finishFetch(Outcome outcome) {
    Consumer<Outcome> outcomeListener = Objects.requireNonNull(listener);
    stopRequests();
    outcomeListener.accept(outcome);
  }

  private void requestPart(Source source) {
    List<Dot> dots = selectPart(source);
    if (dots.isEmpty()) {
      return;
    }
    requestedDots.addAll(dots);
    Set<Dot> part = Set.copyOf(dots);
    source.unrequestedVersions.removeIf(version -> part.contains(version.dot()));
    source.pendingPartCount++;
    long timeoutMs = context.settings().get(Coordinator.TIMEOUT_MS);
    Futures.detachFuture(
        context.loop(),
        Futures.toOptional(
                context.loop(),
                context
                    .rpc()
                    .call(
                        source.node,
                        ReplicaProtocol.READ_VALUES,
                        new ValueRead(key, dots),
                        timeoutMs))
            .thenAccept(
                response -> {
                  source.pendingPartCount--;
                  source.expectedDots.removeAll(part);
                  requestedDots.removeAll(part);
                  response.ifPresent(state -> recordPart(source, part, state));
                  requestParts();
                }));
  }

  private List<Dot> selectPart(Source source) {
    if (source.pendingPartCount == MAX_PENDING_PARTS_PER_SOURCE) {
      return List.of();
    }
    source.unrequestedVersions.removeIf(version -> !missingDots.contains(version.dot()));
    List<Version> candidates =
        source.unrequestedVersions.stream()
            .filter(it -> !requestedDots.contains(it.dot()))
            .toList();
    if (candidates.isEmpty() && source.pendingPartCount == 0) {
      candidates = source.unrequestedVersions;
    }
    List<Dot> dots = new ArrayList<>();
    long valueBytes = 0;
    for (Version version : candidates) {
      valueBytes += version.valueLength();
      if (valueBytes > ValueRead.MAX_VALUE_BYTES && !dots.isEmpty()) {
        break;
      }
      dots.add(version.dot());
    }
    return dots;
  }

  private void recordPart(Source source, Set<Dot> part, KeyState response) {
    part.stream().filter(source::hasListed).forEach(replacedDots::add);
    for (Version version : response.versions()) {
      if (version.value() != null && missingDots.remove(version.dot())) {
        values.addValue(version);
      }
    }
  }
}
