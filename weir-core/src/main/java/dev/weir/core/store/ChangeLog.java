package dev.weir.core.store;

import dev.weir.core.runtime.Setting;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose states a store has changed, in arrival order (journal/change-feed.md). Readers
 * hold nothing in it.
 *
 * <p>Invariant: every write that the store holds has an entry, or a stamp of at most {@link
 * #getTrimmedStampMs}. A crash loses the last blocks, and the replay of the commit log lists their
 * changes again.
 *
 * <p>Thread ownership: the event loop, and before that the thread that opens the store.
 */
public final class ChangeLog {
  /** Counts uptime only, so neither an outage nor a wall clock expires a cursor. */
  public static final Setting<Long> RETENTION_MS =
      Setting.ofLong("changes.retention_ms", 3_600_000, 1_000, TimeUnit.DAYS.toMillis(30));

  /** The stamp clock has jumped if it gains this much on the uptime within one block. */
  private static final long MIN_JUMP_MS = 1_000;

  /** Lower than every stamp and every watermark. */
  public static final long NO_STAMP = -1;

  /**
   * What a process finds on its disk.
   *
   * @param blocks with consecutive numbers
   * @param unlistedStampMs without {@code blocks}, at least the stamp of every stored write
   */
  public record Recovered(List<ChangeBlock> blocks, long unlistedStampMs) {}

  private final ChangeBlockStore blockStore;
  private final long runId;
  private final int blockBytes;
  private final LongSupplier nanoClock;
  private final List<ChangeBlock> blocks;

  /** For each earlier process with a retained block, the number that follows its last block. */
  private final Map<Long, Long> endNumbersByRun = new HashMap<>();

  /** Stands still until {@link #configure}, so that the blocks of a replay have no duration. */
  private LongSupplier uptimeClockMs;

  private LongSupplier stampClockMs = () -> NO_STAMP;
  private long retentionMs = Long.MAX_VALUE;
  private IntPredicate isCaughtUp = partitionIndex -> true;
  private ByteBuffer openContent;

  /** Has the time at which it was opened, and no content. */
  private ChangeBlock openBlock;

  private long maxStampMs;

  /** No entry after this position is trimmed, although empty blocks may be. */
  private ChangePosition completeStart;

  /** The last block with an entry that this process has trimmed. */
  private @Nullable ChangeBlock lastTrimmedBlock;

  /** {@code runId} differs from that of every other process of this node. */
  public ChangeLog(
      ChangeBlockStore blockStore,
      Recovered recovered,
      long runId,
      int blockBytes,
      LongSupplier nanoClock) {
    this.blockStore = blockStore;
    this.runId = runId;
    this.blockBytes = blockBytes;
    this.nanoClock = nanoClock;
    blocks = new ArrayList<>(recovered.blocks());
    blocks.forEach(block -> endNumbersByRun.put(block.runId(), block.number() + 1));
    ChangeBlock last = blocks.isEmpty() ? null : blocks.get(blocks.size() - 1);
    long uptimeMs = last == null ? 0 : last.sealedUptimeMs();
    uptimeClockMs = () -> uptimeMs;
    maxStampMs = last == null ? recovered.unlistedStampMs() : last.endStampMs();
    long number = last == null ? 0 : last.number() + 1;
    openBlock = new ChangeBlock(number, runId, 0, 0, maxStampMs, maxStampMs, uptimeMs);
    openContent = ByteBuffer.allocate(blockBytes);
    ChangeBlock first = blocks.isEmpty() ? openBlock : blocks.get(0);
    completeStart = new ChangePosition(first.runId(), first.number(), 0, first.startChecksum());
  }

  public void configure(long retentionMs, IntPredicate isCaughtUp) {
    this.retentionMs = retentionMs;
    this.isCaughtUp = isCaughtUp;
    long offsetMs = getUptimeMs() - TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong());
    uptimeClockMs = () -> offsetMs + TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong());
  }

  /** {@code state} is the key's state after the change. */
  public void addChange(int partitionIndex, Key key, KeyState state) {
    if (openContent.remaining() < ChangeEntries.HEADER_BYTES + key.getBytes().length) {
      sealBlock();
    }
    boolean isFill = !isCaughtUp.test(partitionIndex);
    maxStampMs =
        Math.max(
            maxStampMs, ChangeEntries.appendEntry(openContent, partitionIndex, key, state, isFill));
  }

  /** Passes the open block to the {@link ChangeBlockStore}, also if it is empty. */
  public void sealBlock() {
    int checksum = getEndPosition().checksum();
    ChangeBlock block = describeOpenBlock();
    blocks.add(block);
    blockStore.appendBlock(block, openContent.array());
    openBlock =
        new ChangeBlock(
            block.number() + 1, runId, 0, checksum, maxStampMs, maxStampMs, block.sealedUptimeMs());
    openContent = ByteBuffer.allocate(blockBytes);
  }

  private ChangeBlock describeOpenBlock() {
    maxStampMs = Math.max(maxStampMs, stampClockMs.getAsLong());
    return new ChangeBlock(
        openBlock.number(),
        runId,
        openContent.position(),
        openBlock.startChecksum(),
        openBlock.startStampMs(),
        maxStampMs,
        getUptimeMs());
  }

  private long getUptimeMs() {
    return uptimeClockMs.getAsLong();
  }

  /**
   * Ends each block at the time of {@code clockMs}, and first one without a duration. {@link
   * #hasOtherHistory} relies on both. Call it before {@link #configure}.
   */
  public void attachStampClock(LongSupplier clockMs) {
    stampClockMs = clockMs;
    sealBlock();
  }

  /** Applies the retention. It runs about once a second, with the time of the stamp clock. */
  public void runTick(long stampMs) {
    maxStampMs = Math.max(maxStampMs, stampMs);
    long uptimeMs = getUptimeMs();
    long durationMs = uptimeMs - openBlock.sealedUptimeMs();
    // hasOtherHistory needs the block with a jump after a crash too.
    boolean hasJump =
        stampClockMs.getAsLong() - durationMs - openBlock.startStampMs() > MIN_JUMP_MS;
    if (hasJump || (openContent.position() > 0 && durationMs > retentionMs / 4)) {
      sealBlock();
    }
    int expiredCount = 0;
    while (expiredCount < blocks.size()
        && uptimeMs - blocks.get(expiredCount).sealedUptimeMs() > retentionMs) {
      expiredCount++;
    }
    trimBlocksBefore(getFirstBlockNumber() + expiredCount);
  }

  public void trimBlocksBefore(long blockNumber) {
    if (blockNumber > getFirstBlockNumber()) {
      List<ChangeBlock> trimmed = blocks.subList(0, (int) (blockNumber - getFirstBlockNumber()));
      for (ChangeBlock block : trimmed) {
        if (block.contentBytes() > 0) {
          lastTrimmedBlock = block;
          completeStart = getStartPosition(block.number() + 1);
        }
      }
      trimmed.clear();
      endNumbersByRun.values().removeIf(endNumber -> endNumber < completeStart.blockNumber());
      blockStore.removeBlocksBefore(blockNumber);
    }
  }

  private long getFirstBlockNumber() {
    return openBlock.number() - blocks.size();
  }

  private ChangeBlock getBlock(long number) {
    return number == openBlock.number()
        ? describeOpenBlock()
        : blocks.get((int) (number - getFirstBlockNumber()));
  }

  /** Returns at least the stamp of every change so far. */
  public long getMaxStampMs() {
    return describeOpenBlock().endStampMs();
  }

  /** Returns at least the stamp of every change that has no entry any more. */
  public long getTrimmedStampMs() {
    return getBlock(getFirstBlockNumber()).startStampMs();
  }

  public ChangePosition getEndPosition() {
    return new ChangeEntries(describeOpenBlock(), openContent.array(), openContent.position())
        .getPosition();
  }

  /** Returns a position before all changes from {@code stampMs} on, or null if one is trimmed. */
  public @Nullable ChangePosition findPositionBefore(long stampMs) {
    int lowIndex = -1;
    int highIndex = blocks.size();
    while (lowIndex < highIndex) {
      int middleIndex = (lowIndex + highIndex + 1) >>> 1;
      if (getBlock(getFirstBlockNumber() + middleIndex).startStampMs() < stampMs) {
        lowIndex = middleIndex;
      } else {
        highIndex = middleIndex - 1;
      }
    }
    return lowIndex < 0 ? null : getStartPosition(getFirstBlockNumber() + lowIndex);
  }

  /**
   * Returns whether this log may continue a snapshot that is older than a cursor, in a cluster
   * whose stamp clock has returned to that snapshot too.
   *
   * <p>The clock had passed {@code resolvedMs} before the cursor got {@code position}. In the same
   * history, a later process starts above that stamp, or jumps over it when it hears from a peer.
   * In another history, its clock is still below it or has run through it.
   *
   * <p>A start above the stamp proves nothing if the log has diverged from {@code position}: the
   * clock of an earlier process may have passed the stamp in a lost block, or during the downtime.
   *
   * @param isKnown whether {@link #readEntries} has found {@code position}
   * @param skippedMs the downtime that the clock has estimated since. A jump by that much proves
   *     nothing, so the same must hold for a stamp that is that much later.
   */
  public boolean hasOtherHistory(
      ChangePosition position, boolean isKnown, long resolvedMs, long skippedMs) {
    return hasRunThrough(position, isKnown, resolvedMs)
        || (skippedMs > MIN_JUMP_MS
            && resolvedMs > 0
            && hasRunThrough(position, isKnown, resolvedMs + skippedMs));
  }

  private boolean hasRunThrough(ChangePosition position, boolean isKnown, long resolvedMs) {
    ChangePosition crossing = findPositionBefore(resolvedMs);
    if (crossing == null
        || (isKnown
            && crossing.blockNumber()
                < endNumbersByRun.getOrDefault(position.runId(), Long.MAX_VALUE))) {
      return false;
    }
    long number = crossing.blockNumber();
    ChangeBlock block = getBlock(number);
    long durationMs =
        number == getFirstBlockNumber()
            ? 0
            : block.sealedUptimeMs() - getBlock(number - 1).sealedUptimeMs();
    return block.endStampMs() - durationMs < resolvedMs
        || (!isKnown && durationMs == 0 && block.startStampMs() > 0 && !isTrimmed(position));
  }

  /**
   * Returns whether this process gave out {@code position} before it resumed a memory snapshot.
   * {@link #readEntries} has not found the position.
   */
  public boolean hasDivergedInMemory(ChangePosition position) {
    return position.runId() == runId && !isTrimmed(position);
  }

  private boolean isTrimmed(ChangePosition position) {
    return position.blockNumber() < getFirstBlockNumber()
        && (position.runId() == runId || endNumbersByRun.containsKey(position.runId()));
  }

  /**
   * As {@link #findPositionBefore}, for a cursor whose {@code position} {@link #readEntries} has
   * not found. Unless it is only trimmed, any block may follow the divergence, whatever its stamps
   * are.
   */
  public @Nullable ChangePosition findRewindPosition(ChangePosition position, long resolvedMs) {
    ChangePosition crossing = findPositionBefore(resolvedMs);
    return crossing == null || isTrimmed(position)
        ? crossing
        : getStartPosition(getFirstBlockNumber());
  }

  private ChangePosition getStartPosition(long blockNumber) {
    ChangeBlock block = getBlock(blockNumber);
    return new ChangePosition(block.runId(), blockNumber, 0, block.startChecksum());
  }

  /**
   * Returns the entries that follow {@code position} in its block. The result is empty if this log
   * has no such position: a later entry is trimmed, or it belongs to a lost or rolled-back
   * directory.
   */
  public CompletableFuture<Optional<ChangeEntries>> readEntries(ChangePosition position) {
    long number = position.blockNumber();
    Long endNumber = endNumbersByRun.get(position.runId());
    if (endNumber != null && number >= endNumber) {
      return readBlockEntries(Math.max(endNumber, getFirstBlockNumber()));
    }
    if (number < getFirstBlockNumber() && followsTrimmedEntries(position)) {
      return readBlockEntries(getFirstBlockNumber());
    }
    if (number < getFirstBlockNumber()
        || number > openBlock.number()
        || getBlock(number).runId() != position.runId()
        || getBlock(number).contentBytes() < position.offset()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return loadEntries(getBlock(number), position.offset())
        .thenApply(entries -> Optional.of(entries).filter(it -> it.getPosition().equals(position)));
  }

  private boolean followsTrimmedEntries(ChangePosition position) {
    if (position.blockNumber() >= completeStart.blockNumber()) {
      return position.runId() == runId || endNumbersByRun.containsKey(position.runId());
    }
    ChangeBlock last = lastTrimmedBlock;
    return (position.runId() == completeStart.runId()
            && position.checksum() == completeStart.checksum())
        || (last != null
            && position.runId() == last.runId()
            && position.blockNumber() == last.number()
            && position.offset() == last.contentBytes());
  }

  /** Returns whether a block follows that of {@code position}. */
  public boolean isSealed(ChangePosition position) {
    return position.blockNumber() < openBlock.number();
  }

  /** Returns all entries of an existing block. The result is empty if it is trimmed. */
  public CompletableFuture<Optional<ChangeEntries>> readBlockEntries(long blockNumber) {
    return blockNumber < getFirstBlockNumber()
        ? CompletableFuture.completedFuture(Optional.empty())
        : loadEntries(getBlock(blockNumber), 0).thenApply(Optional::of);
  }

  private CompletableFuture<ChangeEntries> loadEntries(ChangeBlock block, int offset) {
    return (block.number() == openBlock.number() || block.contentBytes() == 0
            ? CompletableFuture.completedFuture(openContent.array())
            : blockStore.readBlock(block))
        .thenApply(content -> new ChangeEntries(block, content, offset));
  }
}
