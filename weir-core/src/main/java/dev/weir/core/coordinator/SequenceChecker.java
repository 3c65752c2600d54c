package dev.weir.core.coordinator;

import dev.weir.core.net.NodeId;
import dev.weir.core.replica.ReplicaProtocol;
import dev.weir.core.replica.ReplicaProtocol.SequenceReply;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks the replicas whether a write with a writer and a context is superseded, before any node gets
 * it. A node that lacks the higher sequence would store the write, and its context would replace
 * values although its own value never shows.
 *
 * <p>Invariants: if a read quorum answers, no node stores such a write after a higher sequence got
 * {@code OK}. Writes of one key leave in the order of their arrival.
 *
 * <p>Thread ownership: the event loop.
 */
final class SequenceChecker {
  private static final class Check {
    final WriteOperation operation;
    boolean isFinished;
    int pendingCount;
    int ownerMask;
    @Nullable ApplyResult refusal;

    Check(WriteOperation operation) {
      this.operation = operation;
    }
  }

  private final Dispatcher dispatcher;
  private final long timeoutMs;
  private final Map<Key, ArrayDeque<Check>> checksByKey = new HashMap<>();

  SequenceChecker(Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
    this.timeoutMs = dispatcher.context.settings().get(Coordinator.TIMEOUT_MS) / 4;
  }

  /** Starts {@code operation} after its own check and those of the key's earlier writes. */
  void startWrite(WriteOperation operation) {
    boolean needsCheck = operation.needsSequenceCheck();
    if (!needsCheck && (checksByKey.isEmpty() || !checksByKey.containsKey(operation.key))) {
      operation.start(operation.startNanos);
      return;
    }
    var check = new Check(operation);
    checksByKey.computeIfAbsent(operation.key, key -> new ArrayDeque<>()).addLast(check);
    if (needsCheck) {
      askOwners(check);
    }
    if (check.pendingCount == 0) {
      finishCheck(check);
    }
  }

  private void askOwners(Check check) {
    Placement placement = check.operation.placement;
    List<NodeId> owners = new ArrayList<>(placement.replicas());
    if (placement.isFenced()) {
      owners.add(placement.requireTransfer().target());
    }
    owners.removeIf(
        node ->
            check.operation.view.isBanned(node) || !dispatcher.health.getPeer(node).isReachable());
    check.pendingCount = owners.size();
    var request = new KeyEntry(check.operation.key, check.operation.getDelta());
    for (NodeId owner : owners) {
      Futures.detachFuture(
          dispatcher.context.loop(),
          Futures.toOptional(
                  dispatcher.context.loop(),
                  dispatcher
                      .context
                      .rpc()
                      .call(owner, ReplicaProtocol.CHECK_SEQUENCE, request, timeoutMs))
              .thenAccept(reply -> handleReply(check, owner, reply.orElse(null))));
    }
  }

  private void handleReply(Check check, NodeId owner, @Nullable SequenceReply reply) {
    if (check.isFinished) {
      return;
    }
    Placement placement = check.operation.placement;
    // Until it has heard from a peer, this node may run on an old disk.
    if (reply != null
        && (dispatcher.context.stamps().hasHeardFromPeer()
            || !owner.equals(dispatcher.context.selfId()))) {
      check.refusal = reply.refusal();
      check.ownerMask |= reply.epoch() == placement.epoch() ? placement.getOwnerBit(owner) : 0;
    }
    if (--check.pendingCount == 0 || check.refusal != null || placement.isQuorum(check.ownerMask)) {
      finishCheck(check);
    }
  }

  private void finishCheck(Check finished) {
    finished.isFinished = true;
    Key key = finished.operation.key;
    ArrayDeque<Check> checks;
    while ((checks = checksByKey.get(key)) != null && checks.getFirst().isFinished) {
      Check check = checks.removeFirst();
      if (checks.isEmpty()) {
        checksByKey.remove(key);
      }
      if (!check.operation.isActive()) {
        continue;
      }
      if (check.refusal == null) {
        check.operation.start(dispatcher.context.loop().getNanos());
      } else {
        check.operation.failAsSuperseded(check.refusal);
      }
    }
  }
}
