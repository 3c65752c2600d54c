package dev.weir.protocol;

/** The ends of the {@link ErrorCode#OVERLOADED} messages on which the Java client acts. */
public final class RetryAdvice {
  /**
   * The node did not start the command, for another reason than load: it is shutting down, has left
   * the cluster, or cannot serve a direct request.
   */
  public static final String USE_ANOTHER_NODE = "; use another";

  /** The results are too large for one reply. */
  public static final String READ_FEWER_KEYS = "; read fewer keys at once";

  /** The {@code CLIENT SETINFO} field of a client that acts on {@link #READ_FEWER_KEYS}. */
  public static final String RETRIES_KEYS_FIELD = "WEIR-RETRIES-KEYS";

  private RetryAdvice() {}
}
