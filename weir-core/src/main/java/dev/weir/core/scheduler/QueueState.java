package dev.weir.core.scheduler;

/** What delays the steps of one {@link WorkClass}. It tells slow work from work that is stuck. */
public enum QueueState {
  /** Steps start without a delay, or there are none. */
  CLEAR,
  /** Steps wait for their admission, and the admitted ones complete. */
  THROTTLED,
  /** An admitted step is overdue, as on a stalled disk. */
  BLOCKED
}
