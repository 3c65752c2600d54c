package dev.weir.core.coordinator;

import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.NodeContext;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.ReadSource;
import org.jspecify.annotations.Nullable;

/** Reads one key from this node's store, with a timeout because its disk may be stalled. */
final class LocalRead {
  private final NodeContext context;
  private final long clusterId;
  private final Key key;
  private final ResultCallback<ReadResult> callback;
  private boolean isFinished;

  LocalRead(NodeContext context, long clusterId, Key key, ResultCallback<ReadResult> callback) {
    this.context = context;
    this.clusterId = clusterId;
    this.key = key;
    this.callback = callback;
  }

  void start(int partitionIndex, long timeoutNanos) {
    Cancellable timeout = context.loop().schedule(timeoutNanos, () -> finish(null));
    context
        .store()
        .read(
            partitionIndex,
            key,
            state -> {
              timeout.cancel();
              finish(state);
            });
  }

  private void finish(@Nullable KeyState state) {
    if (isFinished) {
      return;
    }
    isFinished = true;
    if (state == null) {
      callback.onFailure(
          ErrorCode.UNAVAILABLE,
          "the read from the disk of node " + context.selfId() + " failed or timed out");
    } else {
      long nowMs = context.clock().getExpiryCutoffMillis();
      callback.onSuccess(ReadResult.of(clusterId, key, state, nowMs, ReadSource.LOCAL));
    }
  }
}
