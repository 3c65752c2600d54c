package dev.weir.core.metadata;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Lets a voter distinguish an ordinary election from elections that keep failing. */
final class LeaderTracker {
  /** Above the heartbeat timeout, after which a leader that cannot commit is replaced. */
  private static final long STABLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long ELECTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private @Nullable NodeId leader;
  private boolean hasSeenLeader;
  private long leaderChangeNanos;
  private long electionDeadlineNanos;

  LeaderTracker(EventLoop loop) {
    this.loop = loop;
    this.electionDeadlineNanos = loop.getNanos();
  }

  /** Takes a periodic sample of the leader that this voter knows. */
  void recordLeader(@Nullable NodeId current) {
    long nowNanos = loop.getNanos();
    if (current != null && !hasSeenLeader) {
      // A voter that succeeds a departing leader sees that leader only briefly.
      hasSeenLeader = true;
      electionDeadlineNanos = nowNanos + ELECTION_TIMEOUT_NANOS;
    }
    if (current == null || !current.equals(leader)) {
      leader = current;
      leaderChangeNanos = nowNanos;
    } else if (nowNanos - leaderChangeNanos >= STABLE_NANOS) {
      electionDeadlineNanos = nowNanos + ELECTION_TIMEOUT_NANOS;
    }
  }

  /**
   * Returns whether this voter had a stable leader, or its first one, within {@link
   * #ELECTION_TIMEOUT_NANOS}.
   */
  boolean hasRecentLeader() {
    return loop.getNanos() - electionDeadlineNanos < 0;
  }
}
