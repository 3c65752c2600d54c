package dev.weir.storage.run;

import dev.weir.core.codec.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * A run with the state that checkpoints store for it. A dead entry is <em>pinned</em> while its
 * key's newer state still holds its value. A <em>retired</em> run has been merged or collected, and
 * serves only pinned values. Event loop only, except for the final fields.
 */
public final class StoredRun {
  /** Up to this fraction of a share can be garbage that no scan has measured. */
  private static final double MAX_UNMEASURED_FRACTION = 0.02;

  public final Run run;
  public final RunScope scope;
  final BitSet pinnedEntries = new BitSet();
  int liveCount;
  boolean isRetired;
  ShareUsage usage;

  /** By value share: the entries that have died since the last scan began. */
  final int[] deathCounts;

  /** The size of its row, or somewhat more. */
  long estimateRowBytes() {
    return 512L
        + 16L * getLayout().valueShares().size()
        + (liveCount == getLayout().entryCount() ? 0 : getLayout().entryCount() / 4);
  }

  public StoredRun(Run run, RunScope scope) {
    this.run = run;
    this.scope = scope;
    liveCount = run.getLayout().entryCount();
    usage = ShareUsage.ofLayout(run.getLayout());
    deathCounts = new int[run.getLayout().valueShares().size()];
  }

  /** Returns an upper bound for the live values of a share, which is 0 only if there is none. */
  public long getLiveBytes(int shareIndex) {
    return usage.getLiveBytes(shareIndex);
  }

  boolean needsMeasurement() {
    for (int i = 0; i < deathCounts.length && !isRetired; i++) {
      if (usage.isOutdated(i, deathCounts[i], MAX_UNMEASURED_FRACTION)) {
        return true;
      }
    }
    return false;
  }

  public static StoredRun decode(byte[] row) {
    ByteBuf input = Wire.wrapBytes(row);
    var stored =
        new StoredRun(
            new Run(input.readLong(), RunLayout.CODEC.decode(input)), RunScope.CODEC.decode(input));
    stored.isRetired = input.readBoolean();
    BitSet.valueOf(Wire.readBytes(input)).stream().forEach(stored::markDead);
    stored.pinnedEntries.or(BitSet.valueOf(Wire.readBytes(input)));
    return stored;
  }

  public byte[] encode() {
    ByteBuf output = Wire.createBuffer(256).writeLong(run.getId());
    RunLayout.CODEC.encode(run.getLayout(), output);
    RunScope.CODEC.encode(scope, output);
    Wire.writeBytes(output.writeBoolean(isRetired), run.copyDeadEntries().toByteArray());
    Wire.writeBytes(output, pinnedEntries.toByteArray());
    return ByteBufUtil.getBytes(output);
  }

  /** Returns whether the entry was live. For a run in a table, use {@link RunTable#markDead}. */
  public boolean markDead(int entryIndex) {
    boolean wasLive = !isRetired && run.markDead(entryIndex);
    liveCount -= wasLive ? 1 : 0;
    return wasLive;
  }

  public RunLayout getLayout() {
    return run.getLayout();
  }

  public int getLiveCount() {
    return isRetired ? 0 : liveCount;
  }

  public boolean isRetired() {
    return isRetired;
  }

  public boolean usesSegment(IntPredicate isSelected) {
    return getLayout().listShares().stream().anyMatch(share -> isSelected.test(share.segmentId()));
  }

  public int[] listPinnedEntries(int maxCount) {
    return pinnedEntries.stream().limit(maxCount).toArray();
  }
}
