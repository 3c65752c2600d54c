package dev.weir.server.health;

import dev.weir.core.admin.ClusterAdmin;
import dev.weir.core.admin.NodeReport;
import dev.weir.core.cluster.health.DiskCondition;
import dev.weir.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Tells whether the node counts for all its quorums. Thread ownership: the event loop only. */
public final class CatchUpProbe {
  /** A report visits every partition, and the probe needs no password. */
  private static final long CACHE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final ClusterAdmin admin;
  private final EventLoop loop;
  private long expiryNanos;
  private boolean wasCaughtUp;

  public CatchUpProbe(ClusterAdmin admin, EventLoop loop) {
    this.admin = admin;
    this.loop = loop;
    expiryNanos = loop.getNanos();
  }

  public boolean isCaughtUp() {
    if (loop.getNanos() - expiryNanos >= 0) {
      expiryNanos = loop.getNanos() + CACHE_NANOS;
      NodeReport report = admin.getNodeReport();
      wasCaughtUp =
          report.problem() == null
              && DiskCondition.of(report.store()) == DiskCondition.WORKING
              && report.stampClockStarted()
              && report.repair().notCaughtUpPartitionCount() == 0
              && !report.copies().unsyncedOutage();
    }
    return wasCaughtUp;
  }
}
