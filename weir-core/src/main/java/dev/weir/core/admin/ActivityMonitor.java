package dev.weir.core.admin;

import dev.weir.core.admin.NodeActivity.RequestCounts;
import dev.weir.core.cluster.health.PeerHealth;
import dev.weir.core.context.NodeContext;
import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.core.replication.scheduler.SchedulerStatus;
import dev.weir.core.request.coordinator.Coordinator;
import dev.weir.core.request.coordinator.RequestMetrics;
import dev.weir.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Derives this node's {@link NodeActivity} from its components' counters.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ActivityMonitor {
  static final int WINDOW_SECONDS = 10;
  private static final int SAMPLE_COUNT = 5;

  private final NodeContext context;
  private final Coordinator coordinator;
  private final Scheduler scheduler;
  private final PeerHealth health;

  /** Cumulative counts, oldest first. */
  private final ArrayDeque<RequestCounts> samples =
      new ArrayDeque<>(Collections.nCopies(SAMPLE_COUNT, RequestCounts.NONE));

  private LongSupplier shedCounter = () -> 0;
  private Supplier<RequestLoad> loadSource = () -> RequestLoad.NONE;

  public ActivityMonitor(
      NodeContext context, Coordinator coordinator, Scheduler scheduler, PeerHealth health) {
    this.context = context;
    this.coordinator = coordinator;
    this.scheduler = scheduler;
    this.health = health;
  }

  public void start() {
    context
        .loop()
        .scheduleRepeating(
            1_000L * WINDOW_SECONDS / SAMPLE_COUNT,
            () -> {
              samples.removeFirst();
              samples.addLast(countRequests(coordinator.getStatus()));
            });
  }

  /** {@code counter} gives the number of commands that were refused before the coordinator. */
  public void setShedCounter(LongSupplier counter) {
    shedCounter = counter;
  }

  public void setLoadSource(Supplier<RequestLoad> source) {
    loadSource = source;
  }

  NodeActivity getActivity() {
    Coordinator.Status requests = coordinator.getStatus();
    SchedulerStatus background = scheduler.getStatus();
    RequestCounts counts = countRequests(requests);
    return new NodeActivity(
        requests.writes().perSecond(),
        requests.writes().p99Ms(),
        requests.reads().perSecond(),
        counts.failedWriteCount() + counts.failedReadCount() + counts.shedCount(),
        background.limitBytesPerSecond(),
        background.usedBytesPerSecond(),
        Math.max(background.writeLatencyMs(), getSyncLatencyMs()),
        counts.subtractCounts(samples.getFirst()),
        loadSource.get());
  }

  /** Writes avoid a slow disk, so only its probes and its pending sync still measure it. */
  private double getSyncLatencyMs() {
    return health.getStatus().peers().stream()
        .filter(peer -> peer.node().equals(context.selfId()))
        .mapToDouble(PeerHealth.PeerStatus::latencyMs)
        .reduce((double) context.store().getStatus().oldestPendingSyncMs(), Math::max);
  }

  private RequestCounts countRequests(Coordinator.Status requests) {
    return new RequestCounts(
        countOutcomes(requests.writes()),
        countFailures(requests.writes()),
        countOutcomes(requests.reads()),
        countFailures(requests.reads()),
        shedCounter.getAsLong());
  }

  private static long countOutcomes(RequestMetrics.Status requests) {
    return requests.outcomeCounts().values().stream().mapToLong(Long::longValue).sum();
  }

  private static long countFailures(RequestMetrics.Status requests) {
    return requests.outcomeCounts().getOrDefault(ErrorCode.UNAVAILABLE.name(), 0L)
        + requests.outcomeCounts().getOrDefault(ErrorCode.OVERLOADED.name(), 0L);
  }
}
