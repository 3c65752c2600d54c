package dev.weir.client;

/** Why an operation was sent to a coordinator, and not to its replicas. Load is never a reason. */
public enum CoordinationReason {
  /** The operation has no direct form, or {@link WeirClientBuilder#directRequests} is false. */
  INELIGIBLE,
  /** Two replicas serve no direct requests, because of their release, clocks or distance. */
  UNSUPPORTED,
  /** Two replicas are disconnected, or have been silent for a second. */
  UNREACHABLE,
  /** Two replicas are silent or have a slow disk, and no fallback can replace them. */
  STALLED,
  /** The replicas give no votes, as during a transfer or a catch-up. */
  NO_VOTES,
  /** The replicas' answers differed, or they failed. */
  UNDECIDED
}
