package dev.weir.server.data;

import dev.weir.core.request.coordinator.Coordinator;
import dev.weir.core.request.coordinator.DirectService;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.RequestMetrics;
import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.feed.ChangeCoordinator;
import dev.weir.core.request.feed.ChangeQuery;
import dev.weir.core.request.feed.ChangeResult;
import dev.weir.core.request.range.PageQuery;
import dev.weir.core.request.range.RangeCoordinator;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.ReadSource;
import dev.weir.protocol.RetryAdvice;
import dev.weir.protocol.WriteOutcome;
import dev.weir.server.loop.BatchingPolicy;
import dev.weir.server.loop.NettyEventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The path from RESP and HTTP to the coordinator. It feeds the batching policy, and refuses
 * requests during a drain.
 *
 * <p>Thread ownership: the event loop only.
 */
public final class DataService implements DataBackend {
  private final NettyEventLoop loop;
  private final Coordinator coordinator;
  private final DirectService direct;
  private final RangeCoordinator ranges;
  private final ChangeCoordinator changes;
  private final RequestMetrics rangeMetrics;
  private final HotKeys hotKeys;
  private boolean isDraining;

  public DataService(
      NettyEventLoop loop,
      Coordinator coordinator,
      DirectService direct,
      RangeCoordinator ranges,
      ChangeCoordinator changes) {
    this.changes = changes;
    this.direct = direct;
    this.loop = loop;
    this.coordinator = coordinator;
    this.ranges = ranges;
    rangeMetrics = new RequestMetrics(loop);
    hotKeys = new HotKeys(loop::getNanos, new SplittableRandom());
    loop.scheduleRepeating(HotKeys.WINDOW_MS, hotKeys::startWindow);
  }

  @Override
  public void admitRequest(long receivedNanos) {
    checkNotDraining();
    loop.getBatchingPolicy().recordRequest(receivedNanos, !isIdle());
  }

  /** As {@link BatchingPolicy#recordFrame}, for an admitted frame. */
  public void recordFrame(int recordCount, long spanMs) {
    loop.getBatchingPolicy().recordFrame(recordCount, spanMs);
  }

  public void checkNotDraining() {
    if (isDraining) {
      throw new RequestException(
          ErrorCode.OVERLOADED, "this node is shutting down" + RetryAdvice.USE_ANOTHER_NODE);
    }
  }

  public HotKeys getHotKeys() {
    return hotKeys;
  }

  public DirectService getDirect() {
    return direct;
  }

  @Override
  public void write(
      WriteRequest request,
      long receivedNanos,
      long deadlineStartNanos,
      ResultCallback<WriteOutcome> callback) {
    hotKeys.recordWrite(request.key());
    coordinator.write(request, receivedNanos, deadlineStartNanos, callback);
  }

  @Override
  public boolean isExpired(long deadlineStartNanos, long nowNanos) {
    return coordinator.isExpired(deadlineStartNanos, nowNanos);
  }

  @Override
  public void read(
      Key key,
      boolean allowsStale,
      long receivedNanos,
      long deadlineStartNanos,
      ResultCallback<ReadResult> callback) {
    hotKeys.recordRead(key);
    coordinator.read(key, allowsStale, receivedNanos, deadlineStartNanos, callback);
  }

  public void readRange(
      PageQuery query,
      long receivedNanos,
      long deadlineStartNanos,
      ResultCallback<RangeResult> callback) {
    ranges.readRange(
        query,
        deadlineStartNanos,
        rangeMetrics.wrapCallback(callback, receivedNanos, page -> ReadSource.QUORUM));
  }

  /** See {@link RangeCoordinator#hasBacklog}. */
  public boolean hasRangeBacklog(PageQuery query) {
    return ranges.hasBacklog(query);
  }

  /** A drain does not wait for it, because a consumer can repeat it on any node. */
  public void readChanges(
      ChangeQuery query, long deadlineStartNanos, ResultCallback<ChangeResult> callback) {
    changes.readChanges(query, deadlineStartNanos, callback);
  }

  @Override
  public void readLocal(Key key, ResultCallback<ReadResult> callback) {
    coordinator.readLocal(key, callback);
  }

  @Override
  public void readLocalSequences(List<Key> keys, ResultCallback<long[]> callback) {
    coordinator.readLocalSequences(keys, callback);
  }

  @Override
  public boolean hasReadBacklog() {
    return coordinator.hasReadBacklog();
  }

  @Override
  public int getAdmissionLimit() {
    return coordinator.getAdmissionLimit();
  }

  /** Returns the latencies by operation name. */
  public Map<String, RequestMetrics.Durations> getDurations() {
    var durations = new HashMap<>(coordinator.getDurations());
    durations.put("range", rangeMetrics.getDurations());
    return durations;
  }

  public void startDrain() {
    isDraining = true;
  }

  public boolean isDraining() {
    return isDraining;
  }

  public boolean isIdle() {
    return coordinator.getInFlightCount() == 0
        && direct.getInFlightCount() == 0
        && rangeMetrics.getUnansweredCount() == 0;
  }
}
