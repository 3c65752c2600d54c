package dev.weir.core.replication.scheduler;

import dev.weir.core.context.NodeContext;
import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.runtime.Setting;
import dev.weir.core.store.Store;
import dev.weir.core.store.StoreStatus;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits all of a node's background work, one short step at a time.
 *
 * <p>A step starts in one of two ways. Each class has a floor rate and one slot of its own, so it
 * progresses whatever the others do. Beyond that, classes compete in {@link WorkClass} order for
 * the shared slots, each within the rate limit of its {@link Priority}. Every step is charged to
 * all limits, floor work too, so repair yields when maintenance falls behind.
 *
 * <p>The queues are bounded by their callers, each of which has a fixed number of steps
 * outstanding.
 *
 * <p>Thread ownership: the event loop.
 */
public final class Scheduler {
  public static final Setting<Long> MAX_RATE =
      Setting.ofLong("scheduler.max_bytes_per_second", 1L << 40, 1 << 16, 1L << 40);
  public static final Setting<Long> FLOOR_RATE =
      Setting.ofLong("scheduler.floor_bytes_per_second", 512 << 10, 1 << 16, 1L << 30);
  public static final Setting<Long> LATENCY_LIMIT =
      Setting.ofLong("scheduler.latency_limit_ms", 20, 1, 10_000);

  /** The nodes on this node's disk, which divide its queue, rate limit and free space. */
  public static final Setting<Integer> DISK_NODE_COUNT =
      Setting.ofInt("disk.node_count", 1, 1, 256);

  public static final List<Setting<?>> SETTINGS =
      List.of(MAX_RATE, FLOOR_RATE, LATENCY_LIMIT, DISK_NODE_COUNT);

  /**
   * Bounds the cost of the running steps, and so the disk queue ahead of a client write: 10 ms at
   * 400 MiB/s. The event loop bounds their share of its own time.
   */
  private static final long MAX_RUNNING_BYTES = 4 << 20;

  /** The same on a node that is filling, whose long passes of the event loop prolong steps. */
  private static final long MAX_FILL_RUNNING_BYTES = 16 << 20;

  /** Even an empty step costs a thread handoff and often a disk block. */
  static final long MIN_COST_BYTES = 4096;

  /** Two intervals bound the reaction time. */
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long MIN_TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAINTENANCE_STEP_BYTES = 1 << 20;
  private static final long MAINTENANCE_POLL_MS = 100;

  /** The maintenance floor at full backlog, as a multiple of the common floor. */
  private static final double MAX_MAINTENANCE_FLOOR_FACTOR = 4096;

  /** From this {@link Store#getUrgentBacklog} on, recovery is held to the routine limit too. */
  private static final double MAX_URGENT_BACKLOG = 0.5;

  /**
   * The same on a node that is filling. A fill adds garbage to the log, and outranks its removal.
   */
  private static final double MAX_FILL_BACKLOG = 1;

  /** A starved node's rebuilds get this part of the floor. Recovery uses up their rate limit. */
  private static final double STARVED_REBUILD_FLOOR_FACTOR = 1.0 / 8;

  private static final class ClassQueue {
    final WorkClass workClass;
    final Queue<Step<?>> steps = new ArrayDeque<>();
    final TokenBucket floor = new TokenBucket();

    int runningCount;
    long admittedCount;
    long admittedBytes;

    ClassQueue(WorkClass workClass) {
      this.workClass = workClass;
    }

    boolean isFloorAvailable() {
      return runningCount == 0 && floor.hasTokens();
    }
  }

  private record Step<T>(
      long costBytes, Supplier<CompletableFuture<T>> action, CompletableFuture<T> result) {}

  private final EventLoop loop;
  private final Store store;
  private final int diskNodeCount;
  private final long maxBytesPerSecond;
  private final long floorBytesPerSecond;
  private final RateController controller;
  private final Map<Priority, TokenBucket> buckets = new EnumMap<>(Priority.class);
  private final List<ClassQueue> queues;
  private final StarvationDetector starvation = new StarvationDetector();

  private Supplier<QuorumRole> roleSupplier = () -> QuorumRole.REDUNDANT;
  private LongSupplier slowLatencyNanos = () -> 0;
  private BooleanSupplier isBehind = () -> false;
  private long runningBytes;
  private long maxRunningBytes;
  private boolean isDispatchQueued;
  private boolean isTimerSet;
  private double urgentBacklog;
  private double maxUrgentBacklog = MAX_URGENT_BACKLOG;
  private double maintenanceFloorFactor = 1;
  private long lastRefillNanos;
  private long intervalStartNanos;
  private long intervalBytes;
  private long intervalClientBytes;
  private LongSummaryStatistics writeNanos = new LongSummaryStatistics();
  private LongSummaryStatistics lagNanos = new LongSummaryStatistics();

  public Scheduler(NodeContext context) {
    loop = context.loop();
    store = context.store();
    diskNodeCount = context.settings().get(DISK_NODE_COUNT);
    maxRunningBytes = MAX_RUNNING_BYTES / diskNodeCount;
    maxBytesPerSecond = context.settings().get(MAX_RATE) / diskNodeCount;
    floorBytesPerSecond = context.settings().get(FLOOR_RATE);
    controller = new RateController(floorBytesPerSecond, context.settings().get(LATENCY_LIMIT));
    for (Priority priority : Priority.values()) {
      buckets.put(priority, new TokenBucket());
    }
    lastRefillNanos = loop.getNanos();
    queues = Arrays.stream(WorkClass.values()).map(ClassQueue::new).toList();
  }

  /** {@code isBehind} tells whether this node has lacked writes for several seconds. */
  public void start(
      Supplier<QuorumRole> roleSupplier,
      LongSupplier slowLatencySupplier,
      BooleanSupplier isBehind) {
    this.isBehind = isBehind;
    slowLatencyNanos = slowLatencySupplier;
    this.roleSupplier = roleSupplier;
    startInterval();
    loop.scheduleMillis(MAINTENANCE_POLL_MS, this::runMaintenance);
  }

  /**
   * Runs {@code step} in a later task, in submission order within its class. A step is local work
   * of about 1 ms of CPU or 1 MiB of disk at most. It holds a slot until its future completes, so
   * it must never wait for another node or another step.
   *
   * @param costBytes the bytes that the step reads or writes, or their equivalent in CPU time
   * @return the step's outcome. Cancelling it skips a step that has not started.
   */
  public <T> CompletableFuture<T> submit(
      WorkClass workClass, long costBytes, Supplier<CompletableFuture<T>> step) {
    var result = new CompletableFuture<T>();
    getQueue(workClass).steps.add(new Step<>(Math.max(MIN_COST_BYTES, costBytes), step, result));
    requestDispatch();
    return result;
  }

  /** As {@link #submit}, but fails after {@code timeoutMs}, and then drops a step still queued. */
  public <T> CompletableFuture<T> submitWithTimeout(
      WorkClass workClass, long costBytes, long timeoutMs, Supplier<CompletableFuture<T>> step) {
    CompletableFuture<T> result = submit(workClass, costBytes, step);
    Cancellable timeout = loop.scheduleMillis(timeoutMs, () -> result.cancel(false));
    return result
        .whenComplete((value, failure) -> timeout.cancel())
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    result.isCancelled()
                        ? new OperationException("background step exceeded timeoutMs=" + timeoutMs)
                        : failure));
  }

  /** Returns to the rate limits what a step of {@code chargedBytes} has not used. */
  public void refundBytes(WorkClass workClass, long chargedBytes, long usedBytes) {
    long byteCount = chargedBytes - Math.max(MIN_COST_BYTES, usedBytes);
    if (byteCount > 0) {
      ClassQueue queue = getQueue(workClass);
      queue.floor.refund(byteCount);
      buckets.values().forEach(bucket -> bucket.refund(byteCount));
      queue.admittedBytes -= byteCount;
      intervalBytes = Math.max(0, intervalBytes - byteCount);
      requestDispatch();
    }
  }

  /** Records how long one client write took to become durable on this node. */
  public void recordForegroundWrite(long valueBytes, long latencyNanos) {
    intervalClientBytes += Math.max(1, valueBytes);
    writeNanos.accept(latencyNanos);
  }

  /** Returns the bytes per second that {@code workClass} can get now. */
  public long getRateLimit(WorkClass workClass) {
    return (long)
        Math.max(getFloorBytesPerSecond(workClass), getBytesPerSecond(workClass.priority));
  }

  /** See {@link StarvationDetector}. */
  public boolean isStarved() {
    return starvation.isStarved();
  }

  public SchedulerStatus getStatus() {
    RateController.Interval last = controller.getLastInterval();
    return new SchedulerStatus(
        (long) getBytesPerSecond(Priority.ROUTINE),
        (long) getBytesPerSecond(Priority.RECOVERY),
        (long) last.usedBytesPerSecond(),
        last.writeNanos() / 1e6,
        controller.getBaselineNanos() / 1e6,
        last.lagNanos() / 1e6,
        controller.getBackoffCount(),
        isStarved(),
        queues.stream()
            .map(
                queue ->
                    new SchedulerStatus.ClassStatus(
                        queue.workClass,
                        queue.steps.size(),
                        queue.runningCount,
                        queue.admittedCount,
                        queue.admittedBytes))
            .toList());
  }

  private ClassQueue getQueue(WorkClass workClass) {
    return queues.get(workClass.ordinal());
  }

  private double getBytesPerSecond(Priority priority) {
    return Math.min(
        (double) maxBytesPerSecond,
        controller.getBytesPerSecond(
            urgentBacklog < maxUrgentBacklog ? priority : Priority.ROUTINE));
  }

  private void requestDispatch() {
    if (!isDispatchQueued) {
      isDispatchQueued = true;
      loop.executeBackground(this::dispatchStep);
    }
  }

  private void dispatchStep() {
    isDispatchQueued = false;
    refillBuckets();
    ClassQueue queue = selectQueue();
    if (queue != null) {
      Step<?> step = queue.steps.remove();
      if (!step.result().isCancelled()) {
        startStep(queue, step);
      }
    }
    ClassQueue mostUrgent = findMostUrgentQueue();
    if (mostUrgent == null) {
      return;
    }
    if (queue != null) {
      requestDispatch();
    } else if (runningBytes < maxRunningBytes) {
      setTimer(getBucket(mostUrgent).getNanosUntilTokens());
    } else {
      setTimer(MAX_TIMER_NANOS);
    }
  }

  private @Nullable ClassQueue selectQueue() {
    for (ClassQueue queue : queues) {
      if (!queue.steps.isEmpty() && queue.isFloorAvailable()) {
        return queue;
      }
    }
    ClassQueue mostUrgent = findMostUrgentQueue();
    boolean isAdmitted =
        mostUrgent != null && runningBytes < maxRunningBytes && getBucket(mostUrgent).hasTokens();
    return isAdmitted ? mostUrgent : null;
  }

  private @Nullable ClassQueue findMostUrgentQueue() {
    for (ClassQueue queue : queues) {
      if (!queue.steps.isEmpty()) {
        return queue;
      }
    }
    return null;
  }

  private TokenBucket getBucket(ClassQueue queue) {
    return Objects.requireNonNull(buckets.get(queue.workClass.priority));
  }

  private <T> void startStep(ClassQueue queue, Step<T> step) {
    chargeBytes(queue, step.costBytes());
    queue.admittedCount++;
    queue.runningCount++;
    runningBytes += step.costBytes();
    CompletableFuture.completedFuture(step.action())
        .thenCompose(Supplier::get)
        .whenComplete(
            (value, failure) -> {
              queue.runningCount--;
              runningBytes -= step.costBytes();
              requestDispatch();
              if (failure == null) {
                step.result().complete(value);
              } else {
                step.result().completeExceptionally(loop.failIfUnexpected(failure));
              }
            });
  }

  private void chargeBytes(ClassQueue queue, long bytes) {
    queue.floor.charge(bytes);
    buckets.values().forEach(bucket -> bucket.charge(bytes));
    queue.admittedBytes += bytes;
    intervalBytes += bytes;
  }

  private void refillBuckets() {
    long nowNanos = loop.getNanos();
    double elapsedSeconds = (nowNanos - lastRefillNanos) / 1e9;
    lastRefillNanos = nowNanos;
    double passSeconds = 2 * controller.getLastInterval().lagNanos() / 1e9;
    buckets.forEach(
        (priority, bucket) ->
            bucket.refill(getBytesPerSecond(priority), elapsedSeconds, passSeconds));
    for (ClassQueue queue : queues) {
      queue.floor.refill(getFloorBytesPerSecond(queue.workClass), elapsedSeconds, passSeconds);
    }
  }

  /** On a host that lacks CPU time, maintenance alone would use up the limit of recovery. */
  private double getFloorBytesPerSecond(WorkClass workClass) {
    if (workClass == WorkClass.CATCH_UP && urgentBacklog < MAX_FILL_BACKLOG) {
      return Math.max(
          (double) floorBytesPerSecond,
          Math.min((double) maxBytesPerSecond, controller.getMinRecoveryBytesPerSecond()));
    }
    if (workClass == WorkClass.REBUILD && isStarved()) {
      return floorBytesPerSecond * STARVED_REBUILD_FLOOR_FACTOR;
    }
    return floorBytesPerSecond * (workClass == WorkClass.MAINTENANCE ? maintenanceFloorFactor : 1);
  }

  private void setTimer(long delayNanos) {
    if (!isTimerSet) {
      isTimerSet = true;
      scheduleMeasuringLag(
          Math.max(MIN_TIMER_NANOS, Math.min(MAX_TIMER_NANOS, delayNanos)),
          () -> {
            isTimerSet = false;
            requestDispatch();
          });
    }
  }

  private void scheduleMeasuringLag(long delayNanos, Runnable task) {
    long dueNanos = loop.getNanos() + delayNanos;
    loop.schedule(
        delayNanos,
        () -> {
          lagNanos.accept(Math.max(0, loop.getNanos() - dueNanos));
          task.run();
        });
  }

  private void startInterval() {
    intervalStartNanos = loop.getNanos();
    intervalBytes = 0;
    intervalClientBytes = 0;
    writeNanos = new LongSummaryStatistics();
    lagNanos = new LongSummaryStatistics();
    scheduleMeasuringLag(INTERVAL_NANOS, this::closeInterval);
  }

  private void closeInterval() {
    refillBuckets();
    StoreStatus storeStatus = store.getStatus();
    urgentBacklog = store.getUrgentBacklog();
    double maintenanceBacklog = Math.min(1, storeStatus.maintenanceBacklog());
    maintenanceFloorFactor = Math.pow(MAX_MAINTENANCE_FLOOR_FACTOR, maintenanceBacklog);
    double elapsedSeconds = (loop.getNanos() - intervalStartNanos) / 1e9;
    starvation.closeInterval(lagNanos.getAverage(), elapsedSeconds, isBehind);
    loop.setBackgroundPreferred(isStarved());
    QuorumRole role = isStarved() ? QuorumRole.FILLING : roleSupplier.get();
    maxRunningBytes =
        (role == QuorumRole.FILLING ? MAX_FILL_RUNNING_BYTES : MAX_RUNNING_BYTES) / diskNodeCount;
    maxUrgentBacklog = role == QuorumRole.FILLING ? MAX_FILL_BACKLOG : MAX_URGENT_BACKLOG;
    controller.closeInterval(
        new RateController.Interval(
            intervalBytes / elapsedSeconds,
            intervalClientBytes / elapsedSeconds,
            Math.max(writeNanos.getAverage(), storeStatus.oldestPendingSyncMs() * 1e6),
            Math.max(0, writeNanos.getMax()),
            lagNanos.getAverage()),
        role,
        slowLatencyNanos.getAsLong());
    startInterval();
  }

  /** A maintenance step is charged afterwards, because most polls find nothing to do. */
  private void runMaintenance() {
    submit(WorkClass.MAINTENANCE, 0, () -> store.runMaintenance(MAINTENANCE_STEP_BYTES))
        .whenComplete(
            (processedBytes, failure) -> {
              if (failure == null && processedBytes > 0) {
                chargeBytes(getQueue(WorkClass.MAINTENANCE), processedBytes);
                runMaintenance();
              } else {
                loop.scheduleMillis(MAINTENANCE_POLL_MS, this::runMaintenance);
              }
            });
  }
}
