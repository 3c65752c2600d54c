package dev.weir.core.request.coordinator;

import dev.weir.core.runtime.EventLoop;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.admission.FlowAdmission;
import dev.weir.protocol.admission.FlowId;
import dev.weir.protocol.admission.FlowRequest;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Passes a coordinator's requests of one kind through a {@link FlowAdmission}.
 *
 * <p>Thread ownership: the event loop.
 */
final class CoordinatorFlows<T> {
  private static final long TICK_MS = 10;

  private final EventLoop loop;
  private final long timeoutNanos;
  private final ToLongFunction<T> resultBytes;
  private final FlowAdmission admission;
  private boolean isTickScheduled;

  CoordinatorFlows(
      EventLoop loop, long timeoutNanos, long maxWaitingBytes, ToLongFunction<T> resultBytes) {
    this.loop = loop;
    this.timeoutNanos = timeoutNanos;
    this.resultBytes = resultBytes;
    admission = new FlowAdmission(() -> maxWaitingBytes);
  }

  /**
   * Runs {@code starter} once {@code flow} has room, with the callback for its result. A request
   * waits for at most half of its timeout.
   *
   * @param refuser gets the message of a refusal, in place of {@code callback}
   */
  void submitRequest(
      FlowId flow,
      long sizeBytes,
      long deadlineStartNanos,
      Consumer<ResultCallback<T>> starter,
      ResultCallback<T> callback,
      Consumer<String> refuser) {
    var request = new Request(flow, sizeBytes, deadlineStartNanos, starter, callback, refuser);
    admission.submitRequest(request, loop.getNanos());
    scheduleTick();
  }

  private void scheduleTick() {
    if (!isTickScheduled && admission.needsTick()) {
      isTickScheduled = true;
      loop.scheduleMillis(
          TICK_MS,
          () -> {
            isTickScheduled = false;
            admission.runTick(loop.getNanos());
            scheduleTick();
          });
    }
  }

  private final class Request extends FlowRequest implements ResultCallback<T> {
    private final Consumer<ResultCallback<T>> starter;
    private final ResultCallback<T> callback;
    private final Consumer<String> refuser;
    private final long submitWallMs = loop.getWallClockMillis();

    Request(
        FlowId flow,
        long sizeBytes,
        long deadlineStartNanos,
        Consumer<ResultCallback<T>> starter,
        ResultCallback<T> callback,
        Consumer<String> refuser) {
      super(sizeBytes, deadlineStartNanos + timeoutNanos / 2, flow);
      this.starter = starter;
      this.callback = callback;
      this.refuser = refuser;
    }

    /** The monotonic clock omits a suspension, after which an old write would get a new stamp. */
    @Override
    protected void start(long nowNanos) {
      if (wasQueued()
          && loop.getWallClockMillis() - submitWallMs
              > TimeUnit.NANOSECONDS.toMillis(timeoutNanos)) {
        admission.finishRequest(this, nowNanos);
        refuser.accept("the process was paused while the request waited");
      } else {
        starter.accept(this);
      }
    }

    @Override
    protected void refuse(FlowId fullFlow) {
      refuser.accept(FlowAdmission.describeRefusal(fullFlow.priority()));
    }

    @Override
    public void onSuccess(T result) {
      admission.completeRequest(this, resultBytes.applyAsLong(result), loop.getNanos());
      callback.onSuccess(result);
      admission.startReadyRequests(loop.getNanos());
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      admission.finishRequest(this, loop.getNanos());
      callback.onFailure(code, message);
      admission.startReadyRequests(loop.getNanos());
    }

    @Override
    public void onRefusal(ErrorCode code, RefusalCause cause, String message) {
      admission.finishRequest(this, loop.getNanos());
      callback.onRefusal(code, cause, message);
      admission.startReadyRequests(loop.getNanos());
    }

    @Override
    public void onStalled() {
      admission.finishRequest(this, loop.getNanos());
      callback.onStalled();
      admission.startReadyRequests(loop.getNanos());
    }

    @Override
    public boolean mayBlock() {
      return callback.mayBlock();
    }

    @Override
    public boolean isAbandoned() {
      return callback.isAbandoned();
    }
  }
}
