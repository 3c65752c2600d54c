package dev.weir.indexer.index;

import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.ObjectOpenCustomHashSet;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.IntConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The position of each key whose newest sibling has one. Thread-safe.
 *
 * <p>Invariant: no query holds the lock for more than {@link #MAX_LOCKED_ROW_COUNT} rows, so none
 * can make the index fall behind. A query of more rows is therefore not a snapshot. It reads the
 * rows in order, which a move does not change, so it misses no key that stays in its box.
 */
public final class SpatialIndex {
  /** The state of a key. {@code report} is null if it has no value. */
  public record Update(byte[] key, @Nullable Report report) {}

  /** Runs under the lock, and may use {@code row} only until it returns. */
  @FunctionalInterface
  public interface RowVisitor {
    /** Returns false to end the query. */
    boolean visitRow(RowTable rows, int row);
  }

  /**
   * The size of the index, and its totals since the start.
   *
   * @param outdatedCount the updates that were ignored because they would move a key back
   */
  public record Status(int keyCount, long updateCount, long invalidCount, long outdatedCount) {}

  static final int MAX_LOCKED_ROW_COUNT = 32_768;

  /** Queries wait for about 3 ms at most. */
  private static final int MAX_LOCKED_UPDATE_COUNT = 8_192;

  private final ReadWriteLock lock = new ReentrantReadWriteLock(/* fair= */ true);
  private final RowTable rows;
  private final CellTree cells = new CellTree();

  /** The rows that no update has confirmed since {@link #startRebuild}. */
  private final BitSet unconfirmedRows = new BitSet();

  private volatile Status status = new Status(0, 0, 0, 0);

  /** No row expires before it, except for those that {@link #removeExpired} has yet to reach. */
  private volatile long minExpiryMs = Long.MAX_VALUE;

  private long updateCount;
  private long invalidCount;
  private long outdatedCount;

  @SuppressWarnings("unused") // Keeps the loads of RowTable.prefetchRows.
  private long prefetchResult;

  public SpatialIndex() {
    this(Hashing.komihash5_0(new SecureRandom().nextLong())::hashBytesToLong);
  }

  SpatialIndex(ToLongFunction<byte[]> keyHasher) {
    rows = new RowTable(keyHasher);
  }

  public Status getStatus() {
    return status;
  }

  /** Takes ownership of the arrays in {@code updates}. */
  public void applyUpdates(List<Update> updates) {
    applyPages(List.of(updates).iterator());
  }

  /**
   * Applies a prefix of {@code pages} in one hold of the lock, and reads the iterator only then.
   * Queries and updates take turns, so one page for each turn would fall behind.
   */
  public void applyPages(Iterator<List<Update>> pages) {
    runExclusively(
        () -> {
          for (int count = 0; count < MAX_LOCKED_UPDATE_COUNT && pages.hasNext(); ) {
            List<Update> updates = pages.next();
            prefetchResult = rows.prefetchRows(updates);
            updates.forEach(this::applyUpdate);
            count += updates.size();
          }
        });
  }

  private void applyUpdate(Update update) {
    updateCount++;
    Report report = update.report();
    int row = rows.findRow(update.key());
    if (report != null && !report.hasPosition()) {
      invalidCount++;
    }
    if (row == RowTable.NO_ROW) {
      if (report != null && report.hasPosition()) {
        int newRow = rows.addRow(update.key());
        cells.addRow(newRow, report.longitude(), report.latitude());
        storeReport(newRow, report);
      }
    } else if (report != null && !unconfirmedRows.get(row) && rows.hasLaterReport(row, report)) {
      outdatedCount++;
    } else {
      unconfirmedRows.clear(row);
      replaceReport(row, report);
    }
  }

  private void replaceReport(int row, @Nullable Report report) {
    if (report != null && report.hasPosition()) {
      cells.moveRow(row, rows.getLongitude(row), rows.getLatitude(row), report);
      storeReport(row, report);
    } else {
      cells.removeRow(row, rows.getLongitude(row), rows.getLatitude(row));
      rows.removeRow(row);
      unconfirmedRows.clear(row);
    }
  }

  private void storeReport(int row, Report report) {
    rows.setReport(row, report);
    recordExpiry(report.expiresAtMs());
  }

  private void recordExpiry(long expiryMs) {
    if (expiryMs < minExpiryMs) {
      minExpiryMs = expiryMs;
    }
  }

  /** Replaces the reports that have expired at {@code timeMs}. One thread at a time calls it. */
  public void removeExpired(long timeMs) {
    if (timeMs < minExpiryMs) {
      return;
    }
    runExclusively(() -> minExpiryMs = Long.MAX_VALUE);
    updateAllRows(
        row -> {
          while (rows.getExpiryMs(row) <= timeMs) {
            replaceReport(row, rows.findSuccessor(row));
          }
          recordExpiry(rows.getExpiryMs(row));
        });
  }

  /** The keys of these slots stay in the index while their updates arrive again. */
  public void startRebuild(int firstSlot, int lastSlot) {
    updateRowsOfSlots(firstSlot, lastSlot, unconfirmedRows::set);
  }

  /** Removes the keys of these slots that had no update since {@link #startRebuild}. */
  public void finishRebuild(int firstSlot, int lastSlot) {
    updateRowsOfSlots(
        firstSlot,
        lastSlot,
        row -> {
          if (unconfirmedRows.get(row)) {
            replaceReport(row, null);
          }
        });
  }

  private void updateRowsOfSlots(int firstSlot, int lastSlot, IntConsumer action) {
    updateAllRows(
        row -> {
          if (rows.getSlot(row) >= firstSlot
              && rows.getSlot(row) <= lastSlot
              && !rows.isFree(row)) {
            action.accept(row);
          }
        });
  }

  private void updateAllRows(IntConsumer action) {
    visitAllRows(
        lock.writeLock(),
        (firstRow, endRow) -> {
          for (int row = firstRow; row < endRow; row++) {
            action.accept(row);
          }
          publishStatus();
          return true;
        });
  }

  public @Nullable Match findKey(byte[] key) {
    lock.readLock().lock();
    try {
      int row = rows.findRow(key);
      return row == RowTable.NO_ROW ? null : rows.copyRow(row);
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Returns up to {@code maxKeyCount} distinct keys, in no particular order. */
  public List<Match> findMatches(Selection selection, int maxKeyCount) {
    List<Match> matches = new ArrayList<>();
    Set<byte[]> keys = new ObjectOpenCustomHashSet<>(RowTable.KEY_STRATEGY);
    visitMatches(
        selection,
        (table, row) -> {
          if (keys.add(table.getKey(row))) {
            matches.add(table.copyRow(row));
          }
          return matches.size() < maxKeyCount;
        });
    return matches;
  }

  /** A key that is removed and added again during a large query can be visited twice. */
  public void visitMatches(Selection selection, RowVisitor visitor) {
    if (!tryVisitCells(selection, visitor)) {
      visitAllRows(
          lock.readLock(),
          (firstRow, endRow) -> {
            for (int row = firstRow; row < endRow; row++) {
              if (selection.selectsRow(rows, row) && !visitor.visitRow(rows, row)) {
                return false;
              }
            }
            return true;
          });
    }
  }

  /** Returns false, and visits nothing, if the cells of the box have too many rows. */
  private boolean tryVisitCells(Selection selection, RowVisitor visitor) {
    lock.readLock().lock();
    try {
      IntArrayList candidates = cells.findCandidates(selection.box(), MAX_LOCKED_ROW_COUNT);
      for (int index = 0; candidates != null && index < candidates.size(); index++) {
        int row = candidates.getInt(index);
        if (selection.selectsRow(rows, row) && !visitor.visitRow(rows, row)) {
          break;
        }
      }
      return candidates != null;
    } finally {
      lock.readLock().unlock();
    }
  }

  private interface RangeVisitor {
    /** Returns whether to continue. */
    boolean visitRows(int firstRow, int endRow);
  }

  private void visitAllRows(Lock rangeLock, RangeVisitor visitor) {
    for (int firstRow = 0; ; firstRow += MAX_LOCKED_ROW_COUNT) {
      rangeLock.lock();
      try {
        int endRow = Math.min(rows.getRowLimit(), firstRow + MAX_LOCKED_ROW_COUNT);
        if (!visitor.visitRows(firstRow, endRow) || endRow == rows.getRowLimit()) {
          return;
        }
      } finally {
        rangeLock.unlock();
      }
    }
  }

  private void runExclusively(Runnable action) {
    lock.writeLock().lock();
    try {
      action.run();
      publishStatus();
    } finally {
      lock.writeLock().unlock();
    }
  }

  private void publishStatus() {
    status = new Status(rows.getKeyCount(), updateCount, invalidCount, outdatedCount);
  }
}
