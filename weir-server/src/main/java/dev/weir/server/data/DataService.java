package dev.weir.server.data;

import dev.weir.core.coordinator.Coordinator;
import dev.weir.core.coordinator.ReadResult;
import dev.weir.core.coordinator.ResultCallback;
import dev.weir.core.coordinator.WriteRequest;
import dev.weir.core.range.RangeCoordinator;
import dev.weir.core.range.RangeQuery;
import dev.weir.core.range.RangeResult;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.server.loop.NettyEventLoop;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;

/**
 * The path from RESP and HTTP to the coordinator. It feeds the batching policy and the latency
 * histogram, and refuses requests during a drain.
 *
 * <p>Thread ownership: the event loop only.
 */
public final class DataService {
  private final NettyEventLoop loop;
  private final Coordinator coordinator;
  private final RangeCoordinator ranges;
  private final DistributionDataPoint writeDurations;
  private final DistributionDataPoint readDurations;
  private final DistributionDataPoint rangeDurations;
  private int inFlightCount;
  private boolean isDraining;

  public DataService(
      NettyEventLoop loop,
      Coordinator coordinator,
      RangeCoordinator ranges,
      PrometheusRegistry registry) {
    this.loop = loop;
    this.coordinator = coordinator;
    this.ranges = ranges;
    Histogram durations =
        Histogram.builder()
            .name("weir_request_duration_seconds")
            .help("Time from receipt to result of successful requests, per key or page.")
            .labelNames("operation")
            .classicOnly()
            .classicUpperBounds(0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2)
            .withoutExemplars()
            .register(registry);
    writeDurations = durations.labelValues("write");
    readDurations = durations.labelValues("read");
    rangeDurations = durations.labelValues("range");
  }

  /** Call once per client command, before its writes and reads. Throws during a drain. */
  public void admitRequest(long receivedNanos) {
    if (isDraining) {
      throw new RequestException(ErrorCode.OVERLOADED, "this node is shutting down; use another");
    }
    loop.getBatchingPolicy().recordRequest(receivedNanos, inFlightCount > 0);
  }

  public void write(
      WriteRequest request, long receivedNanos, ResultCallback<WriteOutcome> callback) {
    coordinator.write(
        request, receivedNanos, trackRequest(writeDurations, receivedNanos, callback));
  }

  public void read(
      Key key, boolean allowsStale, long receivedNanos, ResultCallback<ReadResult> callback) {
    coordinator.read(
        key, allowsStale, receivedNanos, trackRequest(readDurations, receivedNanos, callback));
  }

  public void readRange(
      RangeQuery query, long receivedNanos, ResultCallback<RangeResult> callback) {
    ranges.readRange(query, receivedNanos, trackRequest(rangeDurations, receivedNanos, callback));
  }

  public void readLocal(Key key, ResultCallback<ReadResult> callback) {
    coordinator.readLocal(key, callback);
  }

  public void readLocalSequences(List<Key> keys, ResultCallback<long[]> callback) {
    coordinator.readLocalSequences(keys, callback);
  }

  public int getAdmissionLimit() {
    return coordinator.getAdmissionLimit();
  }

  public void startDrain() {
    isDraining = true;
  }

  public boolean isDraining() {
    return isDraining;
  }

  public boolean isIdle() {
    return inFlightCount == 0;
  }

  private <T> ResultCallback<T> trackRequest(
      DistributionDataPoint durations, long receivedNanos, ResultCallback<T> callback) {
    inFlightCount++;
    return new ResultCallback<>() {
      @Override
      public void onSuccess(T result) {
        inFlightCount--;
        durations.observe((loop.getNanos() - receivedNanos) / 1e9);
        callback.onSuccess(result);
      }

      @Override
      public void onFailure(ErrorCode code, String message) {
        inFlightCount--;
        callback.onFailure(code, message);
      }
    };
  }
}
