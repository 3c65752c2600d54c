package dev.weir.protocol;

/**
 * Tells an unordered connection that its node is being removed, before that node answers {@code
 * MOVED}. A write without a writer is sent at most once, so it must avoid the node in advance.
 */
public final class RemovalNotice {
  /** The {@code CLIENT SETINFO} field of a client that accepts notices and {@code MOVED}. */
  public static final String CLIENT_FIELD = "WEIR-REMOVAL-NOTICES";

  /** A notice is {@code [INDEX, 1]}, or {@code [INDEX, 0]} if the removal was cancelled. */
  public static final long INDEX = -1;

  private RemovalNotice() {}
}
