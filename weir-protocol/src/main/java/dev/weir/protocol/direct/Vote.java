package dev.weir.protocol.direct;

/**
 * What a replica's reply to a direct request is worth, as one integer. The low 3 bits are the set
 * of the partition's replicas that are on this replica's host. The other bits identify the cluster
 * and the placement epoch.
 */
public final class Vote {
  /** The reply does not count, and promises nothing. */
  public static final long NONE = 0;

  private static final int HOST_BIT_COUNT = 3;
  private static final long HOST_BITS = (1 << HOST_BIT_COUNT) - 1;
  private static final long EPOCH_BITS = (1L << 44) - 1;

  private Vote() {}

  /** {@code hostMask} is from 1 to 7. */
  public static long createVote(long clusterId, long placementEpoch, int hostMask) {
    return ((clusterId + placementEpoch) & EPOCH_BITS) << HOST_BIT_COUNT | hostMask;
  }

  /** Returns whether the votes come from replicas on two hosts, in one epoch. */
  public static boolean isQuorum(long leftVote, long rightVote) {
    return leftVote != NONE
        && rightVote != NONE
        && leftVote >> HOST_BIT_COUNT == rightVote >> HOST_BIT_COUNT
        && (leftVote & rightVote & HOST_BITS) == 0;
  }
}
