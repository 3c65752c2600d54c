package dev.weir.core.durability;

import dev.weir.core.clock.StampClock;
import dev.weir.core.context.NodeContext;
import dev.weir.core.repair.sync.BlobWriter;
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

  private final StampClock stamps;
  private final DiskCheck diskCheck;
  private final BlobWriter<Saved> blob;
  private long startMs;
  private long processStartMs = UNKNOWN_MS;

  IntactPeriod(NodeContext context, DiskCheck diskCheck) {
    this.stamps = context.stamps();
    this.diskCheck = diskCheck;
    this.blob = new BlobWriter<>(context, "intact-period", Saved.class, () -> new Saved(startMs));
    Saved saved = blob.readBlob();
    startMs = saved == null ? 0 : saved.startMs();
  }

  void recordLoss() {
    startMs = UNKNOWN_MS;
    blob.requestWrite();
  }

  /** Sets the unknown times, once the stamp clock is current. */
  void updateTimes() {
    if (stamps.hasHeardFromPeer()) {
      processStartMs = Math.min(processStartMs, stamps.getMillis());
      if (startMs == UNKNOWN_MS) {
        startMs = stamps.getMillis();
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
