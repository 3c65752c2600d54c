package dev.weir.protocol.direct;

/**
 * What a node's reply to a direct request is worth, as one integer. The low 3 bits are the set of
 * the partition's replicas that are on this replica's host. The next bit approves the write's
 * fallback, and the one after it marks a <em>provisional</em> vote: that of a replica which is not
 * caught up, and so counts as a copy but for no quorum. The other bits identify the cluster, the
 * placement epoch and, for a read, a period of the stamp clock.
 *
 * <p>A fallback's reply is a <em>receipt</em>, which has that bit and an empty set.
 */
public final class ReplicaAck {
  /** The reply does not count, and promises nothing. */
  public static final long NONE = 0;

  private static final long HOST_BITS = 0b111;
  private static final long FALLBACK_BIT = 0b1000;
  private static final long PROVISIONAL_BIT = 0b10000;
  private static final int EPOCH_SHIFT = 5;
  private static final long EPOCH_BITS = (1L << 44) - 1;

  private ReplicaAck() {}

  /** {@code hostMask} is from 1 to 7. */
  public static long createVote(long clusterId, long placementEpoch, int hostMask) {
    return ((clusterId + placementEpoch) & EPOCH_BITS) << EPOCH_SHIFT | hostMask;
  }

  /** Adds to {@code vote} that the fallback is a holder of the partition on another host. */
  public static long approveFallback(long vote) {
    return vote == NONE ? NONE : vote | FALLBACK_BIT;
  }

  /** Returns a vote that forms a quorum only with those of the same {@code periodHash}. */
  public static long bindToPeriod(long vote, long periodHash) {
    return vote == NONE ? NONE : vote ^ ((periodHash & EPOCH_BITS) << EPOCH_SHIFT);
  }

  public static long makeProvisional(long vote) {
    return vote == NONE ? NONE : vote | PROVISIONAL_BIT;
  }

  /** Returns whether {@code vote} can be part of a quorum. */
  public static boolean isFull(long vote) {
    return (vote & HOST_BITS) != 0 && (vote & PROVISIONAL_BIT) == 0;
  }

  public static long createReceipt(long clusterId, long placementEpoch) {
    return createVote(clusterId, placementEpoch, 0) | FALLBACK_BIT;
  }

  public static boolean isQuorum(long leftVote, long rightVote) {
    return isFull(leftVote) && isFull(rightVote) && areTwoCopies(leftVote, rightVote);
  }

  /** Returns whether the votes come from replicas on two hosts, in one epoch. */
  public static boolean areTwoCopies(long leftVote, long rightVote) {
    return (leftVote & HOST_BITS) != 0
        && (rightVote & HOST_BITS) != 0
        && leftVote >> EPOCH_SHIFT == rightVote >> EPOCH_SHIFT
        && (leftVote & rightVote & HOST_BITS) == 0;
  }

  /** Returns whether a replica and a fallback that it approves hold the write. */
  public static boolean isHinted(long vote, long receipt) {
    return (vote & HOST_BITS) != 0
        && (vote & FALLBACK_BIT) != 0
        && receipt == (vote & ~HOST_BITS & ~PROVISIONAL_BIT);
  }
}
