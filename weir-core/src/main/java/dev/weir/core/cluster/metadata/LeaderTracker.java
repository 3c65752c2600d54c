package dev.weir.core.cluster.metadata;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Lets a voter distinguish an ordinary election from elections that keep failing. */
public final class LeaderTracker {
  /** Above the heartbeat timeout, after which a leader that cannot commit is replaced. */
  static final long STABLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long ELECTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private @Nullable NodeId leader;
  private long leaderChangeNanos;
  private long electionDeadlineNanos;

  public LeaderTracker(EventLoop loop) {
    this.loop = loop;
    // The successor of a departing leader may never see that leader.
    this.electionDeadlineNanos = loop.getNanos() + ELECTION_TIMEOUT_NANOS;
  }

  /** Takes a periodic sample of the leader that this voter knows. */
  public void recordLeader(@Nullable NodeId current) {
    long nowNanos = loop.getNanos();
    if (current == null || !current.equals(leader)) {
      leader = current;
      leaderChangeNanos = nowNanos;
    } else if (nowNanos - leaderChangeNanos >= STABLE_NANOS) {
      electionDeadlineNanos = nowNanos + ELECTION_TIMEOUT_NANOS;
    }
  }

  /**
   * Returns whether this voter had a stable leader, or joined the log, within {@link
   * #ELECTION_TIMEOUT_NANOS}.
   */
  public boolean hasRecentLeader() {
    return loop.getNanos() - electionDeadlineNanos < 0;
  }
}
