package dev.weir.protocol.direct;

import dev.weir.protocol.SupersededRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides one direct request from the replicas' replies. It recognizes the usual outcomes only, and
 * leaves all others to a coordinator. It does no I/O and reads no clock, so the client and the
 * simulator both run it.
 *
 * <p>A write may also go to one fallback, after a replica has stored it. A fallback lacks the key's
 * state, so it would store what the replicas refuse. Its copy, like that of a replica with a
 * provisional vote, counts once two full votes are impossible or late.
 *
 * <p>The caller records one reply or failure for each request, until the decision is final.
 *
 * @param <N> the caller's handle for a node
 */
public final class DirectQuorum<N, T> {
  /** Below the 2 s for which a replica that lost its disk waits for writes in flight. */
  public static final long MAX_REPLY_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

  /** What the caller does next. */
  public enum Decision {
    WAIT,
    /** Send a {@link DirectRole#FETCH} to {@link DirectQuorum#getSource}. */
    FETCH,
    /** Final: answer with {@link DirectQuorum#getResult}. */
    SUCCEED,
    /** Final: answer a write with {@code HINTED}. */
    HINTED,
    /** Final: answer with the error that was just recorded. */
    SUPERSEDED,
    /** Final: send the request to a coordinator. */
    FALL_BACK
  }

  private record Counted<N, T>(N node, DirectReply<T> reply) {}

  private final long startNanos;
  private final int replicaCount;
  private final List<Long> refusalVotes = new ArrayList<>();
  private final List<Counted<N, T>> counted = new ArrayList<>(4);
  private @Nullable Counted<N, T> confirmed;

  /** Set until the reply to a fetch, which lacks values that are large. */
  private @Nullable N fetchSource;

  private int pendingCount;
  private int fullVoteCount;
  private boolean hasFetched;
  private boolean isFallbackPending;
  private boolean isFallbackStarted;
  private long receipt = ReplicaAck.NONE;
  private boolean hasTwoCopies;
  private boolean isLate;
  private boolean isReplacedOnQuorum;

  /** {@code startNanos} precedes the first send. */
  public DirectQuorum(int replicaCount, boolean hasFallback, long startNanos) {
    this.replicaCount = replicaCount;
    this.pendingCount = replicaCount;
    this.isFallbackPending = hasFallback;
    this.startNanos = startNanos;
  }

  public Decision recordReply(N node, DirectReply<T> reply, long nowNanos) {
    if (reply.vote() == ReplicaAck.NONE || isExpired(nowNanos)) {
      return recordFailure();
    }
    fetchSource = node.equals(fetchSource) ? null : fetchSource;
    var latest = new Counted<>(node, reply);
    for (int index = 0; index < counted.size(); index++) {
      tryConfirm(counted.get(index), latest);
      tryConfirm(latest, counted.get(index));
      hasTwoCopies |= ReplicaAck.areTwoCopies(reply.vote(), counted.get(index).reply().vote());
    }
    fullVoteCount += ReplicaAck.isFull(reply.vote()) ? 1 : 0;
    counted.add(latest);
    return finishRequest();
  }

  /** {@code vote} is that of the {@link DirectRefusal}. */
  public Decision recordSuperseded(long vote, long nowNanos) {
    isReplacedOnQuorum =
        !isExpired(nowNanos)
            && refusalVotes.stream().anyMatch(other -> ReplicaAck.isQuorum(vote, other));
    refusalVotes.add(vote);
    return refusalVotes.size() >= 2
            && SupersededRule.isFinal(
                replicaCount - refusalVotes.size(), /* hasContext= */ false, isReplacedOnQuorum)
        ? Decision.SUPERSEDED
        : finishRequest();
  }

  /** Returns true at most once, after a {@link #recordReply}. The caller then sends that copy. */
  public boolean tryStartFallback() {
    if (!isFallbackPending || isFallbackStarted || counted.isEmpty() || !refusalVotes.isEmpty()) {
      return false;
    }
    isFallbackStarted = true;
    return true;
  }

  /**
   * Returns whether two full votes are late or impossible, so that a fallback's copy would count.
   */
  public boolean needsFallback() {
    return isLate || !expectsQuorum();
  }

  /** Records any other error, or that the caller has stopped waiting for one reply. */
  public Decision recordFailure() {
    return finishRequest();
  }

  /** Call before recording a late reply to a request that the caller had stopped waiting for. */
  public void revokeFailure() {
    pendingCount++;
  }

  /** Records the fallback's reply, which is {@link ReplicaAck#NONE} for any failure. */
  public Decision recordReceipt(long newReceipt, long nowNanos) {
    isFallbackPending = false;
    receipt = isExpired(nowNanos) ? ReplicaAck.NONE : newReceipt;
    return decideWithoutQuorum();
  }

  /**
   * Records that the last replica is not worth waiting for. A write then prefers {@code HINTED},
   * and a request that two replicas have answered without a result prefers a coordinator.
   */
  public Decision recordLateQuorum() {
    isLate = true;
    return decideWithoutQuorum();
  }

  /** Returns whether {@link Decision#SUPERSEDED} rests on a quorum with a higher sequence. */
  public boolean isReplacedOnQuorum() {
    return isReplacedOnQuorum;
  }

  public N getSource() {
    return Objects.requireNonNull(confirmed).node();
  }

  public T getResult() {
    return Objects.requireNonNull(Objects.requireNonNull(confirmed).reply().result());
  }

  /** Frees the recorded replies. No further reply may be recorded. */
  public void releaseReplies() {
    counted.clear();
    confirmed = null;
  }

  private void tryConfirm(Counted<N, T> candidate, Counted<N, T> other) {
    if ((confirmed == null || candidate.reply().result() != null)
        && candidate.reply().isConfirmedBy(other.reply())) {
      confirmed = candidate;
    }
  }

  private Decision finishRequest() {
    if (confirmed != null && confirmed.reply().result() != null) {
      return Decision.SUCCEED;
    }
    if (confirmed != null && !hasFetched) {
      hasFetched = true;
      fetchSource = confirmed.node();
      return Decision.FETCH;
    }
    pendingCount--;
    return decideWithoutQuorum();
  }

  private boolean expectsQuorum() {
    return pendingCount > 0 && Math.max(fullVoteCount, refusalVotes.size()) + pendingCount >= 2;
  }

  private Decision decideWithoutQuorum() {
    boolean expectsQuorum = expectsQuorum();
    if (!refusalVotes.isEmpty()) {
      boolean hasTwoAnswers = counted.size() + refusalVotes.size() >= 2;
      return expectsQuorum && !(isLate && hasTwoAnswers) ? Decision.WAIT : Decision.FALL_BACK;
    }
    // Two full votes without a quorum are those of a read whose states differ.
    boolean hasProvisionalPair = hasTwoCopies && fullVoteCount < counted.size();
    if ((isLate || !expectsQuorum)
        && (hasProvisionalPair || (receipt != ReplicaAck.NONE && hasApprovedReceipt()))) {
      return Decision.HINTED;
    }
    if (isLate && fullVoteCount >= 2 && fetchSource == null) {
      return Decision.FALL_BACK;
    }
    boolean expectsHint =
        isFallbackPending
            ? pendingCount + counted.size() > 0
            : receipt != ReplicaAck.NONE && pendingCount > 0;
    boolean expectsPair = pendingCount > 0 && counted.size() + pendingCount >= 2;
    return expectsQuorum || expectsHint || expectsPair ? Decision.WAIT : Decision.FALL_BACK;
  }

  private boolean hasApprovedReceipt() {
    return counted.stream().anyMatch(each -> ReplicaAck.isHinted(each.reply().vote(), receipt));
  }

  private boolean isExpired(long nowNanos) {
    return nowNanos - startNanos > MAX_REPLY_AGE_NANOS;
  }
}
