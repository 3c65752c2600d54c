package dev.weir.bench.history;

import dev.weir.bench.store.DataOperations;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one multi-writer key may contain, derived from the client protocol alone: a write
 * <em>covers</em> the earlier sequences of its writer, and the siblings of the read that gave it
 * its context. There are no version vectors here. A write covers only lower write indexes, so one
 * pass in descending order evaluates the relation transitively.
 *
 * <p>Invariant: a write leaves {@link #writes} only after a write that covers it was answered OK,
 * and only while no read is in flight. Owned by the worker's thread.
 */
public final class SharedKeyModel {
  private static final long NEVER = Long.MAX_VALUE;

  /** Times are values of the key's logical clock. */
  private static final class TrackedWrite {
    long writeIndex;
    @Nullable String writer;
    long[] seenWriteIndexes = {};
    boolean delete;
    long okTime = NEVER;
    long acknowledgedTime = NEVER;

    /** A write that covered this one was pruned, so this one may be absent. */
    boolean optional;
  }

  /** The writes covered by those added so far, which must be added in descending order. */
  private static final class Coverage {
    private final Set<String> writers = new HashSet<>();
    private final LongSet writeIndexes = new LongOpenHashSet();

    void add(TrackedWrite write) {
      if (write.writer != null) {
        writers.add(write.writer);
      }
      for (long seenIndex : write.seenWriteIndexes) {
        writeIndexes.add(seenIndex);
      }
    }

    boolean covers(TrackedWrite write) {
      return writeIndexes.contains(write.writeIndex) || writers.contains(write.writer);
    }
  }

  /** In ascending order of write index. */
  private final List<TrackedWrite> writes = new ArrayList<>();

  private long clock;
  private long lastContextWriteIndex = -1;
  private transient int activeReadCount;

  /** {@code seenWriteIndexes} is null for a write without a context. */
  void addWrite(
      long writeIndex,
      @Nullable String writer,
      long @Nullable [] seenWriteIndexes,
      boolean delete) {
    TrackedWrite write = new TrackedWrite();
    write.writeIndex = writeIndex;
    write.writer = writer;
    if (seenWriteIndexes != null) {
      write.seenWriteIndexes = seenWriteIndexes;
      lastContextWriteIndex = writeIndex;
    }
    write.delete = delete;
    writes.add(write);
  }

  void recordAcknowledgement(long writeIndex, boolean ok) {
    TrackedWrite write = findWrite(writeIndex);
    if (write != null) {
      write.acknowledgedTime = ++clock;
      write.okTime = ok ? clock : NEVER;
      prune();
    }
  }

  /** Whether any write that covers {@code writeIndex} has been sent. */
  boolean isCovered(long writeIndex) {
    Coverage coverage = new Coverage();
    for (int index = writes.size() - 1; index >= 0; index--) {
      TrackedWrite write = writes.get(index);
      if (write.writeIndex == writeIndex) {
        // A read does not list the deletes that its context covers.
        boolean mayBeSeen = write.delete && lastContextWriteIndex > writeIndex;
        return mayBeSeen || write.optional || coverage.covers(write);
      }
      coverage.add(write);
    }
    return true;
  }

  /** Returns the read's start time. Each call is paired with one {@link #endRead}. */
  public long beginRead() {
    activeReadCount++;
    return clock;
  }

  public void endRead() {
    activeReadCount--;
    prune();
  }

  /**
   * Checks {@code siblings}, whose values are intact and belong to {@code visibleIndexes} in the
   * same order. Writes answered OK by {@code startTime} are required, and so are those answered
   * HINTED if {@code requireHinted} is set.
   */
  public @Nullable Discrepancy findDiscrepancy(
      List<DataOperations.Sibling> siblings,
      long[] visibleIndexes,
      long startTime,
      boolean requireHinted) {
    for (int index = 0; index < visibleIndexes.length; index++) {
      TrackedWrite write = findWrite(visibleIndexes[index]);
      if (write == null) {
        return new Discrepancy(Discrepancy.Type.OBSOLETE, visibleIndexes[index]);
      }
      if (write.delete || !Objects.equals(write.writer, siblings.get(index).writer())) {
        return Discrepancy.INVALID;
      }
    }
    LongSet visibleSet = new LongOpenHashSet(visibleIndexes);
    if (visibleSet.size() < visibleIndexes.length) {
      return Discrepancy.INVALID;
    }
    Coverage mustBeAbsent = new Coverage();
    Coverage mayBeAbsent = new Coverage();
    for (int index = writes.size() - 1; index >= 0; index--) {
      TrackedWrite write = writes.get(index);
      boolean required = (requireHinted ? write.acknowledgedTime : write.okTime) <= startTime;
      boolean visible = visibleSet.contains(write.writeIndex);
      // A delete leaves no sibling, so any delete that was sent may have taken effect.
      boolean explained = visible || write.delete || write.optional || mayBeAbsent.covers(write);
      if (visible && mustBeAbsent.covers(write)) {
        return new Discrepancy(Discrepancy.Type.OBSOLETE, write.writeIndex);
      }
      if (required && !explained) {
        return new Discrepancy(Discrepancy.Type.MISSING, write.writeIndex);
      }
      if (required || visible) {
        mustBeAbsent.add(write);
      }
      if (explained) {
        mayBeAbsent.add(write);
      }
    }
    return null;
  }

  private void prune() {
    if (activeReadCount > 0) {
      return;
    }
    Coverage coveredByOk = new Coverage();
    Coverage coveredByPruned = new Coverage();
    for (int index = writes.size() - 1; index >= 0; index--) {
      TrackedWrite write = writes.get(index);
      write.optional |= coveredByPruned.covers(write);
      if (coveredByOk.covers(write)) {
        writes.remove(index);
        coveredByPruned.add(write);
      }
      if (write.okTime != NEVER) {
        coveredByOk.add(write);
      }
    }
  }

  private @Nullable TrackedWrite findWrite(long writeIndex) {
    for (int index = writes.size() - 1; index >= 0; index--) {
      if (writes.get(index).writeIndex == writeIndex) {
        return writes.get(index);
      }
    }
    return null;
  }
}
