package dev.weir.protocol;

/**
 * Lets a server detect a paused client. A coordinated write carries no time, and no check in the
 * client covers a pause between that check and the system call that sends the write.
 *
 * <p>The server answers {@code CLIENT SETINFO} of {@link #CLIENT_FIELD} with a timeout in
 * milliseconds. It closes the connection after a silence of that length, and runs no later input.
 * Release 0.4.0 answers {@code OK}, and has no such timeout.
 */
public final class Heartbeats {
  public static final String CLIENT_FIELD = "WEIR-HEARTBEATS";

  /** An idle client sends this many {@code PING}s within the timeout. */
  public static final int COUNT_PER_TIMEOUT = 5;

  /** A proxy runs no request that has waited during a pause of the lowest grace period. */
  public static final long MAX_PROXY_PAUSE_MS = 5_000;

  private Heartbeats() {}
}
