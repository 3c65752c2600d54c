package dev.weir.core.replication.catchup;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.clock.ClusterWallClock;
import dev.weir.core.context.NodeContext;
import dev.weir.core.replication.pull.BlobWriter;
import java.util.List;

/**
 * Remembers when this node last lost data, in any partition and role. A catch-up does not end that
 * loss, because the second copy of a {@code HINTED} write may be on no replica.
 *
 * <p>Thread ownership: the event loop.
 */
public final class IntactPeriod {
  record Saved(long startMs) {}

  /** The stamp clock of an empty or old directory lags until it has adopted a peer's. */
  private static final long UNKNOWN_MS = Long.MAX_VALUE;

  private final ClusterMonotonicClock stamps;
  private final DiskCheck diskCheck;
  private final BlobWriter<Saved> blob;
  private final ClusterWallClock wallClock;
  private long startMs;

  /** The wall time of the last loss under a release without the blob, or 0. */
  private long unsavedLossWallMs;

  private long processStartMs = UNKNOWN_MS;

  IntactPeriod(NodeContext context, DiskCheck diskCheck) {
    this.stamps = context.stamps();
    this.diskCheck = diskCheck;
    this.blob = new BlobWriter<>(context, "intact-period", Saved.class, () -> new Saved(startMs));
    Saved saved = blob.readBlob();
    this.wallClock = context.clock();
    if (saved == null) {
      unsavedLossWallMs = diskCheck.getPositions().getLastLossWallMs();
      startMs = unsavedLossWallMs == 0 ? 0 : UNKNOWN_MS;
    } else {
      startMs = saved.startMs();
    }
  }

  void recordLoss() {
    unsavedLossWallMs = 0;
    startMs = UNKNOWN_MS;
    blob.requestWrite();
  }

  /** Sets the unknown times, once the stamp clock is current. */
  void updateTimes() {
    if (stamps.hasHeardFromPeer()) {
      processStartMs = Math.min(processStartMs, stamps.getMillis());
      if (startMs == UNKNOWN_MS) {
        // An outage since then makes the result too low, which can only keep an extra value.
        long ageMs = unsavedLossWallMs == 0 ? 0 : wallClock.getMillis() - unsavedLossWallMs;
        startMs = stamps.getMillis() - Math.max(0, ageMs);
        blob.requestWrite();
      }
    }
  }

  /** Returns a stamp from which this node is not known to have lost a write that it stored. */
  public long getStartMs() {
    return diskCheck.isUnverified() ? Math.max(startMs, processStartMs) : startMs;
  }

  /** {@link #getStartMs} is wrong if one of these starts skips a position that a peer has heard. */
  public List<RecoveredPositions.Start> listUncheckedStarts() {
    return diskCheck.listUncheckedStarts();
  }
}
