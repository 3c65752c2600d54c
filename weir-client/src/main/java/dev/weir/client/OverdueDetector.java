package dev.weir.client;

import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports one connection's overdue requests to the {@link OverdueListener}. Event loop only. */
final class OverdueDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(OverdueDetector.class);
  private static final long REPLY_LIMIT_NANOS = OverdueListener.REPLY_LIMIT.toNanos();

  /**
   * A silent connection is sent a PING, which a running node answers at once. So a node is
   * unresponsive if neither a request nor any later one has a reply after this time.
   */
  private static final long UNRESPONSIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private final InetSocketAddress address;
  private final InFlightTable inFlight;
  private final OverdueListener listener;
  private long nextReportedIndex;

  /** The requests below this index were in flight while the node was unresponsive. */
  private long firstResponsiveIndex;

  OverdueDetector(InetSocketAddress address, InFlightTable inFlight, OverdueListener listener) {
    this.address = address;
    this.inFlight = inFlight;
    this.listener = listener;
  }

  void runTick(long nowNanos) {
    if (isOlderThan(inFlight.getHighestAnsweredIndex() + 1, UNRESPONSIVE_NANOS, nowNanos)) {
      firstResponsiveIndex = inFlight.getNextIndex();
    }
    nextReportedIndex = Math.max(nextReportedIndex, inFlight.getOldestIndex());
    while (isOlderThan(nextReportedIndex, REPLY_LIMIT_NANOS, nowNanos)) {
      long index = nextReportedIndex++;
      if (inFlight.get(index) != null) {
        notifyListener(index >= firstResponsiveIndex);
      }
    }
  }

  /** The application's exception must not cancel the timer that enforces every timeout. */
  private void notifyListener(boolean isResponsive) {
    try {
      listener.onOverdueRequest(address, isResponsive);
    } catch (Throwable failure) {
      LOGGER.warn("overdueListener failed for node={}", address, failure);
    }
  }

  private boolean isOlderThan(long index, long ageNanos, long nowNanos) {
    return index < inFlight.getNextIndex() && nowNanos - inFlight.getSendNanos(index) > ageNanos;
  }
}
