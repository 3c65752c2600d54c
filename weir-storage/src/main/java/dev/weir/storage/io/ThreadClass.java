package dev.weir.storage.io;

/** How a thread competes for a core. It affects latency only (journal/fault-latency.md). */
public enum ThreadClass {
  /** A client waits for its short tasks, so it preempts the other classes when it wakes. */
  FOREGROUND,

  NORMAL,

  /** It gets a small share of a contended core. The launcher maps its priority to a nice value. */
  BACKGROUND;

  /** Shorter than the kernel's default, which is at least 700 µs. */
  private static final long FOREGROUND_SLICE_NANOS = 300_000;

  /** Returns the body of a thread of this class that runs {@code task}. */
  @SuppressWarnings("ThreadPriorityCheck")
  public Runnable wrapTask(Runnable task) {
    return () -> {
      Thread.currentThread()
          .setPriority(this == BACKGROUND ? Thread.MIN_PRIORITY : Thread.NORM_PRIORITY);
      if (this == FOREGROUND) {
        TimeSlice.requestSlice(FOREGROUND_SLICE_NANOS);
      }
      task.run();
    };
  }
}
