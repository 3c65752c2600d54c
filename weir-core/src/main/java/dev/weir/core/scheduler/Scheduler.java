package dev.weir.core.scheduler;

import dev.weir.core.context.NodeContext;
import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.runtime.Setting;
import dev.weir.core.store.Store;
import dev.weir.core.store.StoreStatus;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits all of a node's background work, one short step at a time.
 *
 * <p>A step starts in one of two ways. Each class has a floor rate and one slot of its own, so it
 * progresses whatever the others do. Beyond that, classes compete in {@link WorkClass} order for
 * the shared slots, each within the rate limit of its {@link Urgency}. Every step is charged to all
 * limits, floor work too, so repair yields when maintenance falls behind.
 *
 * <p>The queues are bounded by their callers, each of which has a fixed number of steps
 * outstanding.
 *
 * <p>Thread ownership: the event loop.
 */
public final class Scheduler {
  /** How the shared rate is set. */
  public enum Mode {
    ADAPTIVE,
    /**
     * Uses {@link #FIXED_RATE}. It is predictable, but too fast under load or too slow when idle,
     * so it is meant for comparisons (journal/background-scheduler.md).
     */
    FIXED,
    /** No limit on rate or concurrency: the fastest repair, at any cost to clients. As above. */
    UNTHROTTLED
  }

  public static final Setting<Mode> MODE = Setting.ofEnum("scheduler.mode", Mode.ADAPTIVE);
  public static final Setting<Long> FIXED_RATE =
      Setting.ofLong("scheduler.fixed_bytes_per_second", 32 << 20, 1 << 16, 1L << 40);
  public static final Setting<Long> FLOOR_RATE =
      Setting.ofLong("scheduler.floor_bytes_per_second", 512 << 10, 1 << 16, 1L << 30);
  public static final Setting<Long> LATENCY_LIMIT =
      Setting.ofLong("scheduler.latency_limit_ms", 20, 1, 10_000);
  public static final List<Setting<?>> SETTINGS =
      List.of(MODE, FIXED_RATE, FLOOR_RATE, LATENCY_LIMIT);

  static final int SHARED_SLOT_COUNT = 8;

  /**
   * Recovery steps may exceed the shared slots, and share a task, up to this cost in all. A step
   * takes at least one pass of the loop, so on a lagging loop a count would admit few small ones.
   */
  private static final long RECOVERY_BATCH_BYTES = 256 << 10;

  /** The same two limits on a node that is far behind, where each pass must admit several pages. */
  private static final long FAR_BEHIND_TASK_BYTES = 1 << 20;

  private static final long FAR_BEHIND_RUNNING_BYTES = 8 << 20;

  /** Even an empty step costs a thread handoff and often a disk block. */
  static final long MIN_COST_BYTES = 4096;

  /** What repairing a write costs beyond its value: its key, its listing and its lookups. */
  private static final long WRITE_OVERHEAD_BYTES = 400;

  /** Two intervals bound the reaction time. */
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long MIN_TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAINTENANCE_STEP_BYTES = 1 << 20;
  private static final long MAINTENANCE_POLL_MS = 100;

  /** The maintenance floor at full backlog, as a multiple of the common floor. */
  private static final double MAX_MAINTENANCE_FLOOR_FACTOR = 4096;

  /** From this maintenance backlog on, urgent work is held to the routine limit too. */
  private static final double MAX_URGENT_BACKLOG = 0.5;

  /** A step that is queued for longer makes its class {@link QueueState#THROTTLED}. */
  private static final long THROTTLED_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** How long that state lasts after such a step, and how long a step may take to complete. */
  private static final long QUEUE_STATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final class ClassQueue {
    final WorkClass workClass;
    final Queue<Step<?>> steps = new ArrayDeque<>();
    final TokenBucket floor = new TokenBucket();

    /** When each running step started, oldest first. */
    final Queue<Long> startTimesNanos = new ArrayDeque<>();

    long admittedCount;
    long admittedBytes;
    long throttledUntilNanos;

    ClassQueue(WorkClass workClass, long nowNanos) {
      this.workClass = workClass;
      this.throttledUntilNanos = nowNanos;
    }

    QueueState getState(long nowNanos) {
      if (!startTimesNanos.isEmpty()
          && nowNanos - startTimesNanos.element() > QUEUE_STATE_WINDOW_NANOS) {
        return QueueState.BLOCKED;
      }
      return throttledUntilNanos - nowNanos > 0
              || (!steps.isEmpty() && steps.element().isDelayed(nowNanos))
          ? QueueState.THROTTLED
          : QueueState.CLEAR;
    }

    boolean isFloorAvailable() {
      return startTimesNanos.isEmpty() && floor.hasTokens();
    }
  }

  private record Step<T>(
      long costBytes,
      long submitNanos,
      Supplier<CompletableFuture<T>> action,
      CompletableFuture<T> result) {
    boolean isDelayed(long nowNanos) {
      return nowNanos - submitNanos > THROTTLED_AFTER_NANOS;
    }
  }

  private final EventLoop loop;
  private final Store store;
  private final Mode mode;
  private final long floorBytesPerSecond;
  private final RateController controller;
  private final RateLimit fixedLimit;
  private final List<RateLimit> limits;
  private final List<ClassQueue> queues;

  private int runningCount;
  private long runningBytes;
  private boolean isDispatchQueued;
  private boolean isTimerSet;
  private double maintenanceBacklog;
  private double maintenanceFloorFactor = 1;
  private long lastRefillNanos;
  private long intervalStartNanos;
  private long intervalBytes;
  private long intervalClientBytes;
  private double usedBytesPerSecond;

  public Scheduler(NodeContext context) {
    loop = context.loop();
    store = context.store();
    mode = context.settings().get(MODE);
    fixedLimit = new RateLimit((double) context.settings().get(FIXED_RATE));
    floorBytesPerSecond = context.settings().get(FLOOR_RATE);
    controller = new RateController(floorBytesPerSecond, context.settings().get(LATENCY_LIMIT));
    limits = Arrays.stream(Urgency.values()).map(this::getLimit).distinct().toList();
    lastRefillNanos = loop.getNanos();
    queues =
        Arrays.stream(WorkClass.values()).map(it -> new ClassQueue(it, loop.getNanos())).toList();
  }

  public void start() {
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
    getQueue(workClass)
        .steps
        .add(new Step<>(Math.max(MIN_COST_BYTES, costBytes), loop.getNanos(), step, result));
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

  /** Records how long one client write took to become durable on this node. */
  public void recordForegroundWrite(long valueBytes, long latencyNanos) {
    intervalClientBytes += WRITE_OVERHEAD_BYTES + valueBytes;
    controller.writeLatency.recordSample(latencyNanos);
  }

  public QueueState getQueueState(WorkClass workClass) {
    return getQueue(workClass).getState(loop.getNanos());
  }

  /**
   * While set, recovery does not yield to a shortage of CPU time. The caller knows that this node
   * lacks many writes, and that the other replicas form quorums without it.
   */
  public void setFarBehind(boolean isFarBehind) {
    controller.setFarBehind(isFarBehind);
  }

  public boolean isFarBehind() {
    return controller.isFarBehind();
  }

  public SchedulerStatus getStatus() {
    return new SchedulerStatus(
        mode,
        getLimitBytesPerSecond(Urgency.ROUTINE),
        getLimitBytesPerSecond(Urgency.RECOVERY),
        (long) usedBytesPerSecond,
        controller.writeLatency.getMeanNanos() / 1e6,
        controller.writeLatency.getBaselineNanos() / 1e6,
        controller.loopLag.getMeanNanos() / 1e6,
        controller.getBackoffCount(),
        queues.stream()
            .map(
                queue ->
                    new SchedulerStatus.ClassStatus(
                        queue.workClass,
                        queue.steps.size(),
                        queue.startTimesNanos.size(),
                        queue.admittedCount,
                        queue.admittedBytes))
            .toList());
  }

  private ClassQueue getQueue(WorkClass workClass) {
    return queues.get(workClass.ordinal());
  }

  private long getLimitBytesPerSecond(Urgency urgency) {
    return mode == Mode.UNTHROTTLED ? 0 : (long) getLimit(urgency).getBytesPerSecond();
  }

  private RateLimit getLimit(Urgency urgency) {
    return mode == Mode.FIXED
        ? fixedLimit
        : controller.getLimit(maintenanceBacklog < MAX_URGENT_BACKLOG ? urgency : Urgency.ROUTINE);
  }

  private void requestDispatch() {
    if (!isDispatchQueued) {
      isDispatchQueued = true;
      loop.execute(this::dispatchSteps);
    }
  }

  /** Starts one step, or a batch of small recovery steps, so that foreground tasks run between. */
  private void dispatchSteps() {
    isDispatchQueued = false;
    refillBuckets();
    ClassQueue queue = selectQueue();
    long batchBytes = 0;
    long maxBatchBytes = isFarBehind() ? FAR_BEHIND_TASK_BYTES : RECOVERY_BATCH_BYTES;
    while (queue != null) {
      Step<?> step = queue.steps.remove();
      if (!step.result().isCancelled()) {
        startStep(queue, step);
      }
      batchBytes += step.costBytes();
      if (!queue.workClass.isRecovery() || batchBytes >= maxBatchBytes) {
        break;
      }
      queue = selectQueue();
    }
    ClassQueue mostUrgent = findMostUrgentQueue();
    if (mostUrgent == null) {
      return;
    }
    if (queue != null) {
      requestDispatch();
    } else if (hasSharedSlot(mostUrgent)) {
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
        mostUrgent != null
            && (mode == Mode.UNTHROTTLED
                || (hasSharedSlot(mostUrgent) && getBucket(mostUrgent).hasTokens()));
    return isAdmitted ? mostUrgent : null;
  }

  private boolean hasSharedSlot(ClassQueue queue) {
    long maxBytes = isFarBehind() ? FAR_BEHIND_RUNNING_BYTES : RECOVERY_BATCH_BYTES;
    return runningCount < SHARED_SLOT_COUNT
        || (queue.workClass.isRecovery() && runningBytes < maxBytes);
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
    return getLimit(queue.workClass.urgency).bucket;
  }

  private <T> void startStep(ClassQueue queue, Step<T> step) {
    chargeBytes(queue, step.costBytes());
    long nowNanos = loop.getNanos();
    if (step.isDelayed(nowNanos)) {
      queue.throttledUntilNanos = nowNanos + QUEUE_STATE_WINDOW_NANOS;
    }
    queue.admittedCount++;
    queue.startTimesNanos.add(nowNanos);
    runningCount++;
    runningBytes += step.costBytes();
    CompletableFuture.completedFuture(step.action())
        .thenCompose(Supplier::get)
        .whenComplete(
            (value, failure) -> {
              queue.startTimesNanos.remove(nowNanos);
              runningCount--;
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
    limits.forEach(limit -> limit.bucket.charge(bytes));
    queue.admittedBytes += bytes;
    intervalBytes += bytes;
  }

  private void refillBuckets() {
    long nowNanos = loop.getNanos();
    double elapsedSeconds = (nowNanos - lastRefillNanos) / 1e9;
    lastRefillNanos = nowNanos;
    limits.forEach(limit -> limit.bucket.refill(limit.getBytesPerSecond(), elapsedSeconds));
    for (ClassQueue queue : queues) {
      double floorFactor = queue.workClass == WorkClass.MAINTENANCE ? maintenanceFloorFactor : 1;
      queue.floor.refill(floorBytesPerSecond * floorFactor, elapsedSeconds);
    }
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
          controller.loopLag.recordSample(Math.max(0, loop.getNanos() - dueNanos));
          task.run();
        });
  }

  private void startInterval() {
    intervalStartNanos = loop.getNanos();
    intervalBytes = 0;
    intervalClientBytes = 0;
    scheduleMeasuringLag(INTERVAL_NANOS, this::closeInterval);
  }

  private void closeInterval() {
    refillBuckets();
    StoreStatus storeStatus = store.getStatus();
    maintenanceBacklog = Math.min(1, storeStatus.maintenanceBacklog());
    maintenanceFloorFactor = Math.pow(MAX_MAINTENANCE_FLOOR_FACTOR, maintenanceBacklog);
    double elapsedSeconds = (loop.getNanos() - intervalStartNanos) / 1e9;
    usedBytesPerSecond = intervalBytes / elapsedSeconds;
    controller.closeInterval(
        new RateController.Interval(
            usedBytesPerSecond,
            intervalClientBytes / elapsedSeconds,
            TimeUnit.MILLISECONDS.toNanos(storeStatus.oldestPendingSyncMs())));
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
