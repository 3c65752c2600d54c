package dev.weir.core.request.coordinator;

import dev.weir.core.runtime.Futures;
import dev.weir.core.version.ContextToken;
import dev.weir.core.version.Key;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Holds each write until its {@link ContextVerification} and {@link SequenceCheck}, if it needs
 * them, have ended, and until it has its dot.
 *
 * <p>Invariant: writes of one key leave in the order of their arrival.
 *
 * <p>Thread ownership: the event loop.
 */
final class SequenceChecker {
  private record HeldWrite(WriteOperation operation, CompletableFuture<Void> check) {}

  private final Dispatcher dispatcher;
  private final Map<Key, ArrayDeque<HeldWrite>> writesByKey = new HashMap<>();

  SequenceChecker(Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  /** Starts {@code operation} after its own check and those of the key's earlier writes. */
  void startWrite(WriteOperation operation) {
    ContextToken.Decoded untrusted = operation.delta.getUntrustedContext();
    if (untrusted == null
        && !operation.needsSequenceCheck()
        && operation.delta.hasDot()
        && (writesByKey.isEmpty() || !writesByKey.containsKey(operation.key))) {
      operation.start(operation.startNanos);
      return;
    }
    CompletableFuture<Void> check =
        untrusted == null
            ? prepareWrite(operation)
            : new ContextVerification(operation, untrusted)
                .askOwners()
                .thenCompose(verified -> prepareWrite(operation));
    writesByKey
        .computeIfAbsent(operation.key, key -> new ArrayDeque<>())
        .addLast(new HeldWrite(operation, check));
    Futures.detachFuture(
        dispatcher.context.loop(), check.thenRun(() -> releaseWrites(operation.key)));
  }

  private static CompletableFuture<Void> prepareWrite(WriteOperation operation) {
    if (operation.isActive() && !operation.delta.hasDot()) {
      return operation.allocateDot();
    }
    return operation.isActive() && operation.needsSequenceCheck()
        ? new SequenceCheck(operation).runRounds()
        : CompletableFuture.completedFuture(null);
  }

  private void releaseWrites(Key key) {
    ArrayDeque<HeldWrite> writes;
    while ((writes = writesByKey.get(key)) != null && writes.getFirst().check().isDone()) {
      WriteOperation operation = writes.removeFirst().operation();
      if (writes.isEmpty()) {
        writesByKey.remove(key);
      }
      if (operation.isActive()) {
        operation.start(dispatcher.context.loop().getNanos());
      }
    }
  }
}
