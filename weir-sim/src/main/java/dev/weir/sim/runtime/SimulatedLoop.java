package dev.weir.sim.runtime;

import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The event loop of one process, which can be paused and killed. Tasks take no simulated time. */
public final class SimulatedLoop implements EventLoop {
  private final class Timer implements Runnable, Cancellable {
    private @Nullable Runnable task;

    Timer(Runnable task) {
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

  /** Monotonic clocks have an arbitrary origin, so comparing those of two processes is a bug. */
  private final long originNanos;

  private final Queue<Timer> deferredTimers = new ArrayDeque<>();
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
    return originNanos + simulator.getNanos();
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
  public Cancellable schedule(long delayNanos, Runnable task) {
    var timer = new Timer(task);
    simulator.schedule(delayNanos, timer);
    return timer;
  }

  @Override
  public void fail(Throwable cause) {
    simulator.fail("node " + name + " failed: " + cause, cause);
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

  public void resume() {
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

  /** Drops every task, present and future. */
  public void kill() {
    isKilled = true;
    deferredTimers.clear();
  }
}
