package dev.weir.core.coordinator;

import dev.weir.core.context.NodeContext;
import dev.weir.core.runtime.Cancellable;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.ReadSource;
import org.jspecify.annotations.Nullable;

/** Reads one key from this node's store, with a timeout because its disk may be stalled. */
final class LocalRead {
  private final NodeContext context;
  private final ReadBudget budget;
  private final long clusterId;
  private final Key key;
  private final ResultCallback<ReadResult> callback;
  private ReadBudget.@Nullable Reservation reservation;
  private boolean isFinished;

  LocalRead(
      NodeContext context,
      ReadBudget budget,
      long clusterId,
      Key key,
      ResultCallback<ReadResult> callback) {
    this.context = context;
    this.budget = budget;
    this.clusterId = clusterId;
    this.key = key;
    this.callback = callback;
  }

  void start(int partitionIndex, long timeoutNanos) {
    Cancellable timeout = context.loop().schedule(timeoutNanos, () -> finishRead(null));
    readStore(partitionIndex, ReadBudget.MIN_UNRESERVED_LIMIT_BYTES, timeout);
  }

  private void readStore(int partitionIndex, long maxValueBytes, Cancellable timeout) {
    try {
      startStoreRead(partitionIndex, maxValueBytes, timeout);
    } catch (RuntimeException e) {
      context.loop().reportRequestFailure("local read", e);
      timeout.cancel();
      finishRead(null);
    }
  }

  private void startStoreRead(int partitionIndex, long maxValueBytes, Cancellable timeout) {
    context
        .store()
        .read(
            partitionIndex,
            key,
            maxValueBytes,
            state -> {
              if (state != null && state.getCostBytes() > maxValueBytes && !isFinished) {
                reservation =
                    budget.reserve(
                        state.getCostBytes(),
                        () -> readStore(partitionIndex, Long.MAX_VALUE, timeout));
              } else {
                timeout.cancel();
                finishRead(state);
              }
            });
  }

  static String describeFailure(NodeContext context) {
    return "the read from the disk of node " + context.selfId() + " failed or timed out";
  }

  private void finishRead(@Nullable KeyState state) {
    if (isFinished) {
      return;
    }
    isFinished = true;
    if (reservation != null) {
      reservation.release();
    }
    if (state == null) {
      callback.onFailure(ErrorCode.UNAVAILABLE, describeFailure(context));
      return;
    }
    ReadResult result;
    try {
      ReadTime time = context.stamps().getReadTime();
      result = ReadResult.of(clusterId, key, state, /* watermarkMs= */ 0, time, ReadSource.LOCAL);
    } catch (RuntimeException e) {
      context.loop().reportRequestFailure("local read", e);
      callback.onFailure(ErrorCode.UNAVAILABLE, ResultCallback.INTERNAL_ERROR_MESSAGE);
      return;
    }
    callback.onSuccess(result);
  }
}
