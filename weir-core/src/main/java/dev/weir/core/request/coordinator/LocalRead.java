package dev.weir.core.request.coordinator;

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
  private final ContextIssuer issuer;
  private final Key key;
  private final ResultCallback<ReadResult> callback;
  private ReadBudget.@Nullable Reservation reservation;
  private Cancellable timeout = () -> {};
  private boolean isFinished;

  LocalRead(
      NodeContext context,
      ReadBudget budget,
      ContextIssuer issuer,
      Key key,
      ResultCallback<ReadResult> callback) {
    this.context = context;
    this.budget = budget;
    this.issuer = issuer;
    this.key = key;
    this.callback = callback;
  }

  void start(int partitionIndex, long timeoutNanos) {
    timeout =
        context
            .loop()
            .schedule(
                timeoutNanos, () -> failRead(ErrorCode.UNAVAILABLE, describeFailure(context)));
    readStore(partitionIndex);
  }

  private void readStore(int partitionIndex) {
    long maxValueBytes =
        reservation == null ? ReadBudget.MIN_UNRESERVED_LIMIT_BYTES : reservation.getSizeBytes();
    try {
      context
          .store()
          .read(
              partitionIndex,
              key,
              maxValueBytes,
              context.stamps().getReadTime()::isLive,
              state -> handleState(partitionIndex, state));
    } catch (RuntimeException e) {
      failWithInternalError(e);
    }
  }

  static String describeFailure(NodeContext context) {
    return "the read from the disk of node " + context.selfId() + " failed or timed out";
  }

  private void handleState(int partitionIndex, @Nullable KeyState state) {
    if (isFinished) {
      return;
    }
    if (state == null) {
      failRead(ErrorCode.UNAVAILABLE, describeFailure(context));
      return;
    }
    if (reservation == null && state.getCostBytes() > ReadBudget.MIN_UNRESERVED_LIMIT_BYTES) {
      waitForBudget(partitionIndex, state.getCostBytes());
      return;
    }
    ReadResult result;
    try {
      ReadTime time = context.stamps().getStaleReadTime();
      result = ReadResult.of(issuer, key, state, /* watermarkMs= */ 0, time, ReadSource.LOCAL);
    } catch (RuntimeException e) {
      failWithInternalError(e);
      return;
    }
    long maxReadBytes = context.store().getValueBudget().getMaxReadBytes();
    if (result.isLoaded()) {
      finishRead();
      callback.onSuccess(result);
    } else if (result.getValueBytes() > maxReadBytes) {
      failRead(ErrorCode.TOOLARGE, result.describeExcess(issuer, key, state, maxReadBytes));
    } else {
      waitForBudget(partitionIndex, result.getValueBytes());
    }
  }

  private void waitForBudget(int partitionIndex, long valueBytes) {
    releaseReservation();
    reservation =
        budget.reserve(
            valueBytes,
            () -> readStore(partitionIndex),
            () -> failRead(ErrorCode.OVERLOADED, ReadBudget.OVERLOAD_MESSAGE));
  }

  private void releaseReservation() {
    if (reservation != null) {
      reservation.release();
    }
  }

  private void finishRead() {
    isFinished = true;
    timeout.cancel();
    releaseReservation();
  }

  private void failWithInternalError(RuntimeException cause) {
    context.loop().reportRequestFailure("local read", cause);
    failRead(ErrorCode.UNAVAILABLE, ResultCallback.INTERNAL_ERROR_MESSAGE);
  }

  private void failRead(ErrorCode code, String message) {
    finishRead();
    callback.onFailure(code, message);
  }
}
