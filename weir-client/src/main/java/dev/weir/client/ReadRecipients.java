package dev.weir.client;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Spreads direct reads by the replicas' backlogs. A {@link SendWindow} does not limit those,
 * because a node queues reads after it has read them (journal/flush-policy.md). Event loop only.
 */
final class ReadRecipients {
  static final int MAX_EXCESS_READ_COUNT = 64;

  /** The order of magnitude of a read that misses the caches. */
  private static final long NANOS_PER_READ = TimeUnit.MICROSECONDS.toNanos(100);

  private ReadRecipients() {}

  /** The two fastest replicas set the pace, so the third one's backlog would grow without limit. */
  static void removeBacklogged(List<Connection> recipients) {
    int count = DirectRouter.REPLICA_COUNT;
    for (int index = 0; index < count && recipients.size() == count; index++) {
      Connection next = recipients.get((index + 1) % count);
      Connection last = recipients.get((index + 2) % count);
      int quorumBacklog = Math.max(next.getPendingReadCount(), last.getPendingReadCount());
      if (recipients.get(index).getPendingReadCount() > quorumBacklog + MAX_EXCESS_READ_COUNT
          && next.isVoting
          && last.isVoting) {
        recipients.remove(index);
      }
    }
  }

  /**
   * Returns the node that will probably answer first, or {@code selected} in a tie. If the primary
   * answers last, its values are fetched again.
   */
  static ServerNode findFastest(List<Connection> recipients, ServerNode selected, long nowNanos) {
    ServerNode fastest = selected;
    long minDelayNanos = Long.MAX_VALUE;
    for (Connection connection : recipients) {
      long delayNanos =
          connection.getFlushDelayNanos(nowNanos)
              + connection.getPendingReadCount() * NANOS_PER_READ;
      if (delayNanos < minDelayNanos
          || (delayNanos == minDelayNanos && connection.node == selected)) {
        fastest = connection.node;
        minDelayNanos = delayNanos;
      }
    }
    return fastest;
  }
}
