package dev.weir.core.replication.catchup;

import dev.weir.core.net.NodeId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Finds out from the peers' monotonic clocks that this host has stood still. A process that resumes
 * from a memory snapshot observes nothing else, so every suspension may have been a rollback. A
 * paused process or a partition stops no clock.
 *
 * <p>Thread ownership: the event loop.
 */
final class SuspensionDetector {
  /** Exceeds the downtime of a usual live migration. */
  private static final long MIN_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A time daemon that slews a clock changes its rate by up to a tenth. */
  private static final long DRIFT_DIVISOR = 10;

  /**
   * One reading of a peer's monotonic clock, which is comparable within one {@code incarnation}.
   */
  record PeerTime(long incarnation, long nanos) {}

  private record Sample(PeerTime peerTime, long sentNanos) {}

  private final Map<NodeId, Sample> samples = new HashMap<>();

  /** Returns true, once for each suspension, if the peer has seen more time pass than this host. */
  boolean recordSample(NodeId peer, PeerTime peerTime, long sentNanos, long receivedNanos) {
    Sample previous = samples.put(peer, new Sample(peerTime, sentNanos));
    if (previous == null || previous.peerTime().incarnation() != peerTime.incarnation()) {
      return false;
    }
    long elapsedNanos = receivedNanos - previous.sentNanos();
    long missedNanos = peerTime.nanos() - previous.peerTime().nanos() - elapsedNanos;
    if (missedNanos < MIN_SUSPENSION_NANOS + elapsedNanos / DRIFT_DIVISOR) {
      return false;
    }
    samples.clear();
    return true;
  }
}
