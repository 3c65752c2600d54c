package dev.weir.core.request.feed;

import dev.weir.core.net.NodeId;
import dev.weir.core.store.ScanFilter;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * A request for one page of the change feed.
 *
 * @param cursor null for the first page
 * @param startsWithScan whether a first page is followed by all existing keys
 * @param maxKeyCount 0 for {@link #toConfirmationQuery}
 * @param blockMs how long to wait for an entry, or 0
 * @param isBackup whether the page has whole states in place of entries
 */
public record ChangeQuery(
    ScanFilter filter,
    @Nullable ChangeCursor cursor,
    boolean startsWithScan,
    int maxKeyCount,
    long blockMs,
    boolean isBackup) {
  public ChangeQuery(
      ScanFilter filter,
      @Nullable ChangeCursor cursor,
      boolean startsWithScan,
      int maxKeyCount,
      long blockMs) {
    this(filter, cursor, startsWithScan, maxKeyCount, blockMs, /* isBackup= */ false);
  }

  ChangeQuery limitKeyCount(int keyCount) {
    return new ChangeQuery(
        filter, cursor, startsWithScan, Math.min(keyCount, maxKeyCount), blockMs, isBackup);
  }

  public ChangeQuery toBackupQuery() {
    return new ChangeQuery(
        filter, cursor, /* startsWithScan= */ false, maxKeyCount, blockMs, /* isBackup= */ true);
  }

  /**
   * Asks for {@code cursor} at the same log positions, so that it also expires if a state that was
   * exported since its creation is lost.
   *
   * @param soleHolders those of all exported pages and parts
   * @param stampMs the present time of the stamp clock
   */
  public ChangeQuery toConfirmationQuery(Collection<NodeId> soleHolders, long stampMs) {
    return new ChangeQuery(
        filter,
        cursor == null ? null : cursor.withSoleCopies(soleHolders, stampMs),
        /* startsWithScan= */ false,
        /* maxKeyCount= */ 0,
        /* blockMs= */ 0,
        /* isBackup= */ true);
  }

  boolean isConfirmation() {
    return maxKeyCount == 0;
  }

  public ChangeQuery withCursor(@Nullable ChangeCursor nextCursor, long nextBlockMs) {
    return new ChangeQuery(filter, nextCursor, startsWithScan, maxKeyCount, nextBlockMs, isBackup);
  }
}
