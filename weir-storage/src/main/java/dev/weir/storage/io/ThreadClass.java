package dev.weir.storage.io;

/** How a thread competes for a core. It affects latency only (journal/fault-latency.md). */
public enum ThreadClass {
  /** A client waits for its short tasks, so it preempts the other classes when it wakes. */
  FOREGROUND,

  NORMAL,

  /** It must keep up with the writes, so it has the normal share, but it preempts no thread. */
  BATCH,

  /** It gets a small share of a contended core. The launcher maps its priority to a nice value. */
  BACKGROUND;

  /** Shorter than the kernel's default, which is at least 700 µs. */
  private static final long FOREGROUND_SLICE_NANOS = 300_000;

  private static final long CALLING_THREAD_ID = 0;

  /** Returns the body of a thread of this class that runs {@code task}. */
  @SuppressWarnings("ThreadPriorityCheck")
  public Runnable wrapTask(Runnable task) {
    return () -> {
      Thread.currentThread()
          .setPriority(this == BACKGROUND ? Thread.MIN_PRIORITY : Thread.NORM_PRIORITY);
      setPreemption(CALLING_THREAD_ID);
      task.run();
    };
  }

  /** Gives the thread with the kernel's {@code threadId} this class's time slice and policy. */
  public void setPreemption(long threadId) {
    if (this == FOREGROUND) {
      SchedulingAttributes.requestSlice(threadId, FOREGROUND_SLICE_NANOS);
    } else if (this == BATCH) {
      SchedulingAttributes.requestBatchPolicy(threadId);
    }
  }
}
