package dev.weir.core.store;

import org.jspecify.annotations.Nullable;

/**
 * A series of processes, each of which provably found on its disk everything that the one before
 * had made durable: every log commit and every blob. The proof lies outside the data directory, in
 * memory that a reboot erases, so no copy or snapshot of the disk includes it.
 *
 * @param id random, and new whenever a process starts without that proof
 * @param isContinued whether an earlier process had the same {@code id}
 * @param lostPosition the last durable position that this directory lost in a rollback since the
 *     host started, or null. An earlier process may have recorded that loss.
 */
public record DirectoryEpoch(long id, boolean isContinued, @Nullable LogPosition lostPosition) {
  public DirectoryEpoch(long id, boolean isContinued) {
    this(id, isContinued, null);
  }
}
