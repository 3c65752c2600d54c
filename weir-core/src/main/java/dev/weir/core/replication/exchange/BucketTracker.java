package dev.weir.core.replication.exchange;

import dev.weir.core.replication.exchange.ExchangeProtocol.Cursor;
import dev.weir.core.store.tree.BucketDifference;
import dev.weir.core.store.tree.BucketDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of one peer's changed buckets of one partition are worth pulling. It uses no clock,
 * so it treats late and future-dated writes like any others.
 *
 * <p>A change is resolved when its bucket compares equal or a sync has passed it. The cursor stays
 * below the oldest unresolved change, so the peer repeats that bucket in each summary.
 */
final class BucketTracker {
  /** A bucket takes one round to fill, and its last writes take up to another to arrive. */
  private static final int CONFIRMATION_ROUND_COUNT = 3;

  /** A peer with fewer versions in a bucket is probably the one behind, and pulls first. */
  private static final int DEFERRED_ROUND_COUNT = 8;

  /**
   * The same, while the peer says that it is pulling. Each pull slows it, so all its buckets wait
   * for the oldest one. A merge of buckets can double this count, which must stay under 60 s.
   */
  private static final int PEER_BEHIND_ROUND_COUNT = 20;

  /** A refill can take hours, and the peer may hold the only copy of a write meanwhile. */
  private static final int REFILL_SYNC_ROUND_COUNT = 40;

  /** Overwrites in flight can hide a small real difference for at most this many rounds. */
  private static final int MAX_EXPLAINED_ROUND_COUNT = 12;

  /** Overwrites are in flight for at most about a quarter of a round. */
  private static final int OVERWRITES_PER_IN_FLIGHT = 4;

  private static final int MIN_BACKLOG_BUCKET_COUNT = 16;

  /**
   * A bucket that has differed in consecutive rounds.
   *
   * @param explainedRoundCount those of the rounds in which overwrites in flight could be the cause
   */
  private record Mismatch(int roundCount, int explainedRoundCount, long remoteVersionCount) {
    Mismatch addRound(BucketDifference difference) {
      long versionCount = difference.remote().versionCount();
      long overwriteCount = remoteVersionCount - versionCount;
      boolean isExplained =
          explainedRoundCount < MAX_EXPLAINED_ROUND_COUNT
              && Math.abs(difference.missingVersionCount()) * OVERWRITES_PER_IN_FLIGHT
                  < overwriteCount;
      return new Mismatch(
          roundCount + 1, explainedRoundCount + (isExplained ? 1 : 0), versionCount);
    }

    boolean hasLasted(int unexplainedRoundCount) {
      return roundCount - explainedRoundCount >= unexplainedRoundCount;
    }
  }

  private static final Mismatch NO_MISMATCH = new Mismatch(0, 0, 0);

  final SyncLag lag = new SyncLag();

  /** That of the latest summary, or {@link Long#MAX_VALUE} before the first. */
  long peerWatermarkMs = Long.MAX_VALUE;

  private Cursor cursor;
  private @Nullable Cursor skippedCursor;

  /** By bucket start. */
  private Map<Long, Mismatch> mismatches = new HashMap<>();

  private long missingVersionCount;
  private long keyDeficit;
  private long refillRoundCount;
  private boolean isPulling;
  private List<BucketDigest> confirmedBuckets = List.of();

  BucketTracker(int partitionIndex) {
    cursor = new Cursor(partitionIndex, 0, 0);
  }

  Cursor getCursor() {
    return skippedCursor == null ? cursor : skippedCursor;
  }

  Set<Long> getUnresolvedBucketsMs() {
    return mismatches.keySet();
  }

  /** Returns the buckets whose difference the latest round confirmed. */
  List<BucketDigest> getConfirmedBuckets() {
    return confirmedBuckets;
  }

  /** Returns how many versions the peer had beyond this node's in the latest round. */
  long getMissingVersionCount() {
    return missingVersionCount;
  }

  /** Returns whether so many buckets await a pull that comparing them again would delay it. */
  boolean hasBacklog() {
    return isPulling && confirmedBuckets.size() >= MIN_BACKLOG_BUCKET_COUNT;
  }

  /** Returns {@link #getMissingVersionCount}, or 0 if only a few seconds of writes differ. */
  long getBacklogVersionCount() {
    return mismatches.size() >= MIN_BACKLOG_BUCKET_COUNT ? missingVersionCount : 0;
  }

  /** Records the peer's key count minus this node's, and returns its rise since the last round. */
  long updateKeyDeficit(long newKeyDeficit) {
    long rise = newKeyDeficit - keyDeficit;
    keyDeficit = newKeyDeficit;
    return rise;
  }

  /** Records a round whose buckets are not compared, so that the peer does not repeat them. */
  void skipRound(Cursor position, long estimatedMissingCount) {
    skippedCursor = position;
    missingVersionCount = Math.max(0, estimatedMissingCount);
  }

  /** Skips a round in which the peer is refilling its copy, and returns whether a sync is due. */
  boolean skipRefillRound(Cursor position) {
    skipRound(position, 0);
    return ++refillRoundCount % REFILL_SYNC_ROUND_COUNT == 0;
  }

  /** Asks for the skipped buckets again. If it returns true, this round's summary lacks them. */
  boolean stopSkipping() {
    boolean wasSkipping = skippedCursor != null;
    skippedCursor = null;
    return wasSkipping;
  }

  boolean isBehind() {
    return !confirmedBuckets.isEmpty();
  }

  /** {@code passedSequence} is the peer's last change that a sync has covered. */
  void recordRound(
      Cursor position,
      List<BucketDifference> differences,
      boolean isPeerBehind,
      long passedSequence) {
    boolean waitsForPeer =
        isPeerBehind
            && mismatches.values().stream().noneMatch(it -> it.hasLasted(PEER_BEHIND_ROUND_COUNT));
    // The surplus of a peer that is behind is mostly versions that this node has replaced. No
    // summary
    // has the buckets that the peer lacks entirely, so its key count stands for them.
    boolean isPeerStale =
        waitsForPeer
            && differences.stream().mapToLong(BucketDifference::missingVersionCount).sum()
                <= Math.max(0, -keyDeficit);
    long resolvedSequence = position.changeSequence();
    Map<Long, Mismatch> nextMismatches = new HashMap<>();
    List<BucketDigest> confirmed = new ArrayList<>();
    missingVersionCount = 0;
    for (BucketDifference difference : differences) {
      BucketDigest bucket = difference.remote();
      if (difference.hasEqualAdditions() || passedSequence >= bucket.changeSequence()) {
        continue;
      }
      missingVersionCount += Math.max(0, difference.missingVersionCount());
      resolvedSequence = Math.min(resolvedSequence, bucket.changeSequence() - 1);
      Mismatch mismatch =
          mismatches.getOrDefault(bucket.startMs(), NO_MISMATCH).addRound(difference);
      nextMismatches.put(bucket.startMs(), mismatch);
      if (difference.missingVersionCount() < 0
          ? !waitsForPeer && mismatch.hasLasted(DEFERRED_ROUND_COUNT)
          : !isPeerStale && mismatch.hasLasted(CONFIRMATION_ROUND_COUNT)) {
        confirmed.add(bucket);
      }
    }
    cursor = new Cursor(position.partitionIndex(), position.treeId(), resolvedSequence);
    mismatches = nextMismatches;

    confirmedBuckets = confirmed;
  }

  /** Returns false if a pull is already queued or running. */
  boolean beginPull() {
    boolean wasIdle = !isPulling;
    isPulling = true;
    return wasIdle;
  }

  void endPull(boolean isComplete) {
    isPulling = false;
    if (isComplete) {
      mismatches.clear();
    }
  }
}
