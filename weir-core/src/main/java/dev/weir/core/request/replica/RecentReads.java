package dev.weir.core.request.replica;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.SupersededRule;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;

/**
 * Remembers what this replica gave to recent client reads, so that a refusal can say whether any of
 * them may have returned the refused write.
 *
 * <p>Invariant: {@link #recordRefusal} understates the {@link PriorAttemptOutcome} of no read that
 * is in progress or ended within {@link #RETENTION_MS}. A full table overstates it.
 *
 * <p>Thread ownership: the event loop.
 */
final class RecentReads {
  /** The attempts of one write, and the timeout of a read that began before them. */
  static final long RETENTION_MS = SupersededRule.MAX_ATTEMPT_AGE_MS + 2_000;

  /** Fits a table of 2^19 slots, which takes 6 MiB. */
  static final int MAX_ENTRY_COUNT = 390_000;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  /** The reads that ended in one period of {@link #RETENTION_MS}. */
  private static final class Generation {
    /**
     * Has the hash of each key, range and writer's position that was read. A position maps to 1 if
     * the first read of its key had it.
     */
    final Long2IntOpenHashMap entries = new Long2IntOpenHashMap();

    /** By position, the number of its last refusal during a read. */
    final Long2LongOpenHashMap refusalNumbers = new Long2LongOpenHashMap();

    boolean isIncomplete;

    /** Returns whether {@code hash} is new. */
    boolean addEntry(long hash, boolean isInFirstRead) {
      int entryCount = entries.size();
      isIncomplete |= entryCount >= MAX_ENTRY_COUNT;
      if (!isIncomplete) {
        entries.putIfAbsent(hash, isInFirstRead ? 1 : 0);
      }
      return entries.size() > entryCount;
    }
  }

  /** The reads in progress, by the hash of their key or range. */
  private final Long2IntOpenHashMap pendingCounts = new Long2IntOpenHashMap();

  private Generation current = new Generation();
  private Generation previous = new Generation();
  private long refusalCount;

  /** Runs every {@link #RETENTION_MS}. */
  void rotateGenerations() {
    Generation oldest = previous;
    oldest.entries.clear();
    oldest.refusalNumbers.clear();
    oldest.isIncomplete = false;
    previous = current;
    current = oldest;
  }

  /** Accounts for the reads of an earlier process, until the next rotation. */
  void recordUnknownReads() {
    previous.isIncomplete = true;
  }

  /** Returns the {@code startNumber} for {@link #finishRead}. */
  long startRead(Key key) {
    pendingCounts.addTo(key.getHash(), 1);
    return refusalCount;
  }

  /** Returns false if {@code state} has a write that was refused since {@link #startRead}. */
  boolean finishRead(Key key, KeyState state, long startNumber) {
    return addPositions(key, state, finishLookup(key.getHash()), startNumber);
  }

  /**
   * As {@link #startRead}, for any keys, also absent ones, whose order hash or partition index is
   * {@code scope}.
   */
  long startRangeRead(long scope) {
    pendingCounts.addTo(hashRange(scope), 1);
    return refusalCount;
  }

  boolean finishRangeRead(long scope, List<KeyEntry> entries, long startNumber) {
    finishLookup(hashRange(scope));
    boolean isValid = true;
    for (KeyEntry entry : entries) {
      isValid &= addPositions(entry.key(), entry.state(), /* isFirstRead= */ false, startNumber);
    }
    return isValid;
  }

  /** Returns whether this is the generation's first read of the key or range with {@code hash}. */
  private boolean finishLookup(long hash) {
    if (pendingCounts.addTo(hash, -1) == 1) {
      pendingCounts.remove(hash);
    }
    return current.addEntry(hash, /* isInFirstRead= */ false);
  }

  private boolean addPositions(Key key, KeyState state, boolean isFirstRead, long startNumber) {
    boolean isValid = true;
    for (int i = 0; i < state.versions().size(); i++) {
      Dot dot = state.versions().get(i).dot();
      if (dot.actor().isWriter()) {
        long position = hashPosition(key, dot);
        current.addEntry(position, isFirstRead);
        isValid &=
            refusalCount == startNumber
                || (current.refusalNumbers.get(position) <= startNumber
                    && previous.refusalNumbers.get(position) <= startNumber);
      }
    }
    return isValid;
  }

  /** The store has answered the write with {@code dot} with {@code refusal}. */
  PriorAttemptOutcome recordRefusal(int partitionIndex, Key key, Dot dot, ApplyResult refusal) {
    long position = hashPosition(key, dot);
    long rangeHash = hashRange(key.getOrderHash());
    long partitionHash = hashRange(partitionIndex);
    boolean hasConcurrentRead =
        pendingCounts.containsKey(key.getHash())
            || pendingCounts.containsKey(rangeHash)
            || pendingCounts.containsKey(partitionHash);
    if (hasConcurrentRead) {
      current.isIncomplete |= current.refusalNumbers.size() >= MAX_ENTRY_COUNT;
      if (!current.isIncomplete) {
        current.refusalNumbers.put(position, ++refusalCount);
      }
    }
    long higherPosition =
        hashPosition(
            key, new Dot(dot.actor(), refusal.currentEpoch(), refusal.currentSequence(), 0));
    for (Generation generation : List.of(current, previous)) {
      if (generation.isIncomplete || generation.entries.containsKey(position)) {
        return PriorAttemptOutcome.VALUE_READ;
      }
      hasConcurrentRead |=
          generation.entries.containsKey(rangeHash)
              || generation.entries.containsKey(partitionHash)
              || (generation.entries.containsKey(key.getHash())
                  && generation.entries.get(higherPosition) == 0);
    }
    return hasConcurrentRead ? PriorAttemptOutcome.CONCURRENT_READ : PriorAttemptOutcome.NONE;
  }

  private static long hashRange(long scope) {
    return HASHER.hashLongLongToLong(scope, 0);
  }

  private static long hashPosition(Key key, Dot dot) {
    long writerHash = HASHER.hashLongLongToLong(key.getHash(), dot.actor().getHash());
    return HASHER.hashLongLongLongToLong(writerHash, dot.epoch(), dot.sequence());
  }
}
