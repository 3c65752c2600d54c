package dev.weir.sim.runtime;

import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One process's event loop. It can be paused, suspended and killed. Tasks take no time. */
public final class SimulatedLoop implements EventLoop {
  private final class Timer implements Runnable, Cancellable {
    /** By the monotonic clock, so a suspension postpones it. */
    private final long dueNanos;

    private @Nullable Runnable task;

    Timer(long dueNanos, Runnable task) {
      this.dueNanos = dueNanos;
      this.task = task;
    }

    @Override
    public void run() {
      if (task == null || isKilled) {
        return;
      }
      if (isPaused || !deferredTimers.isEmpty()) {
        deferredTimers.add(this);
      } else {
        runTask();
      }
    }

    @SuppressWarnings("AssertionFailureIgnored") // fail rethrows it after the event.
    void runTask() {
      if (dueNanos > getNanos()) {
        simulator.schedule(dueNanos - getNanos(), this);
        return;
      }
      try {
        if (task != null) {
          task.run();
        }
      } catch (RuntimeException | AssertionError e) {
        fail(e);
      }
    }

    @Override
    public void cancel() {
      task = null;
    }
  }

  private final Simulator simulator;
  private final String name;
  private final RandomGenerator random;

  /** Monotonic clocks have an arbitrary origin, so comparing those of two boots is a bug. */
  private long originNanos;

  private long startupNanos;
  private long monotonicClockId = 1;
  private long suspensionStartNanos;
  private boolean isSuspended;
  private boolean isKernelSuspended;
  private long kernelSuspendedNanos;

  private final Queue<Timer> deferredTimers = new ArrayDeque<>();
  private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
  private boolean isSaturated;
  private boolean isBackgroundPreferred;
  private long clockSkewMs;
  private long pauseCount;
  private boolean isPaused;
  private boolean isKilled;

  public SimulatedLoop(Simulator simulator, String name) {
    this.simulator = simulator;
    this.name = name;
    this.random = simulator.getRandom().split();
    this.originNanos = random.nextLong(-1L << 50, 1L << 50);
  }

  @Override
  public long getNanos() {
    return originNanos + (isSuspended ? suspensionStartNanos : simulator.getNanos());
  }

  @Override
  public long readSuspendedMillis() {
    return kernelSuspendedNanos / 1_000_000;
  }

  @Override
  public long readUptimeNanos() {
    return startupNanos;
  }

  /** Sets how long the process ran before it created this loop. */
  public void setStartupNanos(long nanos) {
    startupNanos = nanos;
  }

  @Override
  public long getMonotonicClockId() {
    return monotonicClockId;
  }

  @Override
  public long getWallClockMillis() {
    return simulator.getWallClockMillis() + clockSkewMs;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void executeBackground(Runnable task) {
    if (isSaturated) {
      backgroundTasks.add(task);
    } else {
      execute(task);
    }
  }

  @Override
  public void setBackgroundPreferred(boolean isPreferred) {
    isBackgroundPreferred = isPreferred;
  }

  public boolean isBackgroundPreferred() {
    return isBackgroundPreferred;
  }

  /**
   * From now on, each pass defers all tasks for {@code foregroundNanos}, and then starts one
   * background task per {@code backgroundTaskNanos} for the nanoseconds of {@code slice}.
   */
  public void saturate(long foregroundNanos, LongSupplier slice, long backgroundTaskNanos) {
    long sliceNanos = slice.getAsLong();
    isSaturated = true;
    pause();
    simulator.schedule(foregroundNanos, this::resume);
    for (long offsetNanos = 0; offsetNanos < sliceNanos; offsetNanos += backgroundTaskNanos) {
      schedule(foregroundNanos + offsetNanos, this::runBackgroundTask);
    }
    schedule(
        foregroundNanos + sliceNanos, () -> saturate(foregroundNanos, slice, backgroundTaskNanos));
  }

  private void runBackgroundTask() {
    if (!backgroundTasks.isEmpty()) {
      backgroundTasks.remove().run();
    }
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    var timer = new Timer(getNanos() + delayNanos, task);
    simulator.schedule(delayNanos, timer);
    return timer;
  }

  /** Runs {@code task} after {@code delayNanos} of true time, which passes in a suspension too. */
  void scheduleArrival(long delayNanos, Runnable task) {
    simulator.schedule(delayNanos, new Timer(getNanos(), task));
  }

  @Override
  public void fail(Throwable cause) {
    simulator.fail("node " + name + " failed: " + cause, cause);
  }

  /** Takes the monotonic clock of the host's previous process. Precedes any use of this loop. */
  public void continueClockOf(SimulatedLoop previous) {
    originNanos = previous.originNanos;
    kernelSuspendedNanos = previous.kernelSuspendedNanos;
    monotonicClockId = previous.monotonicClockId;
  }

  /** Lowers the monotonic clock of a killed loop, for a successor in another time namespace. */
  public void resetClock() {
    originNanos -= 1L << 50;
    monotonicClockId++;
  }

  public void setClockSkewMs(long skewMs) {
    clockSkewMs = skewMs;
  }

  /** Defers every task, as SIGSTOP does. Time still passes. */
  public void pause() {
    isPaused = true;
    pauseCount++;
  }

  public long getPauseCount() {
    return pauseCount;
  }

  /** Pauses the loop and stops its monotonic clock, as a hypervisor does. */
  public void suspend() {
    pause();
    if (!isSuspended) {
      isSuspended = true;
      suspensionStartNanos = simulator.getNanos();
    }
  }

  /** As {@link #suspend}, but {@link #readSuspendedMillis} counts it. */
  public void suspendKernel() {
    suspend();
    isKernelSuspended = true;
  }

  public boolean isKernelSuspended() {
    return isKernelSuspended;
  }

  public boolean isSuspended() {
    return isSuspended;
  }

  /** Ends a pause or a suspension. */
  public void resume() {
    kernelSuspendedNanos += isKernelSuspended ? simulator.getNanos() - suspensionStartNanos : 0;
    isKernelSuspended = false;
    originNanos = getNanos() - simulator.getNanos();
    isSuspended = false;
    isPaused = false;
    simulator.schedule(0, this::runDeferredTimers);
  }

  private void runDeferredTimers() {
    while (!isPaused && !isKilled && !deferredTimers.isEmpty()) {
      deferredTimers.remove().runTask();
    }
  }

  public boolean isPaused() {
    return isPaused;
  }

  public boolean isKilled() {
    return isKilled;
  }

  /** Drops every task, present and future. */
  public void kill() {
    isKilled = true;
    deferredTimers.clear();
  }
}
