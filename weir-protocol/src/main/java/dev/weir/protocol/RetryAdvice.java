package dev.weir.protocol;

/** The ends of the {@link ErrorCode#OVERLOADED} messages on which the Java client acts. */
public final class RetryAdvice {
  /** The node is shutting down or has left the cluster, and did not start the command. */
  public static final String USE_ANOTHER_NODE = "; use another";

  /** The results are too large for one reply. */
  public static final String READ_FEWER_KEYS = "; read fewer keys at once";

  /** The {@code CLIENT SETINFO} field of a client that acts on {@link #READ_FEWER_KEYS}. */
  public static final String RETRIES_KEYS_FIELD = "WEIR-RETRIES-KEYS";

  private RetryAdvice() {}
}
