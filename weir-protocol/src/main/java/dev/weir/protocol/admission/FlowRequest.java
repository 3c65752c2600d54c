package dev.weir.protocol.admission;

/** One request of a {@link FlowAdmission}, which calls either {@link #start} or {@link #refuse}. */
public abstract class FlowRequest {
  /** Even an empty request costs about as much as one of this size. */
  static final int MIN_WEIGHT_BYTES = 1 << 10;

  /** The least window still holds several large requests. Other limits bound their bytes. */
  private static final int MAX_WEIGHT_BYTES = 16 << 10;

  enum State {
    WAITING,
    RUNNING,
    FINISHED
  }

  final FlowId[] flowIds;
  final long sizeBytes;
  final long refusalNanos;
  State state = State.WAITING;
  long sequence;
  long submitNanos;
  long startNanos;
  long weightBytes;
  boolean wasQueued;

  /**
   * @param refusalNanos when it is refused if it has not started
   * @param flowIds it needs room in all of them
   */
  protected FlowRequest(long sizeBytes, long refusalNanos, FlowId... flowIds) {
    this.flowIds = flowIds;
    this.sizeBytes = Math.max(MIN_WEIGHT_BYTES, sizeBytes);
    this.refusalNanos = refusalNanos;
  }

  /** Returns whether the request has had to wait for a window. */
  public final boolean wasQueued() {
    return wasQueued;
  }

  /** Its owner must later call {@link FlowAdmission#finishRequest}, possibly from this method. */
  protected abstract void start(long nowNanos);

  /** The request was not started, so nothing of it is stored. */
  protected abstract void refuse(FlowId fullFlow);

  void setWeight(long expectedResultBytes) {
    weightBytes = Math.min(MAX_WEIGHT_BYTES, Math.max(sizeBytes, expectedResultBytes));
  }
}
