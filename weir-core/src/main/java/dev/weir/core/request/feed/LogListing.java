package dev.weir.core.request.feed;

import dev.weir.core.request.feed.ChangeProtocol.Change;
import dev.weir.core.request.feed.ChangeProtocol.ListRequest;
import dev.weir.core.request.feed.ChangeProtocol.Listing;
import dev.weir.core.request.feed.ChangeProtocol.SourceStatus;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.store.ChangeEntries;
import dev.weir.core.store.ChangeLog;
import dev.weir.core.store.ChangePosition;
import dev.weir.core.version.Key;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers one {@link ListRequest} from the local log. Thread ownership: the event loop. */
final class LogListing {
  interface StatusSource {
    /** {@code hasDiverged} is the result of {@link ChangeLog#hasDivergedInMemory}. */
    SourceStatus getStatus(boolean hasDiverged);
  }

  /** With the next two, this keeps a listing near a millisecond for any filter. */
  private static final int MAX_BLOCK_COUNT = 64;

  private static final int MAX_EXAMINED_COUNT = 32_768;
  private static final int MAX_MATCHED_BYTES = 256 << 10;

  /** A page has room for few keys of this size, whose small writes can have many entries. */
  private static final int MIN_LARGE_KEY_BYTES = 32 << 10;

  private final ChangeLog log;
  private final ListRequest request;
  private final StatusSource statusSource;
  private final int firstPartitionIndex;
  private final int lastPartitionIndex;
  private final List<Change> changes = new ArrayList<>();
  private final Set<Key> listedKeys = new HashSet<>();
  private @Nullable Key firstLargeKey;
  private int blockCount;

  /** What the stamp clock has skipped since the cursor was issued. */
  private final long skippedSinceMs;

  private int examinedCount;
  private int matchedBytes;
  private boolean hasDiverged;

  LogListing(
      ChangeLog log,
      ClusterView view,
      ListRequest request,
      long skippedMs,
      StatusSource statusSource) {
    this.skippedSinceMs = skippedMs - request.skippedMs();
    this.log = log;
    this.request = request;
    this.statusSource = statusSource;
    firstPartitionIndex = view.getPartitionIndex(request.filter().firstSlot());
    lastPartitionIndex = view.getPartitionIndex(request.filter().lastSlot());
  }

  CompletableFuture<Listing> listChanges() {
    ChangePosition position = request.position();
    if (position == null) {
      return CompletableFuture.completedFuture(skipToEnd(getStatus()));
    }
    return log.readEntries(position)
        .thenCompose(
            block -> {
              hasDiverged = block.isEmpty() && log.hasDivergedInMemory(position);
              boolean isOther =
                  log.hasOtherHistory(
                      position, block.isPresent(), request.resolvedMs(), skippedSinceMs);
              if (!isOther && block.isPresent()) {
                return addBlock(block);
              }
              ChangePosition rewindPosition =
                  isOther ? null : log.findRewindPosition(position, request.resolvedMs());
              return CompletableFuture.completedFuture(
                  skipToEnd(getStatus().withRewindPosition(rewindPosition)));
            });
  }

  private SourceStatus getStatus() {
    return statusSource.getStatus(hasDiverged);
  }

  /** The skipped entries are a gap, whatever their stamps are. */
  private Listing skipToEnd(SourceStatus endStatus) {
    long gapStampMs =
        Math.max(request.gapStampMs(), Math.max(log.getMaxStampMs(), request.resolvedMs()));
    return new Listing(List.of(), log.getEndPosition(), false, gapStampMs, endStatus);
  }

  private CompletableFuture<Listing> addBlock(Optional<ChangeEntries> block) {
    if (block.isEmpty()) {
      return CompletableFuture.completedFuture(skipToEnd(getStatus()));
    }
    ChangeEntries entries = block.get();
    blockCount++;
    while (!isFull() && entries.nextEntry()) {
      addEntry(entries);
    }
    ChangePosition position = entries.getPosition();
    return !isFull() && log.isSealed(position)
        ? log.readBlockEntries(position.blockNumber() + 1).thenCompose(this::addBlock)
        : CompletableFuture.completedFuture(
            new Listing(changes, position, isFull(), request.gapStampMs(), getStatus()));
  }

  private boolean isFull() {
    return changes.size() >= request.maxKeyCount()
        || blockCount >= MAX_BLOCK_COUNT
        || examinedCount >= MAX_EXAMINED_COUNT
        || matchedBytes >= MAX_MATCHED_BYTES;
  }

  /** The read of a key follows the listing, so it also covers the key's later entries. */
  private void addEntry(ChangeEntries entry) {
    examinedCount++;
    if (entry.getPartitionIndex() < firstPartitionIndex
        || entry.getPartitionIndex() > lastPartitionIndex
        || !entry.mayMatch(request.filter().glob())
        || (entry.isFill() && entry.getStampMs() <= request.gapStampMs())
        || (entry.isFillOfSingleWrite() && entry.getStampMs() < request.resolvedMs())) {
      return;
    }
    var key = new Key(entry.copyKey());
    matchedBytes += key.getBytes().length;
    boolean isListed = listedKeys.contains(key);
    if (!isListed && !request.filter().matchesKey(key)) {
      return;
    }
    boolean isLarge = entry.getValueBytes() >= MIN_LARGE_KEY_BYTES;
    if (isLarge && firstLargeKey == null) {
      firstLargeKey = key;
    }
    if (isListed && !(isLarge && !Objects.equals(key, firstLargeKey) && tryRemoveChange(key))) {
      setPosition(changes.size() - 1, entry.getPosition());
    } else {
      listedKeys.add(key);
      changes.add(new Change(key, entry.getStampMs(), entry.getValueBytes(), entry.getPosition()));
    }
  }

  /**
   * Lets a large key move to its last entry, so that a page without room for it passes the earlier
   * ones. The first large key never moves, so each is delivered in its turn. No crash removes that
   * entry, because a position advances only after a durable read.
   */
  private boolean tryRemoveChange(Key key) {
    for (int index = changes.size() - 1; index > 0; index--) {
      examinedCount++;
      if (changes.get(index).key().equals(key)) {
        setPosition(index - 1, changes.remove(index).position());
        return true;
      }
    }
    return false;
  }

  private void setPosition(int index, ChangePosition position) {
    Change change = changes.get(index);
    changes.set(index, new Change(change.key(), change.stampMs(), change.valueBytes(), position));
  }
}
