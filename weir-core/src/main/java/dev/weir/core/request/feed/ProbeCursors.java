package dev.weir.core.request.feed;

import java.nio.charset.StandardCharsets;

/**
 * A <em>probe</em> is a cursor that selects no key. Its holder wants to know only when it expires:
 * the cluster may then lack a write that it had when the probe last caught up.
 */
public final class ProbeCursors {
  /** A crash of all nodes sets the stamp clock back to its last save, which is more recent. */
  private static final long MAX_STAMP_REGRESSION_MS = 10_000;

  private ProbeCursors() {}

  public static byte[] createGlob() {
    return "weir replication probe".getBytes(StandardCharsets.US_ASCII);
  }

  /**
   * Returns whether a node has restarted between two probes. It may then have returned to a
   * snapshot from after {@code previous}, which expires neither.
   */
  public static boolean hasRestart(ChangeCursor previous, ChangeCursor next) {
    return previous.witnesses().entrySet().stream()
        .anyMatch(
            entry -> {
              CursorLogPosition witness = next.witnesses().get(entry.getKey());
              return witness == null
                  || witness.position().incarnation() != entry.getValue().position().incarnation();
            });
  }

  /**
   * A rollback expires a cursor only if it passes the resolved stamp. That is otherwise the
   * watermark, which can be minutes old, but a probe needs none of the changes since then.
   *
   * @param stampMs the stamp clock's time before the request that returned {@code probe}
   */
  public static ChangeCursor advanceResolvedStamp(ChangeCursor probe, long stampMs) {
    return !probe.isCaughtUp()
        ? probe
        : new ChangeCursor(
            probe.clusterId(),
            probe.filter(),
            Math.max(probe.resolvedMs(), stampMs - MAX_STAMP_REGRESSION_MS),
            probe.skippedMs(),
            probe.lossStampMs(),
            probe.components(),
            probe.witnesses(),
            probe.scan(),
            probe.hasBacklog(),
            probe.isCaughtUp());
  }
}
