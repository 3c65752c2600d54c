package dev.weir.protocol;

/**
 * Tells an unordered connection that its node is unsuitable as a coordinator, because it is being
 * removed, is shutting down or has no usable peer. A write without a writer is sent at most once,
 * so it must avoid the node in advance.
 */
public final class RoutingNotice {
  /** The {@code CLIENT SETINFO} field of a client that accepts notices and {@code MOVED}. */
  public static final String CLIENT_FIELD = "WEIR-ROUTING-NOTICES";

  /** A notice is {@code [INDEX, 1]}, or {@code [INDEX, 0]} once the node is suitable again. */
  public static final long INDEX = -1;

  private RoutingNotice() {}
}
